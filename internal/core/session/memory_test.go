package session

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Each response is shorter than the previous one, so it does not overwrite that one's last row.
func TestSessionRetainsOnlyTheLastResponse(t *testing.T) {
	h := newHarness(t, Config{})
	var values []weak.Pointer[byte]
	var keys []string
	for index := range 20 {
		keys = append(keys, getKey(0, fmt.Sprint("key", index, "-")))
	}
	for keyCount := len(keys); keyCount > 0; keyCount-- {
		h.Read(Options{}, keys[:keyCount], func(result ReadResult, _ error) {
			values = append(values, weak.Make(&result.Rows[0].Value[0]))
		})
		fetched := []lock.FetchedRow{{Row: kv.Row{Kind: kv.RowBytes, Value: make([]byte, 100)}}}
		h.sendResponse(h.takeRequest(wire.MethodFetch), wire.Response{Timestamp: 1, Fetched: slices.Repeat(fetched, keyCount)})
	}
	runtime.GC()
	retained := slices.DeleteFunc(values, func(value weak.Pointer[byte]) bool { return value.Value() == nil })
	requireEqual(t, "number of retained responses", len(retained), 1)
	runtime.KeepAlive(h)
}
