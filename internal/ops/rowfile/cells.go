package rowfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"strings"
)

var errBareCarriageReturn = errors.New("a carriage return is outside quotes: save the file with LF or CRLF line endings, or put the cell in quotes")

// cellReader is a csv.Reader that returns quoted cells byte for byte, and knows which are quoted.
type cellReader struct {
	*csv.Reader
	// lines has each line of the input with its terminator. It is nil if the input has no quote.
	lines [][]byte
}

func newCellReader(data []byte, delimiter rune) *cellReader {
	r := &cellReader{Reader: csv.NewReader(bytes.NewReader(data))}
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = delimiter, -1, true
	if bytes.IndexByte(data, '"') >= 0 {
		r.lines = bytes.SplitAfter(data, []byte{'\n'})
	}
	return r
}

// readCells returns the cells of the next record. They are valid until the next call.
func (r *cellReader) readCells() ([]string, error) {
	cells, err := r.Read()
	if err != nil {
		return cells, err
	}
	for index, cell := range cells {
		switch line, _ := r.FieldPos(index); {
		case strings.Contains(cell, "\n"):
			cells[index] = restoreLineBreaks(cell, r.lines[line-1:])
		case strings.Contains(cell, "\r") && !r.isQuoted(index):
			return nil, &csv.ParseError{StartLine: line, Line: line, Err: errBareCarriageReturn}
		}
	}
	return cells, nil
}

// restoreLineBreaks undoes csv.Reader's conversion of CRLF to LF in a cell that starts in lines[0].
func restoreLineBreaks(cell string, lines [][]byte) string {
	parts := strings.Split(cell, "\n")
	for index := range parts[1:] {
		if bytes.HasSuffix(lines[index], []byte("\r\n")) {
			parts[index] += "\r"
		}
	}
	return strings.Join(parts, "\n")
}

// isQuoted reports whether the cell at index of the last record was in quotes.
func (r *cellReader) isQuoted(index int) bool {
	if r.lines == nil {
		return false
	}
	line, column := r.FieldPos(index)
	text := r.lines[line-1]
	return column <= len(text) && text[column-1] == '"'
}
