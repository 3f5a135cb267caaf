package batchlog

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"github.com/puckett-rail/puckett/internal/base/compress"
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
	const largestRecordBytes = maxCompressedBatchBytes - batchHeaderBytes - 1
	tests := []struct {
		name    string
		records []byte
		// maxPercent bounds the size of the entry. 100 expects the batch itself.
		maxPercent int
	}{
		{"small", make([]byte, minCompressedBatchBytes/2), 100},
		{"repetitive", bytes.Repeat([]byte("order/1 "), 1000), 10},
		{"half random", append(drawBytes(8<<10, 256), make([]byte, 8<<10)...), 60},
		{"few symbols", drawBytes(8<<10, 64), 80},
		{"largest", append(drawBytes(largestRecordBytes/2, 256), make([]byte, largestRecordBytes/2)...), 60},
		{"largest for Huffman coding", drawBytes(largeBatchBytes-batchHeaderBytes-1, 4), 50},
		{"large and highly compressible", make([]byte, largeBatchBytes), 100},
		{"too large", append(drawBytes(largestRecordBytes/2, 256), make([]byte, largestRecordBytes/2+2)...), 100},
		{"large and random", append(drawBytes(largestRecordBytes-64, 256), make([]byte, 64)...), 100},
		{"few symbols in a small column", drawBytes(compress.MinHuffmanBytes*3/4, 64), 100},
		{"random", drawBytes(8<<10, 256), 100},
		{"few symbols after other tables", drawBytes(8<<10, 64), 80},
		{"large and repetitive after random batches", bytes.Repeat([]byte("order/1 "), 10000), 10},
	}
	var compressor Compressor
	for _, test := range tests {
		batch := newTestBatch(test.records)
		entry := compressor.CompressBatch(batch)
		if isCompressed(entry) != (test.maxPercent < 100) || len(entry)*100 > len(batch)*test.maxPercent {
			t.Errorf("%s: a batch of %d bytes became %d, expected at most %d%%", test.name, len(batch), len(entry), test.maxPercent)
		}
		// A replica that has seen no earlier entry must decode it too.
		for _, decompressor := range []*Compressor{&compressor, {}} {
			if restored, err := decompressor.DecompressBatch(entry); err != nil || !bytes.Equal(restored, batch) {
				t.Errorf("%s: decompression returned %d other bytes and %v", test.name, len(restored), err)
			}
		}
	}
}

func TestSnappyResumesAfterRandomValues(t *testing.T) {
	var compressor Compressor
	compressor.CompressBatch(newTestBatch(drawBytes(8<<10, 256)))
	batch := newTestBatch(bytes.Repeat(drawBytes(256, 256), 32))
	for range compress.SnappyRetryCount {
		compressor.CompressBatch(batch)
	}
	if entry := compressor.CompressBatch(batch); len(entry) > len(batch)/10 {
		t.Errorf("a repetitive batch of %d bytes became %d, expected at most a tenth", len(batch), len(entry))
	}
}

func TestEarlierEncodingsAreDecoded(t *testing.T) {
	header, records := make([]byte, batchHeaderBytes), drawBytes(5<<10, 16)
	huffmanEntry, err := os.ReadFile("testdata/huffman-entry")
	if err != nil || huffmanEntry[batchHeaderBytes] != huffmanMarker {
		t.Fatalf("testdata/huffman-entry has no marker %#x: %v", huffmanMarker, err)
	}
	for _, entry := range [][]byte{huffmanEntry, slices.Concat(header, []byte{snappyMarker}, s2.EncodeSnappy(nil, records))} {
		if batch, err := new(Compressor).DecompressBatch(entry); err != nil || !bytes.Equal(batch, slices.Concat(header, records)) {
			t.Errorf("marker %#x: decompression returned %d other bytes and %v", entry[batchHeaderBytes], len(batch), err)
		}
	}
}

func FuzzBatchCompression(f *testing.F) {
	f.Add(bytes.Repeat([]byte("order/1 "), 100))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Add(drawBytes(2*compress.MinHuffmanBytes, 16))
	f.Add(new(Compressor).CompressBatch(newTestBatch(drawBytes(2*compress.MinHuffmanBytes, 16)))[batchHeaderBytes+1:])
	f.Fuzz(func(t *testing.T, records []byte) {
		batch, compressor := newTestBatch(records), new(Compressor)
		if restored, err := compressor.DecompressBatch(compressor.CompressBatch(batch)); err != nil || !bytes.Equal(restored, batch) {
			t.Errorf("the round trip returned %x and %v", restored, err)
		}
		for _, marker := range []byte{snappyMarker, huffmanMarker, columnMarker} {
			batch[batchHeaderBytes] = marker
			if restored, _ := compressor.DecompressBatch(batch); len(restored) > batchHeaderBytes+maxCompressedBatchBytes {
				t.Errorf("an arbitrary block of %d bytes became %d bytes", len(records), len(restored))
			}
		}
	})
}
