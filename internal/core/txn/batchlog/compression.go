package batchlog

import (
	"fmt"

	"github.com/klauspost/compress/s2"
)

const (
	batchHeaderBytes = 24
	// compressedRecordsMarker follows the header of a batch whose records are one Snappy block. It is no protocol.RecordKind.
	compressedRecordsMarker = 0x80
	// A smaller batch seldom saves a disk block. A larger one would delay the event loop, and the
	// replica's limits, which count compressed bytes, would admit too much work at once.
	minCompressedBatchBytes, maxCompressedBatchBytes = 512, 256 << 10
)

// Compressor compresses a batch once for all three logs. See journal/log-compression.md.
type Compressor struct{ buffer []byte }

// CompressBatch returns batch itself unless compression saves an eighth. Any other result is valid until the next call.
func (c *Compressor) CompressBatch(batch []byte) []byte {
	if len(batch) < minCompressedBatchBytes || len(batch) > maxCompressedBatchBytes {
		return batch
	}
	const prefixBytes = batchHeaderBytes + 1
	// EncodeSnappy writes in place only if its destination has the worst-case size.
	if byteCount := prefixBytes + s2.MaxEncodedLen(len(batch)); len(c.buffer) < byteCount {
		c.buffer = make([]byte, 2*byteCount)
	}
	copy(c.buffer, batch[:batchHeaderBytes])
	c.buffer[batchHeaderBytes] = compressedRecordsMarker
	compressed := c.buffer[:prefixBytes+len(s2.EncodeSnappy(c.buffer[prefixBytes:], batch[batchHeaderBytes:]))]
	if len(compressed) > len(batch)-len(batch)/8 {
		return batch
	}
	return compressed
}

// DecompressBatch returns the batch of a log entry, which is the entry itself if that is not compressed.
func DecompressBatch(entry []byte) ([]byte, error) {
	if len(entry) <= batchHeaderBytes || entry[batchHeaderBytes] != compressedRecordsMarker {
		return entry, nil
	}
	block := entry[batchHeaderBytes+1:]
	recordBytes, err := s2.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	if recordBytes > maxCompressedBatchBytes {
		return nil, fmt.Errorf("compressed records have %d bytes, the limit is %d", recordBytes, maxCompressedBatchBytes)
	}
	batch := make([]byte, batchHeaderBytes+recordBytes)
	copy(batch, entry[:batchHeaderBytes])
	_, err = s2.Decode(batch[batchHeaderBytes:], block)
	return batch, err
}
