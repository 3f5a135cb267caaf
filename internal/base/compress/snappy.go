package compress

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
)

const (
	// Snappy makes the Huffman code of random text longer. So it must save 1/minSnappyGainDivisor of a column.
	minSnappyGainDivisor = 5
	// SnappyRetryCount columns of up to maxSkippedBytes stay as they are after one of at least minSampleBytes in which
	// it did not. A longer one may hold other data than the recent ones.
	SnappyRetryCount                = 15
	minSampleBytes, maxSkippedBytes = 512, 32 << 10
)

// SnappyEncoder removes the repetitions from successive columns. The zero value is ready for use.
type SnappyEncoder struct {
	block     []byte
	skipCount int
}

// EncodeBlock returns nil if data has too few repetitions, or a recent column had. The result is valid until the next call.
func (e *SnappyEncoder) EncodeBlock(data []byte) []byte {
	if e.skipCount > 0 && len(data) <= maxSkippedBytes {
		e.skipCount--
		return nil
	}
	// EncodeSnappy writes in place only if its destination has the worst-case size.
	e.block = slices.Grow(e.block[:0], s2.MaxEncodedLen(len(data)))
	if block := s2.EncodeSnappy(e.block[:cap(e.block)], data); len(block) < len(data)-len(data)/minSnappyGainDivisor {
		e.skipCount = 0
		return block
	}
	if len(data) >= minSampleBytes {
		e.skipCount = SnappyRetryCount
	}
	return nil
}

// AppendSnappyBlock appends the decoded block, of at most maxBytes, to buffer.
func AppendSnappyBlock(buffer, block []byte, maxBytes int) ([]byte, error) {
	byteCount, err := s2.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	if byteCount > maxBytes {
		return nil, fmt.Errorf("the Snappy block has %d decoded bytes, the limit is %d", byteCount, maxBytes)
	}
	extended := slices.Grow(buffer, byteCount)[:len(buffer)+byteCount]
	_, err = s2.Decode(extended[len(buffer):], block)
	return extended, err
}
