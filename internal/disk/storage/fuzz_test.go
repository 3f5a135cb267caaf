package storage

import (
	"errors"
	"reflect"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

func FuzzStateTransferChunk(f *testing.F) {
	f.Add(appendRow(appendRow(nil, "a", nil), "b", []byte("value")))
	f.Add([]byte{1, 'a'})
	f.Fuzz(func(t *testing.T, chunk []byte) {
		store := NewMemoryStore(1)
		writer := store.StageStateTransfer(rowstore.Checkpoint{Index: 1})
		if err := writer.WriteChunk(chunk, true); err != nil {
			if !errors.Is(err, rowstore.ErrMalformedChunk) {
				t.Fatalf("error is %v, expected rowstore.ErrMalformedChunk", err)
			}
			return
		}
		installStateTransfer(t, store, writer)
		var expected rowstore.Digest
		requireNoError(t, visitRows(chunk, func(key string, value []byte) bool {
			addRowToDigest(&expected, key, value)
			return true
		}))
		if actual := computeDigest(t, store, 0); actual != expected {
			t.Fatalf("digest is %+v, expected %+v", actual, expected)
		}
	})
}

func FuzzCheckpointRecord(f *testing.F) {
	const identity = "test 0.0"
	f.Add(encodeCheckpointRecord(identity, rowstore.Checkpoint{Index: 300, Term: 2, Metadata: []byte("metadata")}))
	f.Add([]byte{FormatVersion + 1})
	f.Fuzz(func(t *testing.T, record []byte) {
		expected, err := decodeCheckpointRecord(record, identity)
		if err != nil {
			if !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrIncompatible) {
				t.Fatalf("error is %v, expected ErrCorrupt or ErrIncompatible", err)
			}
			return
		}
		actual, err := decodeCheckpointRecord(encodeCheckpointRecord(identity, expected), identity)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v and error %v, expected %+v", actual, err, expected)
		}
	})
}
