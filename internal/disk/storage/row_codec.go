package storage

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// appendRow appends one row in the encoding of state transfer chunks: the key and the value, each with
// a length prefix.
func appendRow(buffer []byte, key string, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, key), value)
}

// visitRows decodes a sequence of rows until visit returns false. The arguments of visit share
// the memory of data.
func visitRows(data []byte, visit func(key string, value []byte) bool) error {
	reader := codec.NewReader(data)
	for reader.HasMore() {
		key, value := reader.ReadString(), reader.ReadBytes()
		if !reader.HasMore() && reader.Finish() != nil {
			break
		}
		if mutation.IsActive("state-transfer-forgets-ids") && keyspace.GetKeyClass(key) == keyspace.OutcomeKey {
			continue
		}
		if !visit(key, value) {
			return nil
		}
	}
	return reader.Finish()
}

// chunkValidator checks that the chunks of one state transfer decode, and that their keys ascend.
type chunkValidator struct{ lastKey string }

func (v *chunkValidator) validateChunk(chunk []byte) error {
	var orderError error
	lastKey := v.lastKey
	err := visitRows(chunk, func(key string, _ []byte) bool {
		if key <= lastKey || key >= rowstore.KeyLimit {
			orderError = fmt.Errorf("%w: key %q, expected above %q and below %q", rowstore.ErrMalformedChunk, key, lastKey, rowstore.KeyLimit)
		}
		lastKey = key
		return orderError == nil
	})
	if err != nil {
		return fmt.Errorf("%w: %d bytes: %w", rowstore.ErrMalformedChunk, len(chunk), err)
	}
	v.lastKey = string(viewBytes(lastKey))
	return orderError
}

// addRowToDigest adds one row to d. The result does not depend on the order of the rows.
func addRowToDigest(d *rowstore.Digest, key string, value []byte) {
	var hashes [16]byte
	binary.LittleEndian.PutUint64(hashes[:8], xxhash.Sum64String(key))
	binary.LittleEndian.PutUint64(hashes[8:], xxhash.Sum64(value))
	d.Hash += xxhash.Sum64(hashes[:])
	d.RowCount++
}

// viewString returns a string that shares the memory of data.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// viewBytes returns a read-only slice that shares the memory of text.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
