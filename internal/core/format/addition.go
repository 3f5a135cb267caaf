package format

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// ReadAddition is ReadOperation for an existing counter. It returns false, and leaves r anywhere, unless the operation is an addition
// whose only guards are the counter's bounds and that of a reversal. holdTimestamp is 0 unless it is a reversal.
func ReadAddition(r *codec.Reader) (key string, delta int64, holdTimestamp uint64, isAddition bool) {
	tag := r.ReadUint8()
	if tag&^(createFlag|reversalFlag) != uint8(kv.OperationAdd) {
		return "", 0, 0, false
	}
	if key, delta = r.ReadString(), r.ReadInt(); tag&reversalFlag != 0 {
		holdTimestamp = r.ReadUint()
	}
	if tag&createFlag != 0 {
		ReadLimits(r)
	}
	return key, delta, holdTimestamp, true
}
