package batchlog

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// These markers follow the header of a compressed batch. They are no protocol.RecordKind.
const (
	// snappyMarker precedes one Snappy block of all records. It is only read.
	snappyMarker = 0x80
	// huffmanMarker precedes the length of that block, and its Huffman code. It is only read.
	huffmanMarker = 0x81
	// columnMarker precedes the length of the records, a flag that is set if protocol.ColumnValues is a Snappy block, and each
	// column: its length, and its length-prefixed Huffman code or, if that is empty, its bytes. It needs format.Version3.
	columnMarker = 0x82
)

const (
	batchHeaderBytes = 24
	// A smaller batch seldom saves a disk block, and a larger one would delay the event loop. The
	// bound includes the full batches of an overloaded leader, whose disk can least afford more bytes.
	minCompressedBatchBytes, maxCompressedBatchBytes = 512, sealBytes + sealBytes/4
	// The replica's limits count compressed bytes, and must not admit too much work at once. So a batch
	// above largeBatchBytes stays uncompressed if it would shrink by more than maxLargeBatchRatio.
	largeBatchBytes, maxLargeBatchRatio = 256 << 10, 4
	// minHuffmanBytes is the smallest column that pays for the construction of a Huffman table.
	minHuffmanBytes = 1 << 10
	// Huffman coding must save 1/2^minHuffmanGainLog of the column.
	minHuffmanGainLog = 4
	// Snappy makes the Huffman code of random text longer. So it must save 1/minSnappyGainDivisor of
	// the values, and is otherwise not tried for the next snappyRetryBatchCount batches.
	minSnappyGainDivisor, snappyRetryBatchCount, maxSkippedSnappyBytes = 5, 15, 32 << 10
)

// Compressor compresses a batch once for all three logs. The zero value is ready for use. See journal/log-compression.md.
type Compressor struct {
	splitter         protocol.Splitter
	joiner           protocol.Joiner
	encoder, decoder *huff0.Scratch
	// entry, values and decodedColumns are the memory of the last results of CompressBatch, Snappy and decodeHuffman.
	entry, values  []byte
	decodedColumns protocol.Columns
	// snappySkipCount is the number of batches before Snappy is tried again.
	snappySkipCount int
}

// CompressBatch returns batch itself unless compression saves an eighth. Any other result is valid until the next call.
func (c *Compressor) CompressBatch(batch []byte) []byte {
	if len(batch) < minCompressedBatchBytes || len(batch) > maxCompressedBatchBytes {
		return batch
	}
	columns := c.splitter.SplitRecords(batch[batchHeaderBytes:])
	c.entry = codec.AppendCount(append(append(c.entry[:0], batch[:batchHeaderBytes]...), columnMarker), len(batch)-batchHeaderBytes)
	block := c.encodeSnappy(columns[protocol.ColumnValues])
	if c.entry = codec.AppendFlags(c.entry, block != nil); block != nil {
		columns[protocol.ColumnValues] = block
	}
	for column, data := range columns {
		var code []byte
		if protocol.Column(column) != protocol.ColumnNumbers {
			code = c.encodeHuffman(data)
		}
		if c.entry = codec.AppendBytes(codec.AppendCount(c.entry, len(data)), code); code == nil {
			c.entry = append(c.entry, data...)
		}
	}
	if len(c.entry) > len(batch)-len(batch)/8 || len(batch) > max(largeBatchBytes, maxLargeBatchRatio*len(c.entry)) {
		return batch
	}
	return c.entry
}

// encodeSnappy returns nil if values have too few repetitions, or those of a recent batch had.
func (c *Compressor) encodeSnappy(values []byte) []byte {
	// A long column is always tried, because it may hold other data than the recent batches.
	if c.snappySkipCount > 0 && len(values) <= maxSkippedSnappyBytes {
		c.snappySkipCount--
		return nil
	}
	// EncodeSnappy writes in place only if its destination has the worst-case size.
	c.values = slices.Grow(c.values[:0], s2.MaxEncodedLen(len(values)))
	if block := s2.EncodeSnappy(c.values[:cap(c.values)], values); len(block) < len(values)-len(values)/minSnappyGainDivisor {
		c.snappySkipCount = 0
		return block
	}
	if len(values) >= minCompressedBatchBytes {
		c.snappySkipCount = snappyRetryBatchCount
	}
	return nil
}

// encodeHuffman returns a Huff0 table and four streams, or nil if data is too small, too large or too random for that.
func (c *Compressor) encodeHuffman(data []byte) []byte {
	if len(data) < minHuffmanBytes {
		return nil
	}
	if c.encoder == nil {
		c.encoder = &huff0.Scratch{Reuse: huff0.ReusePolicyNone, WantLogLess: minHuffmanGainLog}
	}
	code, _, err := huff0.Compress4X(data, c.encoder)
	if err != nil {
		return nil
	}
	return code
}

func isCompressed(entry []byte) bool {
	return len(entry) > batchHeaderBytes && entry[batchHeaderBytes] >= snappyMarker && entry[batchHeaderBytes] <= columnMarker
}

// DecompressBatch returns the batch of a log entry, in new memory, or the entry itself if that is not compressed.
func (c *Compressor) DecompressBatch(entry []byte) (batch []byte, err error) {
	if !isCompressed(entry) {
		return entry, nil
	}
	header, r := entry[:batchHeaderBytes:batchHeaderBytes], codec.NewReader(entry[batchHeaderBytes+1:])
	switch entry[batchHeaderBytes] {
	case columnMarker:
		return c.decodeColumns(header, &r)
	case huffmanMarker:
		block, err := c.decodeHuffman(protocol.ColumnValues, r.ReadBounded(huff0.BlockSizeMax), r.ReadRest())
		if err != nil {
			return nil, err
		}
		return appendSnappyBlock(header, block)
	default:
		return appendSnappyBlock(header, r.ReadRest())
	}
}

func (c *Compressor) decodeColumns(header []byte, r *codec.Reader) (batch []byte, err error) {
	recordBytes := r.ReadBounded(maxCompressedBatchBytes)
	var (
		columns         protocol.Columns
		hasSnappyValues bool
	)
	r.ReadFlags(&hasSnappyValues)
	for column := range protocol.ColumnCount {
		if byteCount, code := r.ReadBounded(maxCompressedBatchBytes), r.ReadBytes(); len(code) == 0 {
			columns[column] = r.ReadFixedBytes(byteCount)
		} else if columns[column], err = c.decodeHuffman(column, byteCount, code); err != nil {
			return nil, err
		}
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("read the columns of %d record bytes: %w", recordBytes, err)
	}
	if hasSnappyValues {
		if c.values, err = appendSnappyBlock(c.values[:0], columns[protocol.ColumnValues]); err != nil {
			return nil, err
		}
		columns[protocol.ColumnValues] = c.values
	}
	batch = append(make([]byte, 0, batchHeaderBytes+recordBytes), header...)
	if batch, err = c.joiner.AppendRecords(batch, &columns, recordBytes); err != nil {
		return nil, fmt.Errorf("join the columns of %d record bytes: %w", recordBytes, err)
	}
	return batch, nil
}

// appendSnappyBlock appends the decoded block to buffer.
func appendSnappyBlock(buffer, block []byte) ([]byte, error) {
	byteCount, err := s2.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	if byteCount > maxCompressedBatchBytes {
		return nil, fmt.Errorf("the Snappy block has %d decoded bytes, the limit is %d", byteCount, maxCompressedBatchBytes)
	}
	extended := slices.Grow(buffer, byteCount)[:len(buffer)+byteCount]
	_, err = s2.Decode(extended[len(buffer):], block)
	return extended, err
}

// decodeHuffman returns byteCount bytes, which are valid until the next call for column.
func (c *Compressor) decodeHuffman(column protocol.Column, byteCount int, code []byte) (data []byte, err error) {
	if byteCount < minHuffmanBytes {
		return nil, fmt.Errorf("the Huffman code of %d bytes has %d decoded bytes, expected at least %d", len(code), byteCount, minHuffmanBytes)
	}
	var streams []byte
	if c.decoder, streams, err = huff0.ReadTable(code, c.decoder); err != nil {
		return nil, fmt.Errorf("read the table of a Huffman code of %d bytes: %w", len(code), err)
	}
	c.decodedColumns[column] = slices.Grow(c.decodedColumns[column][:0], byteCount)
	// The capacity of the destination tells the decoder the length.
	return c.decoder.Decoder().Decompress4X(c.decodedColumns[column][:0:byteCount], streams)
}
