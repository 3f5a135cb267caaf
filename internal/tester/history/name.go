package history

import (
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// A name is a key or a transaction ID. Its encoding is a varint with the length of its prefix and its nameForm, the
// prefix, and what the form adds. The UUIDs of a purchase would otherwise be half of its record.

// nameForm says what follows the prefix of a name.
type nameForm uint8

const (
	formPrefixOnly nameForm = iota
	// formUUID is followed by the 16 bytes of a canonical UUID, and formUUIDTag by those of one before a closing brace.
	formUUID
	formUUIDTag
	// formOwnIDTag stands for the transaction ID of the record, and a closing brace.
	formOwnIDTag

	formBits   = 2
	uuidLength = 36
	hexDigits  = "0123456789abcdef"
)

// uuidOffsets has the offset of each byte's two digits in a canonical UUID.
var uuidOffsets = [16]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

// digitValues has the value of each lowercase hexadecimal digit, and 0xff for any other character.
var digitValues = func() (values [256]byte) {
	for character := range values {
		values[character] = byte(strings.IndexByte(hexDigits, byte(character)))
	}
	return values
}()

// parseUUIDSuffix reports whether text ends with a canonical lowercase UUID, and stores that in parsed.
func parseUUIDSuffix(text string, parsed *[16]byte) bool {
	if len(text) < uuidLength {
		return false
	}
	text = text[len(text)-uuidLength:]
	var allBits byte
	for index, offset := range &uuidOffsets {
		high, low := digitValues[text[offset]], digitValues[text[offset+1]]
		parsed[index], allBits = high<<4|low, allBits|high|low
	}
	return allBits < 16 && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-'
}

// formatDigits returns the 8 hexadecimal digits of 4 bytes, in little-endian order.
func formatDigits(parsed []byte) uint64 {
	const eachByte = 0x0101010101010101
	word := uint64(binary.LittleEndian.Uint32(parsed))
	word = (word | word<<16) & 0x0000ffff0000ffff
	word = (word | word<<8) & 0x00ff00ff00ff00ff
	word = (word>>4 | word<<8) & (15 * eachByte)
	return word + '0'*eachByte + (word+6*eachByte)>>4&eachByte*('a'-'0'-10)
}

// formatUUID avoids a loop over the digits, because a check runs it about ten times for each purchase.
func formatUUID(text *[uuidLength]byte, parsed *[16]byte) {
	second, third := formatDigits(parsed[4:]), formatDigits(parsed[8:])
	binary.LittleEndian.PutUint64(text[0:], formatDigits(parsed[:]))
	binary.LittleEndian.PutUint32(text[9:], uint32(second))
	binary.LittleEndian.PutUint32(text[14:], uint32(second>>32))
	binary.LittleEndian.PutUint32(text[19:], uint32(third))
	binary.LittleEndian.PutUint32(text[24:], uint32(third>>32))
	binary.LittleEndian.PutUint64(text[28:], formatDigits(parsed[12:]))
	text[8], text[13], text[18], text[23] = '-', '-', '-', '-'
}

func appendPrefix(buffer []byte, prefix string, form nameForm) []byte {
	return append(codec.AppendUint(buffer, uint64(len(prefix))<<formBits|uint64(form)), prefix...)
}

// appendName takes the transaction ID that precedes name in the record, or an empty one.
func appendName(buffer []byte, name, transactionID string) []byte {
	if len(name) < uuidLength {
		return appendPrefix(buffer, name, formPrefixOnly)
	}
	text, isTag := strings.CutSuffix(name, "}")
	if prefix, isOwnID := strings.CutSuffix(text, transactionID); isTag && isOwnID && transactionID != "" {
		return appendPrefix(buffer, prefix, formOwnIDTag)
	}
	var parsed [16]byte
	form := formUUID
	if !parseUUIDSuffix(text, &parsed) {
		return appendPrefix(buffer, name, formPrefixOnly)
	} else if isTag {
		form = formUUIDTag
	}
	return append(appendPrefix(buffer, text[:len(text)-uuidLength], form), parsed[:]...)
}

// readName returns a string in the memory of the history or in record.names.
func (record *Record) readName(r *codec.Reader) string {
	header := r.ReadUint()
	name, form := r.ReadFixedBytes(int(min(header>>formBits, 1<<30))), nameForm(header%(1<<formBits))
	if form != formPrefixOnly {
		name = record.expandName(r, name, form)
	}
	return unsafe.String(unsafe.SliceData(name), len(name))
}

func (record *Record) expandName(r *codec.Reader, prefix []byte, form nameForm) []byte {
	names := record.names
	names = append(names, prefix...)
	if form == formOwnIDTag {
		names = append(names, record.TransactionID...)
	} else if parsed := r.ReadFixedBytes(len(uuidOffsets)); len(parsed) == len(uuidOffsets) {
		names = slices.Grow(names, uuidLength)[:len(names)+uuidLength]
		formatUUID((*[uuidLength]byte)(names[len(names)-uuidLength:]), (*[16]byte)(parsed))
	}
	if form != formUUID {
		names = append(names, '}')
	}
	name := names[len(record.names):]
	record.names = names
	return name
}

// RetainStrings keeps the strings of the record valid after the next decoding into it.
func (record *Record) RetainStrings() { record.names = record.names[len(record.names):] }
