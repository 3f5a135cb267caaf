package history

import (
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
		names = append(names, "00000000-0000-0000-0000-000000000000"...)
		text := (*[uuidLength]byte)(names[len(names)-uuidLength:])
		for index, offset := range &uuidOffsets {
			text[offset], text[offset+1] = hexDigits[parsed[index]>>4], hexDigits[parsed[index]&15]
		}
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
