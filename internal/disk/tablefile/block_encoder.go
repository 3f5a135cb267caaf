package tablefile

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/bits"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/compress"
)

// maxLengthBytes limits each length of an entry to 256 MiB.
const maxLengthBytes = 4

var (
	errIncompleteBlock = errors.New("the data ends within a block")
	errNoBlock         = errors.New("the data is no uncompressed data block")
)

// blockEncoder converts data blocks to frames. The zero value is ready for use.
type blockEncoder struct {
	// columns[columnDigits] has one digit in each byte until the block is complete.
	columns [columnCount][]byte
	huffman [huffmanColumnCount]compress.HuffmanEncoder
	snappy  compress.SnappyEncoder

	// key, words and valueLength belong to the previous row. key excludes its last word.
	key         []byte
	words       rowWords
	valueLength int
	restarts    []byte
}

// appendFrame appends the frame of the block with which data starts, and returns the size of that block. Its error is
// errIncompleteBlock or errNoBlock.
func (e *blockEncoder) appendFrame(buffer, data []byte) (extended []byte, blockBytes int, err error) {
	rowCount, entryBytes, err := e.splitEntries(data)
	if err != nil {
		return buffer, 0, err
	}
	e.restarts = binary.LittleEndian.AppendUint32(e.restarts, uint32(len(e.restarts)/restartBytes))
	trailerOffset := entryBytes + len(e.restarts)
	if blockBytes = trailerOffset + blockTrailerBytes; blockBytes > len(data) {
		return buffer, 0, errIncompleteBlock
	}
	if rowCount == 0 || string(data[entryBytes:trailerOffset]) != string(e.restarts) {
		return buffer, 0, errNoBlock
	}
	e.packDigits()
	columns := e.columns
	block := e.snappy.EncodeBlock(columns[columnValues])
	if buffer = codec.AppendFlags(codec.AppendCount(buffer, rowCount), block != nil); block != nil {
		columns[columnValues] = block
	}
	for column, content := range columns {
		if column < huffmanColumnCount {
			buffer = e.huffman[column].AppendColumn(buffer, content)
		} else {
			buffer = codec.AppendBytes(buffer, content)
		}
	}
	return append(buffer, data[trailerOffset:blockBytes]...), blockBytes, nil
}

// splitEntries fills the columns from the entries with which data starts.
func (e *blockEncoder) splitEntries(data []byte) (rowCount, offset int, err error) {
	for column := range e.columns {
		e.columns[column] = e.columns[column][:0]
	}
	e.key, e.words, e.valueLength, e.restarts = e.key[:0], rowWords{}, 0, e.restarts[:0]
	for ; ; rowCount++ {
		// At least one restart offset, their count and the trailer follow any entry.
		if len(data)-offset < 3*maxLengthBytes {
			return 0, 0, errIncompleteBlock
		}
		// The first restart offset is 0, and no entry has an empty key.
		if data[offset]|data[offset+1] == 0 {
			return rowCount, offset, nil
		}
		sharedLength, keyOffset := readLength(data, offset)
		unsharedLength, keyOffset := readLength(data, keyOffset)
		valueLength, keyOffset := readLength(data, keyOffset)
		isRestart := rowCount%RestartInterval == 0
		if sharedLength|valueLength < 0 || unsharedLength < wordBytes || sharedLength > len(e.key) || isRestart && sharedLength > 0 {
			return 0, 0, errNoBlock
		}
		valueOffset := keyOffset + unsharedLength
		if valueOffset+valueLength+wordBytes > len(data) {
			return 0, 0, errIncompleteBlock
		}
		suffix := data[keyOffset : valueOffset-wordBytes]
		if isRestart {
			e.restarts = binary.LittleEndian.AppendUint32(e.restarts, uint32(offset))
			for sharedLength < min(len(e.key), len(suffix)) && e.key[sharedLength] == suffix[sharedLength] {
				sharedLength++
			}
			suffix = suffix[sharedLength:]
		}
		e.addKey(sharedLength, suffix, valueLength)
		e.addWords(data[valueOffset-wordBytes:], wordBytes+getHeadLength(valueLength))
		if offset = valueOffset + valueLength; valueLength > maxShortValueBytes {
			e.columns[columnValues] = append(e.columns[columnValues], data[valueOffset+wordBytes:offset]...)
		}
	}
}

// readLength returns the varint at offset and its end. The length is negative unless the varint is minimal, and within maxLengthBytes.
func readLength(data []byte, offset int) (length, end int) {
	if data[offset] < 0x80 {
		return int(data[offset]), offset + 1
	}
	return readLongLength(data, offset)
}

func readLongLength(data []byte, offset int) (length, end int) {
	value, byteCount := binary.Uvarint(data[offset : offset+maxLengthBytes])
	if byteCount <= 0 || data[offset+byteCount-1] == 0 {
		return -1, offset
	}
	return int(value), offset + byteCount
}

// addKey adds the row's code, its lengths and the suffix of its key.
func (e *blockEncoder) addKey(sharedLength int, suffix []byte, valueLength int) {
	removedLength := len(e.key) - sharedLength
	code := uint8(min(len(suffix), suffixLengthMask))
	if removedLength == len(suffix) && e.addDigits(e.key[sharedLength:], suffix) {
		code |= flagSamePattern
	} else {
		e.columns[columnKeys] = append(e.columns[columnKeys], suffix...)
	}
	if valueLength != e.valueLength {
		code |= flagNewValueLength
	}
	codes := e.columns[columnCodes]
	codes = append(codes, code)
	if len(suffix) >= suffixLengthMask {
		codes = codec.AppendCount(codes, len(suffix)-suffixLengthMask)
	}
	if code&flagSamePattern == 0 {
		codes = codec.AppendCount(codes, removedLength)
	}
	if code&flagNewValueLength != 0 {
		codes = codec.AppendCount(codes, valueLength)
	}
	e.columns[columnCodes], e.key, e.valueLength = codes, append(e.key[:sharedLength], suffix...), valueLength
}

// addDigits adds the digits of suffix, or returns false unless all its other bytes are those of previous.
func (e *blockEncoder) addDigits(previous, suffix []byte) bool {
	count := len(e.columns[columnDigits])
	digits := slices.Grow(e.columns[columnDigits], len(suffix))
	digits, previous = digits[:cap(digits)], previous[:len(suffix)]
	for index, character := range suffix {
		if patternBytes[character] != patternBytes[previous[index]] {
			return false
		}
		digits[count] = character
		count += int(digitFlags[character])
	}
	e.columns[columnDigits] = digits[:count]
	return true
}

func (e *blockEncoder) packDigits() {
	digits := e.columns[columnDigits]
	if len(digits)%2 != 0 {
		digits = append(digits, '0')
	}
	byteCount, _ := hex.Decode(digits, digits) // addDigits admits only valid digits.
	e.columns[columnDigits] = digits[:byteCount]
}

// addWords adds the first byteCount bytes of data, which must extend to the end of their last word.
func (e *blockEncoder) addWords(data []byte, byteCount int) {
	masks, changes := e.columns[columnMasks], e.columns[columnWords]
	for index := 0; byteCount > 0; index, byteCount = index+1, byteCount-wordBytes {
		word := binary.LittleEndian.Uint64(data[index*wordBytes:]) & (^uint64(0) >> (8 * max(wordBytes-byteCount, 0)))
		mask := getNonzeroByteMask(word ^ e.words[index])
		masks, e.words[index] = append(masks, mask), word
		if mask != 0 {
			changes = binary.LittleEndian.AppendUint64(changes, packBytes(word, mask))
			changes = changes[:len(changes)-wordBytes+bits.OnesCount8(mask)]
		}
	}
	e.columns[columnMasks], e.columns[columnWords] = masks, changes
}
