package protocol

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
)

// HistoryStart is the content of a RecordHistoryStart. It is zero for a shard's first history.
type HistoryStart struct {
	History format.History
	// Timestamp is above all timestamps of earlier histories.
	Timestamp uint64
}

// AppendRecord appends a RecordHistoryStart.
func (s HistoryStart) AppendRecord(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(append(buffer, byte(RecordHistoryStart)), uint64(s.History)), s.Timestamp)
}

// ReadHistoryStart reads what follows the kind of a RecordHistoryStart.
func ReadHistoryStart(r *codec.Reader) HistoryStart {
	return HistoryStart{History: format.History(r.ReadBounded(int(format.MaxHistory))), Timestamp: r.ReadUint()}
}
