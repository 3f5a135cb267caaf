package format1

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// visitEntryKeys visits the key of every row that a log entry of format 1 writes or deletes.
func visitEntryKeys(data []byte, visit func(key string)) error {
	r := codec.NewReader(data)
	_, _, _ = r.ReadFixed(), r.ReadFixed(), r.ReadFixed() // The term, the sequence number and the clock.
	for r.HasMore() {
		switch protocol.RecordKind(r.ReadUint8()) {
		case protocol.RecordPutRow:
			visit(r.ReadString())
			r.ReadBytes()
		case protocol.RecordDeleteRow:
			visit(r.ReadString())
		case protocol.RecordPrepare, protocol.RecordDecision:
			r.ReadUint()
			r.ReadBytes()
		case protocol.RecordForget:
			r.ReadUint()
		default:
			r.Fail()
		}
	}
	return r.Finish()
}
