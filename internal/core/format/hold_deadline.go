package format

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// SetHoldDeadline replaces the Value of an expanded hold or extend_hold operation with a copy whose timeout runs from
// timeoutStart, in Unix microseconds, and from clockStart on the hold clock, unless that is zero. It ignores other operations.
func SetHoldDeadline(operation *kv.Operation, timeoutStart int64, clockStart time.Time) {
	if !operation.Kind.HasTimeout() {
		return
	}
	r := codec.NewReader(operation.Value)
	hold := readActiveHoldHeader(&r)
	if hold.Deadline, hold.ClockDeadline = time.UnixMicro(timeoutStart).Add(hold.Timeout), (time.Time{}); !clockStart.IsZero() {
		hold.ClockDeadline = clockStart.Add(hold.Timeout)
	}
	// The spare capacity is for a usual ClockDeadline.
	operation.Value = append(appendActiveHoldHeader(make([]byte, 0, len(operation.Value)+4), &hold), r.ReadRest()...)
}
