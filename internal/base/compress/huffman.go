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
	// MinHuffmanBytes is the smallest column that pays for a Huffman table.
	MinHuffmanBytes = 192
	// Huffman coding must save 1/2^minHuffmanGainLog of the column.
	minHuffmanGainLog = 4
	// A table is built again after maxTableReuseCount columns, or once a byte costs 1/maxCostRiseDivisor more than it did at first.
	maxTableReuseCount, maxCostRiseDivisor = 255, 8
	// The counts of a column's symbols are multiplied up to a sum of minWeightedBytes, so that those of only earlier columns get the longest codes.
	minWeightedBytes = 2 << 10
)

// HuffmanEncoder codes successive columns with similar content. Building a table and reading it each cost as much as 3 KiB of a
// column, so it repeats its last table while that fits. Each code still starts with its table. The zero value is ready for use.
type HuffmanEncoder struct {
	// table is the description of codes. It coded firstDataBytes as firstStreamBytes.
	table                            []byte
	firstDataBytes, firstStreamBytes int
	// remainingReuseCount is 0 if the next column needs a new table, without the earlier symbols.
	remainingReuseCount int
	streams             []byte
	codes               codeTable
	hasSymbol           [256]bool
	scratch             *huff0.Scratch
}

// AppendColumn appends the length of data, and then its length-prefixed code, which is a Huff0 table and four streams. If data is
// too small, too large or too random for that, it appends what AppendPlainColumn does.
func (e *HuffmanEncoder) AppendColumn(buffer, data []byte) []byte {
	streams := e.encodeStreams(data)
	if streams == nil || len(e.table)+len(streams) >= len(data) {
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
	if len(data) < MinHuffmanBytes || len(data) > huff0.BlockSizeMax {
		return nil
	}
	if e.remainingReuseCount == 0 {
		e.hasSymbol, e.remainingReuseCount = [256]bool{}, maxTableReuseCount
		return e.encodeWithNewTable(data, 1)
	}
	e.remainingReuseCount--
	streams := e.encodeWithTable(data)
	switch {
	case streams == nil:
		// Without the earlier symbols, a table would often lack a rare symbol of the next column.
		return e.encodeWithNewTable(data, (minWeightedBytes+len(data)-1)/len(data))
	case len(streams)*e.firstDataBytes > (e.firstStreamBytes+e.firstStreamBytes/maxCostRiseDivisor)*len(data):
		e.remainingReuseCount = 0
	}
	return streams
}

// encodeWithNewTable builds the table from weight copies of data, and one of each symbol in hasSymbol.
func (e *HuffmanEncoder) encodeWithNewTable(data []byte, weight int) (streams []byte) {
	var counts [256]uint32
	for _, symbol := range data {
		counts[symbol] += uint32(weight)
	}
	for symbol, isUsed := range &e.hasSymbol {
		if isUsed {
			counts[symbol]++
		}
		e.hasSymbol[symbol] = counts[symbol] > 0
	}
	if e.buildTable(&counts, weight*len(data)) {
		streams = e.encodeWithTable(data)
	}
	if e.firstDataBytes, e.firstStreamBytes = len(data), len(streams); streams == nil {
		e.remainingReuseCount = 0
	}
	return streams
}

// buildTable returns false if the byteCount symbols of counts are all the same, or too random.
func (e *HuffmanEncoder) buildTable(counts *[256]uint32, byteCount int) (isBuilt bool) {
	if e.scratch == nil {
		e.scratch = &huff0.Scratch{}
	}
	// If no symbol has twice its share of 256, no code is shorter than 7 bits.
	isUniform := int(slices.Max(counts[:])) < 2*byteCount/len(counts)
	if isUniform || e.scratch.BuildCTable(counts) != nil || !hasGain(byteCount, e.scratch.EstimateSize(counts)) {
		return false
	}
	var err error
	e.table, err = e.scratch.AppendTable(e.table[:0])
	e.codes.copyCodes(e.scratch, counts)
	return err == nil
}

func hasGain(dataBytes, codeBytes int) bool {
	return codeBytes < dataBytes-dataBytes>>minHuffmanGainLog
}

// encodeWithTable returns nil if data is too random for the table, or has a symbol that it lacks.
func (e *HuffmanEncoder) encodeWithTable(data []byte) []byte {
	if e.streams = e.codes.encodeStreams(e.streams, data); len(e.streams) == 0 || !hasGain(len(data), len(e.streams)) {
		return nil
	}
	return e.streams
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
	if byteCount < MinHuffmanBytes || byteCount > huff0.BlockSizeMax {
		return nil, fmt.Errorf("the Huffman code of %d bytes has %d decoded bytes, expected %d to %d", len(code), byteCount, MinHuffmanBytes, huff0.BlockSizeMax)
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
