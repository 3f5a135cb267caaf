package batchlog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

func newTestBatch(records []byte) []byte {
	return append(append(protocol.AppendBatchHeader(nil, 1, 2, 3), byte(protocol.RecordPutRow)), records...)
}

func TestCompressionAppliesOnlyWhereItSavesBytes(t *testing.T) {
	randomBytes := make([]byte, 8<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(randomBytes) // It never fails.
	var compressor Compressor
	for name, test := range map[string]struct {
		records      []byte
		isCompressed bool
	}{
		"small":      {make([]byte, minCompressedBatchBytes/2), false},
		"repetitive": {bytes.Repeat([]byte("order/1 "), 1000), true},
		"largest":    {make([]byte, maxCompressedBatchBytes-batchHeaderBytes-1), true},
		"too large":  {make([]byte, maxCompressedBatchBytes), false},
		"random":     {randomBytes, false},
	} {
		batch := newTestBatch(test.records)
		entry := compressor.CompressBatch(batch)
		if isCompressed := len(entry) < len(batch); isCompressed != test.isCompressed {
			t.Errorf("%s: a batch of %d bytes became an entry of %d", name, len(batch), len(entry))
		}
		if restored, err := DecompressBatch(entry); err != nil || !bytes.Equal(restored, batch) {
			t.Errorf("%s: decompression returned %d other bytes and %v", name, len(restored), err)
		}
	}
}

func FuzzBatchCompression(f *testing.F) {
	f.Add(bytes.Repeat([]byte("order/1 "), 100))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, records []byte) {
		batch := newTestBatch(records)
		if restored, err := DecompressBatch(new(Compressor).CompressBatch(batch)); err != nil || !bytes.Equal(restored, batch) {
			t.Errorf("the round trip returned %x and %v", restored, err)
		}
		batch[batchHeaderBytes] = compressedRecordsMarker
		if restored, _ := DecompressBatch(batch); len(restored) > batchHeaderBytes+maxCompressedBatchBytes {
			t.Errorf("an arbitrary block of %d bytes became %d bytes", len(records), len(restored))
		}
	})
}
