package batchlog

import (
	"fmt"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// These markers follow the header of a compressed batch. They are no protocol.RecordKind.
const (
	// snappyMarker precedes one Snappy block of all records.
	snappyMarker = 0x80
	// huffmanMarker precedes the length of that block, and its Huff0 table and four streams. It needs format.Version3.
	huffmanMarker = 0x81
)

const (
	batchHeaderBytes = 24
	// A smaller batch seldom saves a disk block. A larger one would delay the event loop, and the
	// replica's limits, which count compressed bytes, would admit too much work at once.
	minCompressedBatchBytes, maxCompressedBatchBytes = 512, 256 << 10
	// minHuffmanBytes is the smallest Snappy block that pays for the construction of a Huffman table.
	minHuffmanBytes = 4 << 10
	// Huffman coding must save 1/2^minHuffmanGainLog of the block.
	minHuffmanGainLog = 4
)

// Compressor compresses a batch once for all three logs. The zero value is ready for use. See journal/log-compression.md.
type Compressor struct {
	buffer           []byte
	encoder, decoder *huff0.Scratch
	// decodedBlock is the memory of the last result of decodeHuffman.
	decodedBlock []byte
}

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
	c.buffer[batchHeaderBytes] = snappyMarker
	block := s2.EncodeSnappy(c.buffer[prefixBytes:], batch[batchHeaderBytes:])
	compressed := c.buffer[:prefixBytes+len(block)]
	if encoded := c.encodeHuffman(block); encoded != nil {
		compressed = append(codec.AppendCount(append(c.buffer[:batchHeaderBytes], huffmanMarker), len(block)), encoded...)
	}
	if len(compressed) > len(batch)-len(batch)/8 {
		return batch
	}
	return compressed
}

// encodeHuffman returns nil if block is too small, too large or too random for Huffman coding.
func (c *Compressor) encodeHuffman(block []byte) []byte {
	if len(block) < minHuffmanBytes {
		return nil
	}
	if c.encoder == nil {
		c.encoder = &huff0.Scratch{Reuse: huff0.ReusePolicyNone, WantLogLess: minHuffmanGainLog}
	}
	encoded, _, err := huff0.Compress4X(block, c.encoder)
	if err != nil {
		return nil
	}
	return encoded
}

// DecompressBatch returns the batch of a log entry, in new memory, or the entry itself if that is not compressed.
func (c *Compressor) DecompressBatch(entry []byte) (batch []byte, err error) {
	if len(entry) <= batchHeaderBytes || entry[batchHeaderBytes] != snappyMarker && entry[batchHeaderBytes] != huffmanMarker {
		return entry, nil
	}
	block := entry[batchHeaderBytes+1:]
	if entry[batchHeaderBytes] == huffmanMarker {
		if block, err = c.decodeHuffman(block); err != nil {
			return nil, fmt.Errorf("decode the Huffman block of an entry of %d bytes: %w", len(entry), err)
		}
	}
	recordBytes, err := s2.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	if recordBytes > maxCompressedBatchBytes {
		return nil, fmt.Errorf("compressed records have %d bytes, the limit is %d", recordBytes, maxCompressedBatchBytes)
	}
	batch = make([]byte, batchHeaderBytes+recordBytes)
	copy(batch, entry[:batchHeaderBytes])
	_, err = s2.Decode(batch[batchHeaderBytes:], block)
	return batch, err
}

func (c *Compressor) decodeHuffman(data []byte) (block []byte, err error) {
	r := codec.NewReader(data)
	blockBytes, encoded := r.ReadBounded(huff0.BlockSizeMax), r.ReadRest()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	if blockBytes < minHuffmanBytes {
		return nil, fmt.Errorf("block has %d bytes, expected at least %d", blockBytes, minHuffmanBytes)
	}
	var streams []byte
	if c.decoder, streams, err = huff0.ReadTable(encoded, c.decoder); err != nil {
		return nil, err
	}
	if cap(c.decodedBlock) < blockBytes {
		c.decodedBlock = make([]byte, 2*blockBytes)
	}
	// The capacity of the destination tells the decoder the length.
	return c.decoder.Decoder().Decompress4X(c.decodedBlock[:0:blockBytes], streams)
}
