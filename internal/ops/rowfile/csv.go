package rowfile

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// IgnoredColumn is the target in Options.Columns of a column that is not imported.
const IgnoredColumn = "ignore"

const (
	// columnIgnored is skipped, and columnUnnamed must be empty unless Options.Columns ignores its number.
	columnIgnored field = -1
	columnUnnamed field = -2
	delimiters          = ",;\t|"
)

// remarkColumnPattern matches the names that are skipped by default. Any other unknown name may be a misspelled field.
var remarkColumnPattern = regexp.MustCompile(`^(remark|note|comment)s?$`)

// csvHeader is the layout of a CSV file.
type csvHeader struct {
	delimiter rune
	// isPadded is true if spaces follow the delimiters of the header, and so those of every line.
	isPadded bool
	// isQuoted is true if the key column's name is in quotes, as from a program that quotes all text.
	isQuoted bool
	names    []string
	columns  []field
	line     int
	// keyIndexes has the key column, or the column of each placeholder of template.
	keyIndexes []int
	template   *keyTemplate
	// renames is Options.Columns with normalized names.
	renames map[string]string
}

func normalizeName(name string) string {
	return strings.ToLower(strings.TrimSpace(strings.TrimPrefix(name, byteOrderMark)))
}

// parseCSVHeader returns nil if line lacks the key column or a column of template, as does a title above the header.
func parseCSVHeader(line []byte, lineNumber int, renames map[string]string, template *keyTemplate) (*csvHeader, error) {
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
		header := &csvHeader{delimiter: delimiter, names: names, line: lineNumber, template: template, renames: renames}
		if template != nil {
			header.keyIndexes = template.findColumns(names)
		} else if keyIndex := slices.Index(targets, fieldNames[fieldKey]); keyIndex >= 0 {
			header.keyIndexes = []int{keyIndex}
		}
		if header.keyIndexes != nil {
			header.isPadded = delimiter != '\t' && len(names) > 1 && strings.HasPrefix(names[1], " ")
			header.isQuoted = reader.isQuoted(header.keyIndexes[0])
			return header, header.assignColumns(targets)
		}
	}
	return nil, nil
}

// assignColumns reports every column that it cannot assign.
func (h *csvHeader) assignColumns(targets []string) error {
	var lineErrors ErrorList
	for index, target := range targets {
		column := field(slices.Index(fieldNames[:], target))
		isKeyPart := h.template != nil && slices.Contains(h.keyIndexes, index)
		var err error
		switch {
		case target == "":
			column = columnUnnamed
		case target == IgnoredColumn, remarkColumnPattern.MatchString(target), isKeyPart && (column < 0 || column == fieldKey):
			column = columnIgnored
		case column < 0:
			err = fmt.Errorf("column %q is not one of %s: rename it with --column NAME=FIELD, or skip it with --column %q",
				h.names[index], strings.Join(fieldNames[:], ", "), strings.TrimSpace(h.names[index])+"="+IgnoredColumn)
		case slices.Contains(h.columns, column):
			err = fmt.Errorf("column %q appears twice", target)
		case h.template != nil && (column == fieldKey || column == fieldKeyBase64):
			err = fmt.Errorf("column %q and the key template both give the key: use the column in the template, or skip it with --column NAME=%s", h.names[index], IgnoredColumn)
		}
		lineErrors.AddLineError(h.line, err)
		h.columns = append(h.columns, column)
	}
	if lineErrors.GetError() == nil && !slices.Contains(h.columns, fieldCounter) && !h.hasValueColumn() {
		lineErrors.AddLineError(h.line, errors.New("the header has neither a counter nor a value column"))
	}
	return lineErrors.GetError()
}

func (h *csvHeader) hasValueColumn() bool {
	return slices.Contains(h.columns, fieldValue) || slices.Contains(h.columns, fieldValueBase64)
}

func (h *csvHeader) parseChunk(chunk Chunk, visit recordVisitor) error {
	reader := newCellReader(chunk.data, h.delimiter)
	reader.TrimLeadingSpace = h.isPadded
	r := recordText{allowsEmptyValue: h.hasValueColumn()}
	var lineErrors ErrorList
	for {
		cells, err := reader.readCells()
		if errors.Is(err, io.EOF) {
			return lineErrors.GetError()
		}
		if parseErr, isParseErr := errors.AsType[*csv.ParseError](err); isParseErr {
			lineErrors.AddLineError(chunk.firstLine+parseErr.StartLine-1, parseErr.Err)
			continue
		}
		line, _ := reader.FieldPos(0)
		line += chunk.firstLine - 1
		if isUnterminated := chunk.data[reader.InputOffset()-1] != '\n'; isUnterminated && h.mayBeTruncated(cells) {
			err = errors.New("the file has the columns of an export and ends inside a line, so it may be truncated: export it again, or add a line break if it is complete")
		} else if !slices.ContainsFunc(cells, hasText) || h.isRepeatedHeader(cells, reader) {
			continue
		} else if h.isOtherHeader(cells, reader) {
			err = fmt.Errorf("this is a header with other columns than that in line %d: import each file separately, or put only the key in quotes if it is a row", h.line)
		} else if err = h.fillRecord(&r, cells, reader); err == nil {
			err = visit(line, &r)
		}
		lineErrors.AddLineError(line, err)
	}
}

// mayBeTruncated reports whether cells could be the beginning of a longer line of an export.
func (h *csvHeader) mayBeTruncated(cells []string) bool {
	// The last cell, value_base64, is empty in a line that has a counter or a value.
	isComplete := len(cells) == int(fieldCount) && cells[fieldCounter]+cells[fieldValue] != ""
	return slices.Equal(h.names, fieldNames[:]) && !isComplete
}

func hasText(cell string) bool { return strings.TrimSpace(cell) != "" }

// fillRecord trims numbers and base64. A spreadsheet may omit empty cells at the end of a row.
func (h *csvHeader) fillRecord(r *recordText, cells []string, reader *cellReader) error {
	if len(cells) == 1 {
		return fmt.Errorf("%.40q is a single cell, expected %d separated by %q", cells[0], len(h.columns), h.delimiter)
	}
	clear(r.fields[:])
	r.mayBeLabel = false
	for index, cell := range cells {
		switch cell, _ = parseTextFormula(cell); {
		case index >= len(h.columns) || h.columns[index] == columnUnnamed:
			if hasText(cell) && h.renames[strconv.Itoa(index+1)] != IgnoredColumn {
				return fmt.Errorf("cell %d (%.40q) has no column name; quote a cell that contains %q, or skip the column with --column %[1]d=%[4]s",
					index+1, cell, h.delimiter, IgnoredColumn)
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
	return h.fillKey(r, cells, reader)
}

// readKeyCell trims a cell unless it is in quotes. Quotes that neither the syntax nor the writing
// program required mark it as data, which is how an export keeps a key from being taken for a label.
func (h *csvHeader) readKeyCell(cells []string, index int, reader *cellReader) (text string, mayBeLabel bool, _ error) {
	if index >= len(cells) {
		return "", false, nil
	}
	text, isFormula := parseTextFormula(cells[index])
	if isFormula {
		return text, false, nil
	}
	isQuoted := reader.isQuoted(index)
	if !isQuoted {
		text = strings.TrimSpace(text)
	}
	if isExponentNotation(text) {
		return "", false, fmt.Errorf("key %q is a number that a spreadsheet has rounded: format the column as text and enter the keys again, or use key_base64 if the key is right", text)
	}
	isMarked := isQuoted && !h.isQuoted && !needsQuotes(text, h.delimiter)
	return text, text != "" && !isMarked && !isPathKey(text), nil
}

func (h *csvHeader) fillKey(r *recordText, cells []string, reader *cellReader) (err error) {
	if h.template == nil {
		r.fields[fieldKey], r.mayBeLabel, err = h.readKeyCell(cells, h.keyIndexes[0], reader)
		return err
	}
	parts := make([]string, len(h.keyIndexes))
	for partIndex, index := range h.keyIndexes {
		part, mayBeLabel, err := h.readKeyCell(cells, index, reader)
		if err != nil {
			return err
		}
		if !hasText(part) {
			return fmt.Errorf("column %q is empty, and the key template needs it", h.names[index])
		}
		parts[partIndex], r.mayBeLabel = part, r.mayBeLabel || mayBeLabel
	}
	r.fields[fieldKey], r.keyCells = h.template.buildKey(parts), strings.Join(parts, " ")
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
