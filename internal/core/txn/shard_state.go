package txn

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
	"github.com/puckett-rail/puckett/internal/core/txn/hold"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// shardState is what the applied log holds besides rows, in the parts that have records of their own.
type shardState struct {
	log       batchlog.State
	cuts      cut.OpenList
	feeds     feed.Store
	holdClock hold.Clock
	migration migration.State
}

// applyTarget is what a batch changes besides the shardState. For metadata it has only maxFormat.
type applyTarget struct {
	// maxFormat is Config.MaxFormat.
	maxFormat format.Version
	rows      rowstore.Rows
	views     *cut.ViewTable
	options   *env.Options
}

func (s *shardState) applyBatch(data []byte, target *applyTarget) (term, sequence uint64, err error) {
	r := codec.NewReader(data)
	term, sequence = s.log.ApplyHeader(&r)
	for r.HasMore() && err == nil {
		err = s.applyRecord(protocol.RecordKind(r.ReadUint8()), &r, target)
	}
	return term, sequence, cmp.Or(err, r.Finish())
}

func (s *shardState) applyRecord(kind protocol.RecordKind, r *codec.Reader, target *applyTarget) error {
	descriptor := kind.GetDescriptor()
	if version := s.log.GetFormatVersion(); !version.Supports(descriptor.Feature) {
		return fmt.Errorf("record %v needs format version %d, and the shard has version %d", kind, descriptor.Feature, version)
	}
	if target.rows == nil && !descriptor.IsInMetadata {
		return fmt.Errorf("metadata has record %v", kind)
	}
	//exhaustive:enforce
	switch descriptor.Component {
	case protocol.ComponentLog:
		s.log.ApplyRecord(kind, r, target.rows)
	case protocol.ComponentCuts:
		s.cuts.ApplyRecord(kind, r, target.views)
	case protocol.ComponentFeeds:
		s.feeds.ApplyRecord(kind, r, target.rows, target.options)
	case protocol.ComponentHoldClock:
		s.holdClock.ApplyRecord(r)
	case protocol.ComponentMigration:
		s.migration.ApplyRecord(kind, r)
	case protocol.ComponentNone:
		return fmt.Errorf("record %v is unknown", kind)
	}
	if version := s.log.GetFormatVersion(); version > target.maxFormat {
		return fmt.Errorf("the shard has format version %d, and this build supports up to %d", version, target.maxFormat)
	}
	return nil
}

// encodeMetadata returns a batch that recreates the state.
func (s *shardState) encodeMetadata() []byte {
	return s.migration.AppendMetadata(s.holdClock.AppendMetadata(s.feeds.AppendMetadata(s.cuts.AppendMetadata(s.log.EncodeMetadata()))))
}

func decodeShardState(metadata []byte, maxFormat format.Version) (state shardState, err error) {
	if len(metadata) > 0 {
		_, _, err = state.applyBatch(bytes.Clone(metadata), &applyTarget{maxFormat: maxFormat})
	}
	return state, err
}
