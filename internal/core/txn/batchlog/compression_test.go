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

// drawBytes returns random bytes below symbolCount.
func drawBytes(byteCount, symbolCount int) []byte {
	random, data := rand.New(rand.NewPCG(1, 2)), make([]byte, byteCount)
	for index := range data {
		data[index] = byte(random.IntN(symbolCount))
	}
	return data
}

func TestCompressionAppliesOnlyWhereItSavesBytes(t *testing.T) {
	const uncompressed, largestRecordBytes = byte(protocol.RecordPutRow), maxCompressedBatchBytes - batchHeaderBytes - 1
	tests := []struct {
		name           string
		records        []byte
		expectedMarker byte
	}{
		{"small", make([]byte, minCompressedBatchBytes/2), uncompressed},
		{"repetitive", bytes.Repeat([]byte("order/1 "), 1000), snappyMarker},
		{"few symbols", drawBytes(8<<10, 64), huffmanMarker},
		{"largest", drawBytes(largestRecordBytes, 4), huffmanMarker},
		{"too large", make([]byte, largestRecordBytes+1), uncompressed},
		{"too large for Huffman coding", append(drawBytes(largestRecordBytes-64, 256), make([]byte, 64)...), uncompressed},
		{"few symbols in a small block", drawBytes(minHuffmanBytes/2, 64), uncompressed},
		{"random", drawBytes(8<<10, 256), uncompressed},
		{"half random", append(drawBytes(8<<10, 256), make([]byte, 8<<10)...), snappyMarker},
		{"few symbols after other tables", drawBytes(8<<10, 64), huffmanMarker},
	}
	var compressor Compressor
	for _, test := range tests {
		batch := newTestBatch(test.records)
		entry := compressor.CompressBatch(batch)
		if entry[batchHeaderBytes] != test.expectedMarker {
			t.Errorf("%s: a batch of %d bytes became %d with marker %#x, expected %#x", test.name, len(batch), len(entry), entry[batchHeaderBytes], test.expectedMarker)
		}
		// A replica that has seen no earlier entry must decode it too.
		for _, decompressor := range []*Compressor{&compressor, {}} {
			if restored, err := decompressor.DecompressBatch(entry); err != nil || !bytes.Equal(restored, batch) {
				t.Errorf("%s: decompression returned %d other bytes and %v", test.name, len(restored), err)
			}
		}
	}
}

func FuzzBatchCompression(f *testing.F) {
	f.Add(bytes.Repeat([]byte("order/1 "), 100))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Add(drawBytes(2*minHuffmanBytes, 16))
	f.Add(new(Compressor).CompressBatch(newTestBatch(drawBytes(2*minHuffmanBytes, 16)))[batchHeaderBytes+1:])
	f.Fuzz(func(t *testing.T, records []byte) {
		batch, compressor := newTestBatch(records), new(Compressor)
		if restored, err := compressor.DecompressBatch(compressor.CompressBatch(batch)); err != nil || !bytes.Equal(restored, batch) {
			t.Errorf("the round trip returned %x and %v", restored, err)
		}
		for _, marker := range []byte{snappyMarker, huffmanMarker} {
			batch[batchHeaderBytes] = marker
			if restored, _ := compressor.DecompressBatch(batch); len(restored) > batchHeaderBytes+maxCompressedBatchBytes {
				t.Errorf("an arbitrary block of %d bytes became %d bytes", len(records), len(restored))
			}
		}
	})
}
