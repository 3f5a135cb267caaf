package rowfile

import (
	"strings"
	"unicode"

	"github.com/puckett-rail/puckett/kv"
)

// GetHeader returns the text that starts a file.
func (f Format) GetHeader() string {
	if f == FormatCSV {
		return strings.Join(fieldNames[:], ",") + "\n"
	}
	return ""
}

// AppendLine appends the line of an existing row.
func (f Format) AppendLine(buffer []byte, entry *kv.Entry) []byte {
	if f == FormatCSV {
		return append(appendCSVCells(buffer, entry), '\n')
	}
	return append(AppendJSONFields(append(buffer, '{'), entry), '}', '\n')
}

// isControlCharacter reports whether character can control a terminal or reorder the text around it.
func isControlCharacter(character rune) bool {
	return unicode.IsControl(character) || character > unicode.MaxLatin1 && unicode.Is(unicode.Bidi_Control, character)
}
