// Package compress codes columns: byte streams of similar fields, from the records of a log entry or the rows of a table's block.
// The encodings are part of the stored format.
package compress

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/compress/huff0"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

const (
	// minHuffmanBytes is the smallest column that pays for a Huffman table.
	minHuffmanBytes = 192
	// Huffman coding must save 1/2^minHuffmanGainLog of the column.
	minHuffmanGainLog = 4
	// A table is built again after maxTableReuseCount columns, or once a byte costs 1/maxCostRiseDivisor more than it did at first.
	maxTableReuseCount, maxCostRiseDivisor = 31, 16
	// huffmanRetryCount columns stay as they are after one that Huffman coding did not shrink.
	huffmanRetryCount = 3
)

// HuffmanEncoder codes successive columns with similar content. Building a table costs as much as coding 3 KiB, so it repeats
// its last table while that fits. Each code still starts with its table. The zero value is ready for use.
type HuffmanEncoder struct {
	scratch *huff0.Scratch
	// table is the description of the table in scratch. It coded firstDataBytes as firstStreamBytes.
	table                            []byte
	firstDataBytes, firstStreamBytes int
	remainingReuseCount, skipCount   int
}

// AppendColumn appends the length of data, and then its length-prefixed code, which is a Huff0 table and four streams. If data is
// too small, too large or too random for that, it appends what AppendPlainColumn does.
func (e *HuffmanEncoder) AppendColumn(buffer, data []byte) []byte {
	streams := e.encodeStreams(data)
	if streams == nil {
		return AppendPlainColumn(buffer, data)
	}
	buffer = codec.AppendCount(codec.AppendCount(buffer, len(data)), len(e.table)+len(streams))
	return append(append(buffer, e.table...), streams...)
}

// AppendPlainColumn appends the length of data, an empty code, and data.
func AppendPlainColumn(buffer, data []byte) []byte {
	return append(codec.AppendCount(codec.AppendCount(buffer, len(data)), 0), data...)
}

// encodeStreams returns the streams that follow e.table, or nil.
func (e *HuffmanEncoder) encodeStreams(data []byte) []byte {
	if len(data) < minHuffmanBytes {
		return nil
	}
	if e.skipCount > 0 {
		e.skipCount--
		return nil
	}
	if e.scratch == nil {
		e.scratch = &huff0.Scratch{WantLogLess: minHuffmanGainLog}
	}
	if e.scratch.Reuse = huff0.ReusePolicyNone; e.remainingReuseCount > 0 {
		e.scratch.Reuse = huff0.ReusePolicyPrefer
	}
	code, isReused, err := huff0.Compress4X(data, e.scratch)
	switch {
	case err != nil:
		e.remainingReuseCount, e.skipCount = 0, huffmanRetryCount
		return nil
	case !isReused:
		tableBytes := len(e.scratch.OutTable)
		e.table, code = append(e.table[:0], code[:tableBytes]...), code[tableBytes:]
		e.firstDataBytes, e.firstStreamBytes, e.remainingReuseCount = len(data), len(code), maxTableReuseCount
	case len(code)*e.firstDataBytes > (e.firstStreamBytes+e.firstStreamBytes/maxCostRiseDivisor)*len(data):
		e.remainingReuseCount = 0
	default:
		e.remainingReuseCount--
	}
	if len(e.table)+len(code) >= len(data) {
		return nil
	}
	return code
}

// HuffmanDecoder reads columns in any order, and is faster if a code repeats the previous table. The zero value is ready for use.
type HuffmanDecoder struct {
	scratch *huff0.Scratch
	// table is the description from which scratch was read. It is empty if scratch is invalid.
	table []byte
	data  []byte
}

// ReadColumn reads a column of at most maxBytes. The result is valid until the next call, and may share the memory of r.
// The caller must check r for an error.
func (d *HuffmanDecoder) ReadColumn(r *codec.Reader, maxBytes int) ([]byte, error) {
	byteCount, code := r.ReadBounded(maxBytes), r.ReadBytes()
	if len(code) == 0 {
		return r.ReadFixedBytes(byteCount), nil
	}
	return d.DecodeCode(code, byteCount)
}

// DecodeCode returns the byteCount bytes of a Huff0 table and four streams. They are valid until the next call.
func (d *HuffmanDecoder) DecodeCode(code []byte, byteCount int) (data []byte, err error) {
	if byteCount < minHuffmanBytes || byteCount > huff0.BlockSizeMax {
		return nil, fmt.Errorf("the Huffman code of %d bytes has %d decoded bytes, expected %d to %d", len(code), byteCount, minHuffmanBytes, huff0.BlockSizeMax)
	}
	// A description starts with its length, so none is a prefix of another.
	streams, isRepeated := bytes.CutPrefix(code, d.table)
	if !isRepeated || len(d.table) == 0 {
		d.table = d.table[:0]
		if d.scratch, streams, err = huff0.ReadTable(code, d.scratch); err != nil {
			return nil, fmt.Errorf("read the table of a Huffman code of %d bytes: %w", len(code), err)
		}
		d.table = append(d.table, code[:len(code)-len(streams)]...)
	}
	d.data = slices.Grow(d.data[:0], byteCount)
	// The capacity of the destination tells the decoder the length.
	return d.scratch.Decoder().Decompress4X(d.data[:0:byteCount], streams)
}
