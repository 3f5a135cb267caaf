package backup

import (
	"bufio"
	"bytes"
	"reflect"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

func FuzzReadPage(f *testing.F) {
	value := format.AppendRow(nil, &kv.Row{Kind: kv.RowCounter, Counter: 1, Max: 2})
	f.Add(codec.AppendBytes(nil, codec.AppendBytes(codec.AppendBytes(nil, "key"), value)))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, rows, err := readPage(bufio.NewReader(bytes.NewReader(data)), nil, nil)
		for _, row := range rows {
			if err == nil && (!bytes.Contains(data, []byte(row.Key)) || !bytes.Contains(data, row.Value)) {
				t.Fatalf("row %q is not part of the input %q", row, data)
			}
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add((&frame{previousTimestamp: 1, timestamp: 2, points: []RestorePoint{{Timestamp: 2}}, compressedEntries: []byte{1}}).appendTo(nil))
	f.Fuzz(func(t *testing.T, content []byte) {
		first, err := readFrame(bufio.NewReader(bytes.NewReader(content)), 1<<10)
		if err != nil {
			return
		}
		if second, err := readFrame(bufio.NewReader(bytes.NewReader(first.appendTo(nil))), 1<<10); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v became %+v with error %v", first, second, err)
		}
	})
}
