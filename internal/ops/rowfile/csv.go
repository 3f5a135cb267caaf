package rowfile

import (
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/puckett-rail/puckett/kv"
)

// IgnoredColumn is the target in Options.Columns of a column that is not imported.
const IgnoredColumn = "ignore"

const (
	// columnIgnored is skipped, and columnUnnamed must be empty.
	columnIgnored field = -1
	columnUnnamed field = -2
	delimiters          = ",;\t|"
)

// csvHeader is the layout of a CSV file.
type csvHeader struct {
	delimiter rune
	// isPadded is true if spaces follow the delimiters of the header, and so those of every line.
	isPadded bool
	// isQuoted is true if the key column's name is in quotes, as from a program that quotes all text.
	isQuoted bool
	names    []string
	columns  []field
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// parseCSVHeader returns nil if no cell of line names the key column, as in a title above the header.
func parseCSVHeader(line []byte, renames map[string]string) (*csvHeader, error) {
	for _, delimiter := range delimiters {
		reader := newCellReader(line, delimiter)
		names, err := reader.readCells()
		if err != nil {
			continue
		}
		targets := make([]string, len(names))
		for index, name := range names {
			targets[index] = normalizeName(name)
			if target, isRenamed := renames[targets[index]]; isRenamed {
				targets[index] = target
			}
		}
		if keyIndex := slices.Index(targets, fieldNames[fieldKey]); keyIndex >= 0 {
			isPadded := delimiter != '\t' && len(names) > 1 && strings.HasPrefix(names[1], " ")
			header := &csvHeader{delimiter: delimiter, isPadded: isPadded, isQuoted: reader.isQuoted(keyIndex), names: names}
			return header, header.assignColumns(targets)
		}
	}
	return nil, nil
}

func (h *csvHeader) assignColumns(targets []string) error {
	for index, target := range targets {
		column := field(slices.Index(fieldNames[:], target))
		switch {
		case target == "":
			column = columnUnnamed
		case target == IgnoredColumn:
			column = columnIgnored
		case column < 0:
			return fmt.Errorf("column %q is not one of %s: rename it with --column NAME=FIELD, or skip it with --column NAME=%s",
				h.names[index], strings.Join(fieldNames[:], ", "), IgnoredColumn)
		case slices.Contains(h.columns, column):
			return fmt.Errorf("column %q appears twice", target)
		}
		h.columns = append(h.columns, column)
	}
	if !slices.Contains(h.columns, fieldCounter) && !h.hasValueColumn() {
		return errors.New("the header has neither a counter nor a value column")
	}
	return nil
}

func (h *csvHeader) hasValueColumn() bool {
	return slices.Contains(h.columns, fieldValue) || slices.Contains(h.columns, fieldValueBase64)
}

func (h *csvHeader) parseChunk(chunk Chunk, visit recordVisitor) error {
	reader := newCellReader(chunk.data, h.delimiter)
	reader.TrimLeadingSpace = h.isPadded
	r := recordText{allowsEmptyValue: h.hasValueColumn()}
	for {
		cells, err := reader.readCells()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parseErr, isParseErr := errors.AsType[*csv.ParseError](err); isParseErr {
			return &LineError{Line: chunk.firstLine + parseErr.StartLine - 1, Err: parseErr.Err}
		}
		if !slices.ContainsFunc(cells, hasText) || slices.EqualFunc(cells, h.names, isSameName) {
			continue
		}
		line, _ := reader.FieldPos(0)
		line += chunk.firstLine - 1
		if err = h.fillRecord(&r, cells, reader); err == nil {
			err = visit(line, &r)
		}
		if err != nil {
			return wrapLineError(line, err)
		}
	}
}

func isSameName(cell, name string) bool { return strings.TrimSpace(cell) == strings.TrimSpace(name) }

func hasText(cell string) bool { return strings.TrimSpace(cell) != "" }

// fillRecord trims numbers and base64. A spreadsheet may omit empty cells at the end of a row.
func (h *csvHeader) fillRecord(r *recordText, cells []string, reader *cellReader) error {
	if len(cells) == 1 {
		return fmt.Errorf("%.40q is a single cell, expected %d separated by %q", cells[0], len(h.columns), h.delimiter)
	}
	clear(r.fields[:])
	r.mayBeLabel = false
	for index, cell := range cells {
		switch {
		case index >= len(h.columns) || h.columns[index] == columnUnnamed:
			if hasText(cell) {
				return fmt.Errorf("cell %d (%.40q) has no column name; quote a cell that contains %q", index+1, cell, h.delimiter)
			}
		case h.columns[index] == fieldKey:
			if err := h.fillKey(r, cell, reader.isQuoted(index)); err != nil {
				return err
			}
		case h.columns[index] == fieldValue:
			r.fields[fieldValue] = cell
		case h.columns[index] != columnIgnored:
			r.fields[h.columns[index]] = strings.TrimSpace(cell)
		}
	}
	if r.fields[fieldCounter] != "" && !hasText(r.fields[fieldValue]) {
		r.fields[fieldValue] = ""
	}
	return nil
}

// fillKey trims a key unless it is in quotes. Quotes that neither the syntax nor the writing
// program required mark it as data, which is how an export keeps a key from being taken for a label.
func (h *csvHeader) fillKey(r *recordText, key string, isQuoted bool) error {
	if !isQuoted {
		key = strings.TrimSpace(key)
	}
	if isExponentNotation(key) {
		return fmt.Errorf("key %q is a number that a spreadsheet has rounded: format the column as text and enter the keys again, or use key_base64 if the key is right", key)
	}
	isMarked := isQuoted && !h.isQuoted && !needsQuotes(key, h.delimiter)
	r.fields[fieldKey], r.mayBeLabel = key, key != "" && !isMarked && !isPathKey(key)
	return nil
}

var exponentPattern = regexp.MustCompile(`^\s*[+-]?\d+([.,]\d+)?[Ee][+-]\d{2,3}\s*$`)

// isExponentNotation reports whether text is like 1.23457E+15.
func isExponentNotation(text string) bool {
	return strings.ContainsAny(text, "+-") && exponentPattern.MatchString(text)
}

func needsQuotes(text string, delimiter rune) bool {
	return strings.ContainsRune(text, delimiter) || strings.ContainsAny(text, "\"\r\n")
}

// isPlainCell reports whether text reads back unchanged, and is not a formula to a spreadsheet.
func isPlainCell(text string) bool {
	return utf8.ValidString(text) && strings.IndexAny(text, "=+-@") != 0 && !strings.ContainsFunc(text, isControlCharacter)
}

func appendCell(buffer []byte, text string, forcesQuotes bool) []byte {
	if text == "" || !forcesQuotes && !needsQuotes(text, ',') {
		return append(buffer, text...)
	}
	return append(append(append(buffer, '"'), strings.ReplaceAll(text, `"`, `""`)...), '"')
}

// splitText returns text as its plain cell or as its base64 cell.
func splitText(text string, isPlain bool) (plain, encoded string) {
	if isPlain && isPlainCell(text) {
		return text, ""
	}
	return "", base64.StdEncoding.EncodeToString([]byte(text))
}

// appendCSVCells appends the cells in the order of fieldNames.
func appendCSVCells(buffer []byte, entry *kv.Entry) []byte {
	// A key that could be taken for a label is marked as fillKey expects, or else encoded.
	mayBeLabel := !isPathKey(entry.Key)
	isPlainKey := !mayBeLabel || strings.TrimSpace(entry.Key) == entry.Key && !isExponentNotation(entry.Key) && !needsQuotes(entry.Key, ',')
	key, keyBase64 := splitText(entry.Key, isPlainKey)
	value, valueBase64 := splitText(string(entry.Row.Value), true)
	buffer = append(appendCell(buffer, key, mayBeLabel), ',')
	if row := &entry.Row; row.Kind == kv.RowCounter {
		buffer = append(strconv.AppendInt(buffer, row.Counter, 10), ',')
		buffer = append(strconv.AppendInt(buffer, row.Min, 10), ',')
		// A spreadsheet would round the default.
		if row.Max != math.MaxInt64 {
			buffer = strconv.AppendInt(buffer, row.Max, 10)
		}
	} else {
		buffer = append(buffer, ",,"...)
	}
	for _, cell := range []string{value, keyBase64, valueBase64} {
		buffer = appendCell(append(buffer, ','), cell, false)
	}
	return buffer
}
