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

// FuzzDecodeFrame starts after the checksum, which random bytes never match.
func FuzzDecodeFrame(f *testing.F) {
	encoder, err := newFrameEncoder(1)
	if err != nil {
		f.Fatal(err)
	}
	encoder.encodeFrame([]format.FeedEntry{{Timestamp: 2, Shard: 3, TransactionID: "id"}}, 2, []loggedPoint{{copyNumber: 1, state: "{}"}})
	f.Add(bytes.Clone(encoder.content))
	f.Fuzz(func(t *testing.T, content []byte) {
		first, err := decodeFrame(content)
		if err != nil || first.countEntryBytes() > frameEntryBytes || first.visitEntries(new([]byte), func(*format.FeedEntry) error { return nil }) != nil {
			return
		}
		second, err := readFrame(bufio.NewReader(bytes.NewReader(encoder.encodeFrame(nil, first.timestamp, first.points))), maxFrameBytes)
		if err != nil || second.timestamp != first.timestamp || !reflect.DeepEqual(first.points, second.points) {
			t.Errorf("%+v became %+v with error %v", first, second, err)
		}
	})
}
