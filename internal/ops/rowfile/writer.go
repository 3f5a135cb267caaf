package rowfile

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/puckett-rail/puckett/kv"
)

// byteOrderMark makes a spreadsheet read a CSV file as UTF-8.
const byteOrderMark = "\ufeff"

// Writer formats rows.
type Writer struct {
	Format Format
	// delimiter separates the cells of CSV. The default is a comma.
	delimiter byte
}

// NewWriter accepts a delimiter only for CSV, where "" selects a comma.
func NewWriter(format Format, delimiter string) (Writer, error) {
	switch {
	case delimiter == "":
		return Writer{Format: format}, nil
	case format != FormatCSV:
		return Writer{}, fmt.Errorf("a delimiter applies only to CSV, and the format is %s", format)
	case delimiter != "," && delimiter != ";":
		return Writer{}, fmt.Errorf("the delimiter is %q, expected a comma or a semicolon", delimiter)
	}
	return Writer{Format: format, delimiter: delimiter[0]}, nil
}

func (w Writer) getDelimiter() byte { return cmp.Or(w.delimiter, ',') }

// GetHeader returns the text that starts a file.
func (w Writer) GetHeader() string {
	if w.Format == FormatCSV {
		return byteOrderMark + strings.Join(fieldNames[:], string(w.getDelimiter())) + "\n"
	}
	return ""
}

// AppendLine appends the line of an existing row.
func (w Writer) AppendLine(buffer []byte, entry *kv.Entry) []byte {
	if w.Format == FormatCSV {
		return append(w.appendCSVCells(buffer, entry), '\n')
	}
	return append(AppendJSONFields(append(buffer, '{'), entry), '}', '\n')
}

// isControlCharacter reports whether character can control a terminal or reorder the text around it.
func isControlCharacter(character rune) bool {
	return unicode.IsControl(character) || character > unicode.MaxLatin1 && unicode.Is(unicode.Bidi_Control, character)
}

// appendCSVCells appends the cells in the order of fieldNames.
func (w Writer) appendCSVCells(buffer []byte, entry *kv.Entry) []byte {
	delimiter := w.getDelimiter()
	// A key that could be taken for a label is marked as readKeyCell expects, or else encoded.
	mayBeLabel := !isPathKey(entry.Key)
	isPlainKey := !mayBeLabel || strings.TrimSpace(entry.Key) == entry.Key && !isExponentNotation(entry.Key) && !needsQuotes(entry.Key, rune(delimiter))
	key, keyBase64 := w.splitText(entry.Key, isPlainKey)
	value, valueBase64 := w.splitText(string(entry.Row.Value), true)
	buffer = append(appendCell(buffer, key, mayBeLabel), delimiter)
	if row := &entry.Row; row.Kind == kv.RowCounter {
		buffer = append(appendIntegerCell(buffer, row.Counter), delimiter)
		buffer = append(appendIntegerCell(buffer, row.Min), delimiter)
		if row.Max != math.MaxInt64 {
			buffer = appendIntegerCell(buffer, row.Max)
		}
	} else {
		buffer = append(buffer, delimiter, delimiter)
	}
	for _, cell := range []string{value, keyBase64, valueBase64} {
		buffer = appendCell(append(buffer, delimiter), cell, false)
	}
	return buffer
}

// splitText returns text as its plain cell or as its base64 cell. A spreadsheet shows either as text.
func (w Writer) splitText(text string, isPlain bool) (plain, encoded string) {
	if isPlain && utf8.ValidString(text) && !strings.ContainsFunc(text, isControlCharacter) && !mayRunAsFormula(text, w.getDelimiter()) {
		if cell, isText := protectText(text); isText {
			return cell, ""
		}
	}
	if encoded = base64.StdEncoding.EncodeToString([]byte(text)); mayBeConverted(encoded) {
		encoded = base64Prefix + encoded
	}
	return "", encoded
}

func appendIntegerCell(buffer []byte, number int64) []byte {
	if number > maxSpreadsheetInteger || number < -maxSpreadsheetInteger {
		return appendCell(buffer, formatTextFormula(strconv.FormatInt(number, 10)), false)
	}
	return strconv.AppendInt(buffer, number, 10)
}

// appendCell also quotes the other delimiter, because a spreadsheet may split at both.
func appendCell(buffer []byte, text string, forcesQuotes bool) []byte {
	if text == "" || !forcesQuotes && !strings.ContainsAny(text, ",;\"\r\n") {
		return append(buffer, text...)
	}
	return append(append(append(buffer, '"'), strings.ReplaceAll(text, `"`, `""`)...), '"')
}
