package format

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// SetHoldDeadline replaces the Value of an expanded hold or extend_hold operation with a copy whose timeout runs from
// timeoutStart, in Unix microseconds. It ignores other operations.
func SetHoldDeadline(operation *kv.Operation, timeoutStart int64) {
	if !operation.Kind.HasTimeout() {
		return
	}
	r := codec.NewReader(operation.Value)
	value := append(make([]byte, 0, len(operation.Value)), r.ReadUint8())
	readTime(&r)
	operation.Value = append(appendTime(value, time.UnixMicro(timeoutStart).Add(time.Duration(operation.Number))), r.ReadRest()...)
}
