package format

import (
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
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

// RemoveClockDeadline returns the valid stored value of key for another cluster, to whose hold clocks the ClockDeadline of
// an active hold is unrelated. It returns the value of any other row unchanged.
func RemoveClockDeadline(key string, value []byte) []byte {
	if !strings.HasPrefix(key, keyspace.ActiveHoldPrefix) {
		return value
	}
	row, _ := DecodeRow(value)
	r := codec.NewReader(row.Value)
	hold := readActiveHoldHeader(&r)
	hold.ClockDeadline = time.Time{}
	row.Value = append(appendActiveHoldHeader(nil, &hold), r.ReadRest()...)
	return AppendRow(nil, &row)
}
