package compress

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/klauspost/compress/huff0"
)

const (
	// maxCodeBits is the longest code of Huff0.
	maxCodeBits = 11
	// streamCount streams follow the sizes of all but the last, in streamSizeBytes each.
	streamCount, streamSizeBytes = 4, 2

	// An element of a codeTable has its code in the highest bits, and the code's length in the bits of codeLengthMask.
	// That of a symbol without a code is missingCode. The sum of four elements and 7 pending bits keeps these fields apart.
	codeLengthMask, missingCode, missingCodeMask = 0xff, 1 << 8, 7 << 8
)

// codeTable writes the streams of Huff0 (RFC 8878, section 4.2). Package huff0 counts the symbols of each input and has an
// unpredictable branch for every two, which takes three times as long. See journal/purchase-cost.md.
type codeTable [256]uint64

// copyCodes takes the table that scratch has built from counts.
func (t *codeTable) copyCodes(scratch *huff0.Scratch, counts *[256]uint32) {
	var lengthCounts [maxCodeBits + 1]uint64
	lengths := readCodeLengths(scratch, counts)
	for _, length := range &lengths {
		lengthCounts[length]++
	}
	// The longest codes have the lowest values, and the codes of one length are in the order of their symbols.
	var nextCodes [maxCodeBits + 1]uint64
	for length := maxCodeBits; length > 1; length-- {
		nextCodes[length-1] = (nextCodes[length] + lengthCounts[length]) / 2
	}
	for symbol, length := range &lengths {
		if t[symbol] = missingCode; length > 0 {
			t[symbol] = nextCodes[length]<<(64-length) | uint64(length)
			nextCodes[length]++
		}
	}
}

// readCodeLengths returns 0 for a symbol whose count is 0. Package huff0 reveals only the coded size of a histogram. That has the
// lengths of several symbols as its hexadecimal digits if their counts are 8 times the powers of 16.
func readCodeLengths(scratch *huff0.Scratch, counts *[256]uint32) (lengths [256]uint8) {
	const symbolsPerProbe, digitBits = 7, 4
	symbols := make([]uint8, 0, len(counts))
	for symbol, count := range counts {
		if count > 0 {
			symbols = append(symbols, uint8(symbol))
		}
	}
	for probed := range slices.Chunk(symbols, symbolsPerProbe) {
		var probe [256]uint32
		for index, symbol := range probed {
			probe[symbol] = 8 << (digitBits * index)
		}
		digits := scratch.EstimateSize(&probe)
		for index, symbol := range probed {
			lengths[symbol] = uint8(digits>>(digitBits*index)) & (1<<digitBits - 1)
		}
	}
	return lengths
}

// encodeStreams returns the code of data in the memory of buffer. It is empty if a symbol has no code, or a stream is too long.
func (t *codeTable) encodeStreams(buffer, data []byte) []byte {
	// Each stream has an end mark, and the last store has 8 bytes.
	end, maxBytes := (streamCount-1)*streamSizeBytes, len(data)*maxCodeBits/8+streamCount*(streamSizeBytes+2)+8
	buffer = slices.Grow(buffer[:0], maxBytes)[:maxBytes]
	segmentBytes := (len(data) + streamCount - 1) / streamCount
	for index := range streamCount {
		byteCount := t.encodeStream(buffer[end:], data[index*segmentBytes:min((index+1)*segmentBytes, len(data))])
		if byteCount == 0 || byteCount > math.MaxUint16 {
			return buffer[:0]
		}
		if end += byteCount; index < streamCount-1 {
			binary.LittleEndian.PutUint16(buffer[index*streamSizeBytes:], uint16(byteCount))
		}
	}
	return buffer[:end]
}

// encodeStream writes the codes of data from last to first and an end mark. It returns their size, or 0 if a symbol has no code.
func (t *codeTable) encodeStream(stream, data []byte) (byteCount int) {
	// The highest bits of pending are not yet written. The low fields of the elements never reach them.
	var pending, bitCount uint64
	end := len(data)
	for ; end >= 4; end -= 4 {
		symbols := (*[4]byte)(data[end-4 : end])
		a, b, c, d := t[symbols[3]], t[symbols[2]], t[symbols[1]], t[symbols[0]]
		pending = (((pending>>(a&63)|a)>>(b&63)|b)>>(c&63)|c)>>(d&63) | d
		if bitCount += a + b + c + d; bitCount&missingCodeMask != 0 {
			return 0
		}
		binary.LittleEndian.PutUint64(stream[byteCount:byteCount+8], pending>>(-bitCount&63))
		byteCount, bitCount = byteCount+int(bitCount&codeLengthMask)/8, bitCount%8
	}
	for _, symbol := range slices.Backward(data[:end]) {
		pending, bitCount = pending>>(t[symbol]&63)|t[symbol], bitCount+t[symbol]
	}
	if bitCount&missingCodeMask != 0 {
		return 0
	}
	pending, bitCount = pending>>1|1<<63, bitCount&codeLengthMask+1
	binary.LittleEndian.PutUint64(stream[byteCount:], pending>>(64-bitCount))
	return byteCount + int(bitCount+7)/8
}
