package watch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

func listModelEntries(model map[string]kv.Row) (entries []kv.Entry) {
	for _, key := range slices.Sorted(maps.Keys(model)) {
		entries = append(entries, kv.Entry{Key: key, Row: model[key]})
	}
	return entries
}

func TestDecodedRowsDoNotShareTheResponse(t *testing.T) {
	for _, hasAllRows := range []bool{false, true} {
		expected := []kv.Entry{{Key: "a", Row: kv.Row{Kind: kv.RowBytes, Value: []byte("first")}}, {Key: "bb"}, {Key: "c", Row: kv.Row{Kind: kv.RowBytes, Value: []byte("last")}}}
		values := [][]byte{format.AppendRow(nil, &expected[2].Row), format.AppendRow(nil, &expected[0].Row)}
		entries, err := decodeRows([]wire.StoredRow{{Key: "c", Value: values[0]}, {Key: "bb"}, {Key: "a", Value: values[1]}}, hasAllRows, 0)
		clear(values[0])
		clear(values[1])
		if err != nil || !reflect.DeepEqual(entries, expected) {
			t.Errorf("with hasAllRows %t, the entries are %v with the error %v, expected %v", hasAllRows, entries, err, expected)
		}
	}
}

func TestRowsMatchAMapAndKeepEarlierStates(t *testing.T) {
	random, model, rows := rand.New(rand.NewPCG(1, 2)), map[string]kv.Row{}, Rows{}
	for step := range 600 {
		previous, expectedPrevious, received, expectedChanges := rows, listModelEntries(model), map[string]kv.Row{}, map[string]kv.Row{}
		// The rows grow and shrink in turn.
		for range random.IntN(40) {
			var row kv.Row
			if random.IntN(10) < 9-9*(step/100%2) {
				row = kv.Row{Kind: kv.RowCounter, Counter: random.Int64N(2)}
			}
			received[fmt.Sprint(random.IntN(300))] = row
		}
		for key, row := range received {
			if !reflect.DeepEqual(model[key], row) {
				expectedChanges[key] = row
			}
			if model[key] = row; !row.Exists() {
				delete(model, key)
			}
		}
		hasAllRows := step%37 == 0
		if hasAllRows {
			received = model
		}
		var changes []kv.Entry
		rows, changes = rows.applyChanges(listModelEntries(received), hasAllRows)
		for name, pair := range map[string][2][]kv.Entry{
			"rows": {rows.ListEntries(), listModelEntries(model)}, "changes": {changes, listModelEntries(expectedChanges)}, "previous rows": {previous.ListEntries(), expectedPrevious},
		} {
			if !slices.EqualFunc(pair[0], pair[1], func(a, b kv.Entry) bool { return reflect.DeepEqual(a, b) }) {
				t.Fatalf("step %d: the %s are %v, expected %v", step, name, pair[0], pair[1])
			}
		}
	}
}
