package format

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/puckett-rail/puckett/kv"
)

func resolveTestPut(value []byte, selections []kv.Selection) kv.Operation {
	put := kv.PutWithSelections("order", value)
	ResolvePut(nil, &put, AppendOutcome(nil, &kv.Outcome{Status: kv.StatusCommitted, Selections: selections}))
	return put
}

func FuzzStoredSelectionsAreJSON(f *testing.F) {
	f.Add([]byte("a\n[]"), "\"\\\n\x00\x7f<é\u2028", uint16(7))
	f.Fuzz(func(t *testing.T, value []byte, key string, unit uint16) {
		if !utf8.ValidString(key) {
			return
		}
		expected := []kv.Selection{{Key: key, Units: []int{int(unit), 0}}, {Key: "fare"}}
		put := resolveTestPut(value, expected)
		var actual []kv.Selection
		index := bytes.LastIndexByte(put.Value, '\n')
		actualValue, err := put.Value[:index], json.Unmarshal(put.Value[index+1:], &actual)
		if err != nil || put.StoresSelections || !bytes.Equal(actualValue, value) || !reflect.DeepEqual(actual, expected) {
			t.Errorf("the row %q has the value %q and the selections %+v with error %v, expected %q and %+v", put.Value, actualValue, actual, err, value, expected)
		}
	})
}

func TestStoredSelectionsHaveAnyOperationIndex(t *testing.T) {
	const expected = "\n" + `[{"key":"f"}]`
	if put := resolveTestPut(nil, []kv.Selection{{OperationIndex: kv.MaxOperationCount - 1, Key: "f"}}); string(put.Value) != expected {
		t.Errorf("the row is %q, expected %q", put.Value, expected)
	}
}

func TestLargestRowWithSelectionsFitsTheValueLimit(t *testing.T) {
	selection := kv.Selection{Key: strings.Repeat("\x00", kv.MaxKeyBytes), Units: slices.Repeat([]int{kv.MaxBitRowBytes - 1}, kv.MaxUnitCount)}
	put := resolveTestPut(make([]byte, kv.MaxValueBytesWithSelections), slices.Repeat([]kv.Selection{selection}, kv.MaxSelectionCount))
	if len(put.Value) > kv.MaxValueBytes {
		t.Errorf("the row has %d bytes, the limit is %d", len(put.Value), kv.MaxValueBytes)
	}
}
