package cut

import (
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// OpenList is replicated state: the timestamps of the cuts that are opened and not closed.
type OpenList []uint64

// ApplyRecord applies what follows the kind of a record of protocol.ComponentCuts. views is nil for metadata.
func (list *OpenList) ApplyRecord(kind protocol.RecordKind, r *codec.Reader, views *ViewTable) {
	switch timestamp := r.ReadUint(); kind {
	case protocol.RecordCutRow:
		views.addPreservedRow(timestamp, rowstore.Row{Key: r.ReadString(), Value: r.ReadBytes()})
	case protocol.RecordCutMap:
		views.pendingMap = new(keyspace.ReadMap(r))
	case protocol.RecordCutOpen:
		*list = append(*list, timestamp)
		if rowCount := r.ReadBounded(math.MaxInt32); views != nil {
			views.openView(timestamp, rowCount)
		}
	case protocol.RecordCutClose:
		*list = slices.DeleteFunc(*list, func(other uint64) bool { return other == timestamp })
		views.closeView(timestamp)
	default:
		r.Fail()
	}
}

// AppendMetadata appends the records that recreate the list.
func (list *OpenList) AppendMetadata(buffer []byte) []byte {
	for _, timestamp := range *list {
		buffer = appendCutOpen(buffer, timestamp, 0)
	}
	return buffer
}

func appendCutRow(buffer []byte, timestamp uint64, key string, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendUint(append(buffer, byte(protocol.RecordCutRow)), timestamp), key), value)
}

func appendCutMap(buffer []byte, timestamp uint64, shardMap *keyspace.Map) []byte {
	return shardMap.AppendTo(codec.AppendUint(append(buffer, byte(protocol.RecordCutMap)), timestamp))
}

func appendCutOpen(buffer []byte, timestamp uint64, rowCount int) []byte {
	return codec.AppendCount(codec.AppendUint(append(buffer, byte(protocol.RecordCutOpen)), timestamp), rowCount)
}

func appendCutClose(buffer []byte, timestamp uint64) []byte {
	return codec.AppendUint(append(buffer, byte(protocol.RecordCutClose)), timestamp)
}
