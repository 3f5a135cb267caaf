package txn

import (
	"bytes"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
	"github.com/puckett-rail/puckett/internal/core/txn/hold"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// shardState is what the applied log holds besides rows, in the parts that have records of their own.
type shardState struct {
	log       batchlog.State
	cuts      cut.OpenList
	feeds     feed.Store
	holdClock hold.Clock
}

// applyTarget is what a batch changes besides the shardState. It is zero for metadata, which has no rows.
type applyTarget struct {
	rows    rowstore.Rows
	views   *cut.ViewTable
	options *env.Options
}

func (s *shardState) applyBatch(data []byte, target applyTarget) (term, sequence uint64, err error) {
	r := codec.NewReader(data)
	term, sequence = s.log.ApplyHeader(&r)
	for {
		switch kind, hasRecord, err := s.log.ApplyRecords(&r, target.rows); {
		case !hasRecord:
			return term, sequence, err
		case kind >= protocol.RecordFeedRewrite && kind <= protocol.RecordFeedSegments:
			s.feeds.ApplyRecord(kind, &r, target.rows, target.options)
		case kind == protocol.RecordHoldClock:
			s.holdClock.ApplyRecord(&r)
		default:
			s.cuts.ApplyRecord(kind, &r, target.views)
		}
	}
}

// encodeMetadata returns a batch that recreates the state.
func (s *shardState) encodeMetadata() []byte {
	return s.holdClock.AppendMetadata(s.feeds.AppendMetadata(s.cuts.AppendMetadata(s.log.EncodeMetadata())))
}

func decodeShardState(metadata []byte) (state shardState, err error) {
	if len(metadata) > 0 {
		_, _, err = state.applyBatch(bytes.Clone(metadata), applyTarget{})
	}
	return state, err
}
