package tablefile

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/compress"
)

// blockDecoder converts frames to data blocks. The zero value is ready for use.
type blockDecoder struct {
	huffman [huffmanColumnCount]compress.HuffmanDecoder
	// values, digits and changes are the memory of the columns that need a further step.
	values, digits, changes []byte

	// columns has the unread part of each column. columns[columnDigits] has one digit in each byte. It and columns[columnWords]
	// end with a word of padding.
	columns [columnCount][]byte
	// key, words and valueLength belong to the previous row. key excludes its last word.
	key         []byte
	words       rowWords
	valueLength int
	restarts    []byte
}

// decodeFrame fills block, which has the size of the frame's block.
func (d *blockDecoder) decodeFrame(block, frame []byte) error {
	r := codec.NewReader(frame)
	rowCount := r.ReadBounded(len(block))
	if err := d.readColumns(&r, len(block)); err != nil {
		return err
	}
	trailer := r.ReadFixedBytes(blockTrailerBytes)
	if err := r.Finish(); err != nil {
		return err
	}
	d.key, d.words, d.valueLength, d.restarts = d.key[:0], rowWords{}, 0, d.restarts[:0]
	// An append beyond the capacity moves decoded to other memory, and fails the comparison of the lengths.
	decoded := block[:0:len(block)]
	for index := range rowCount {
		sharedLength, isValid := d.readKey()
		if index%RestartInterval == 0 {
			sharedLength, d.restarts = 0, binary.LittleEndian.AppendUint32(d.restarts, uint32(len(decoded)))
		}
		if isValid && len(decoded) < len(block) {
			decoded, isValid = d.appendEntry(decoded, sharedLength)
		}
		if !isValid {
			return fmt.Errorf("row %d of %d exceeds its columns", index, rowCount)
		}
	}
	decoded = binary.LittleEndian.AppendUint32(append(decoded, d.restarts...), uint32(len(d.restarts)/restartBytes))
	if decoded = append(decoded, trailer...); len(decoded) != len(block) {
		return fmt.Errorf("%d rows have %d bytes, expected %d", rowCount, len(decoded), len(block))
	}
	return nil
}

func (d *blockDecoder) readColumns(r *codec.Reader, maxBytes int) (err error) {
	var hasSnappyValues bool
	r.ReadFlags(&hasSnappyValues)
	for column := range d.huffman {
		if d.columns[column], err = d.huffman[column].ReadColumn(r, maxBytes); err != nil {
			return err
		}
	}
	if hasSnappyValues {
		if d.values, err = compress.AppendSnappyBlock(d.values[:0], d.columns[columnValues], maxBytes); err != nil {
			return err
		}
		d.columns[columnValues] = d.values
	}
	d.digits = binary.LittleEndian.AppendUint64(hex.AppendEncode(d.digits[:0], r.ReadBytes()), 0)
	d.changes = binary.LittleEndian.AppendUint64(append(d.changes[:0], r.ReadBytes()...), 0)
	d.columns[columnDigits], d.columns[columnWords] = d.digits, d.changes
	return nil
}

// readCodeLength reads a varint from columnCodes. It returns a negative length after an error.
func (d *blockDecoder) readCodeLength() int {
	length, byteCount := binary.Uvarint(d.columns[columnCodes])
	if byteCount <= 0 || byteCount > maxLengthBytes {
		return -suffixLengthMask - 1
	}
	d.columns[columnCodes] = d.columns[columnCodes][byteCount:]
	return int(length)
}

// readKey sets key and valueLength to those of the next row.
func (d *blockDecoder) readKey() (sharedLength int, isValid bool) {
	if len(d.columns[columnCodes]) == 0 {
		return 0, false
	}
	code := d.columns[columnCodes][0]
	d.columns[columnCodes] = d.columns[columnCodes][1:]
	suffixLength := int(code & suffixLengthMask)
	if suffixLength == suffixLengthMask {
		suffixLength += d.readCodeLength()
	}
	removedLength := suffixLength
	if code&flagSamePattern == 0 {
		removedLength = d.readCodeLength()
	}
	if code&flagNewValueLength != 0 {
		d.valueLength = d.readCodeLength()
	}
	if sharedLength = len(d.key) - removedLength; suffixLength|removedLength|d.valueLength|sharedLength < 0 {
		return 0, false
	}
	if code&flagSamePattern != 0 {
		return sharedLength, d.replaceDigits(d.key[sharedLength:])
	}
	suffixes := d.columns[columnKeys]
	if suffixLength > len(suffixes) {
		return 0, false
	}
	d.key, d.columns[columnKeys] = append(d.key[:sharedLength], suffixes[:suffixLength]...), suffixes[suffixLength:]
	return sharedLength, true
}

func (d *blockDecoder) replaceDigits(suffix []byte) (isValid bool) {
	digits, count := d.columns[columnDigits], 0
	for index, character := range suffix {
		if count >= len(digits) {
			return false
		}
		flag := digitFlags[character]
		suffix[index] = character ^ (character^digits[count])&-flag
		count += int(flag)
	}
	d.columns[columnDigits] = digits[count:]
	return true
}

// appendEntry appends the row of readKey.
func (d *blockDecoder) appendEntry(block []byte, sharedLength int) (extended []byte, isValid bool) {
	block = codec.AppendCount(codec.AppendCount(block, sharedLength), len(d.key)-sharedLength+wordBytes)
	block = append(codec.AppendCount(block, d.valueLength), d.key[sharedLength:]...)
	headLength := getHeadLength(d.valueLength)
	wordCount, headEnd := 1+(headLength+wordBytes-1)/wordBytes, len(block)+wordBytes+headLength
	masks, changes, values := d.columns[columnMasks], d.columns[columnWords], d.columns[columnValues]
	// A valid block has more than a word after its entries, so the padding of the last word fits.
	if wordCount > len(masks) || d.valueLength-headLength > len(values) || headEnd+wordBytes > cap(block) {
		return nil, false
	}
	for index, mask := range masks[:wordCount] {
		if len(changes) < wordBytes {
			return nil, false
		}
		d.words[index] = replaceBytes(d.words[index], binary.LittleEndian.Uint64(changes), mask)
		block, changes = binary.LittleEndian.AppendUint64(block, d.words[index]), changes[bits.OnesCount8(mask):]
	}
	d.columns[columnMasks], d.columns[columnWords], d.columns[columnValues] = masks[wordCount:], changes, values[d.valueLength-headLength:]
	return append(block[:headEnd], values[:d.valueLength-headLength]...), true
}
