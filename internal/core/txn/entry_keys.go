package txn

import "github.com/puckett-rail/puckett/internal/base/codec"

// VisitFormat1EntryKeys visits the key of every row that a log entry of format 1 writes or deletes.
func VisitFormat1EntryKeys(data []byte, visit func(key string)) error {
	r := codec.NewReader(data)
	_, _, _ = r.ReadFixed(), r.ReadFixed(), r.ReadFixed() // The term, the sequence number and the clock.
	for r.HasMore() {
		switch recordKind(r.ReadUint8()) {
		case recordPutRow:
			visit(r.ReadString())
			r.ReadBytes()
		case recordDeleteRow:
			visit(r.ReadString())
		case recordPrepare, recordDecision:
			r.ReadUint()
			r.ReadBytes()
		case recordForget:
			r.ReadUint()
		default:
			r.Fail()
		}
	}
	return r.Finish()
}
