package format

import (
	"fmt"
	"strconv"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// ResolvePut makes a kv.PutWithSelections the put of its whole row, whose value it appends to buffer. encodedOutcome is the outcome of its commit.
func ResolvePut(buffer []byte, put *kv.Operation, encodedOutcome []byte) []byte {
	_, selections := SplitCommit(encodedOutcome)
	start, r := len(buffer), codec.NewReader(selections)
	buffer = append(append(buffer, put.Value...), "\n["...)
	for range r.ReadBounded(kv.MaxSelectionCount) {
		r.ReadBounded(MaxStepCount) // The row omits the operation index.
		buffer = appendJSONString(append(buffer, `{"key":`...), r.ReadString())
		if unitCount, unit := r.ReadBounded(kv.MaxUnitCount), int64(0); unitCount > 0 {
			buffer = append(buffer, `,"units":[`...)
			for range unitCount {
				unit += r.ReadInt()
				buffer = append(strconv.AppendInt(buffer, unit, 10), ',')
			}
			buffer[len(buffer)-1] = ']'
		}
		buffer = append(buffer, "},"...)
	}
	if r.Finish() != nil {
		panic(fmt.Sprintf("outcome %x has no selections for the put of key %q", encodedOutcome, put.Key))
	}
	buffer[len(buffer)-1] = ']'
	put.Value, put.StoresSelections = buffer[start:], false
	return buffer
}

// appendJSONString requires valid UTF-8. The escapes of encoding/json have changed between Go's releases, and these bytes are stored.
func appendJSONString(buffer []byte, text string) []byte {
	buffer = append(buffer, '"')
	for _, character := range []byte(text) {
		switch {
		case character == '"', character == '\\':
			buffer = append(buffer, '\\', character)
		case character < ' ':
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		default:
			buffer = append(buffer, character)
		}
	}
	return append(buffer, '"')
}
