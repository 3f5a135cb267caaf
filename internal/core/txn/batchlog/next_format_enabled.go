//go:build nextformat

package batchlog

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// NextFormatState is the replicated state of format.FeatureBatchCount.
type NextFormatState struct {
	// BatchCount is the number of applied batches since the shard has had the feature.
	BatchCount uint64 `json:"batch_count"`
}

func (s *NextFormatState) applyRecord(kind protocol.RecordKind, r *codec.Reader) {
	if kind != protocol.RecordBatchCount {
		r.Fail()
		return
	}
	s.BatchCount += r.ReadUint()
}

func (s *NextFormatState) appendMetadata(buffer []byte) []byte {
	if s.BatchCount == 0 {
		return buffer
	}
	return appendBatchCountRecord(buffer, s.BatchCount)
}

func (log *Log) appendNextFormatRecord(batch []byte) []byte {
	if !log.formatVersion.Supports(format.FeatureBatchCount) {
		return batch
	}
	return appendBatchCountRecord(batch, 1)
}

func appendBatchCountRecord(buffer []byte, batchCount uint64) []byte {
	return codec.AppendUint(append(buffer, byte(protocol.RecordBatchCount)), batchCount)
}
