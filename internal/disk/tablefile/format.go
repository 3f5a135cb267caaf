// Package tablefile compresses Pebble's tables between Pebble and the file system. Pebble writes and reads a table with uncompressed
// data blocks. The file has each block as a frame of columns, which suit entropy coding far better than the block's rows do.
//
// A reader gets exactly the bytes that were written, whatever they are, so the checksum in each of Pebble's blocks covers this
// package too. Only the size of the file depends on Pebble's layout. A table that Pebble wrote directly is read as it is.
//
// The constants of this file are part of the stored format. See docs/storage-format.md and journal/table-compression.md.
package tablefile

import (
	"errors"
)

// ErrCorrupt is wrapped by the errors that report a damaged file.
var ErrCorrupt = errors.New("store is corrupt")

// A file has the frames of the table's leading data blocks, the rest of the table unchanged, an index and a footer. The index has
// the size of each block and of its frame. The footer has the sizes of the table and of the index, the checksum of those and
// the index, and fileMagic, 8 bytes each.
const (
	fileMagic   = "puckett1"
	footerBytes = 32
)

// The layout of Pebble's row-oriented data block: entries, the offset of every RestartInterval-th entry, the number of those, and a
// trailer. An entry has three varints (the key's bytes that it shares with the previous key, its other bytes, and the value's), those
// other bytes, and the value. A key ends with one word, its sequence number and kind.
const (
	// RestartInterval must be the BlockRestartInterval of a table, or it is not compressed.
	RestartInterval = 16

	restartBytes = 4
	// blockTrailerBytes covers the compression type and the checksum.
	blockTrailerBytes = 5
	wordBytes         = 8
)

// A frame has its row count, a flag that is set if columnValues is a Snappy block, its columns, and the block's trailer.
const (
	// columnCodes has the code of each row, and the lengths that follow it.
	columnCodes = iota
	// columnMasks has one byte for each word, with a bit for each of its bytes that differs from the same word of the previous row.
	columnMasks
	// columnKeys has the suffixes of the keys without flagSamePattern.
	columnKeys
	// columnValues has what follows the first word of each long value.
	columnValues
	// columnDigits has two digits of the keys with flagSamePattern in each byte.
	columnDigits
	// columnWords has the bytes that columnMasks selects.
	columnWords
	columnCount

	// huffmanColumnCount excludes the last columns, which hardly compress.
	huffmanColumnCount = columnDigits
)

// A row's code has these flags, and the length of its key's suffix: the part that it does not share with the previous key.
const (
	// flagSamePattern says that the key differs from the previous one only in hexadecimal digits in lower case, as two UUIDs or
	// two numbers of one length do. Without it, the number of bytes to remove from the previous key follows.
	flagSamePattern = 0x80
	// flagNewValueLength says that the length of the value follows. Otherwise it is that of the previous value.
	flagNewValueLength = 0x40
	// If suffixLengthMask is full, the rest of the length follows.
	suffixLengthMask = 0x3f
)

// A value of up to maxShortValueBytes consists of words, the last one padded with zeros. Counters and outcomes are such values.
const (
	maxValueWordCount  = 3
	maxShortValueBytes = maxValueWordCount * wordBytes
)

// rowWords has the word that ends a key, and then those of a value.
type rowWords [1 + maxValueWordCount]uint64

// getHeadLength returns the number of leading bytes of a value that are stored as words.
func getHeadLength(valueLength int) int {
	if valueLength > maxShortValueBytes {
		return wordBytes
	}
	return valueLength
}

// digitFlags is 1 for a hexadecimal digit in lower case. patternBytes maps those to '0', and any other byte to itself.
var digitFlags, patternBytes = func() (flags, patterns [256]uint8) {
	for character := range patterns {
		patterns[character] = uint8(character)
	}
	for _, digit := range []byte("0123456789abcdef") {
		flags[digit], patterns[digit] = 1, '0'
	}
	return flags, patterns
}()
