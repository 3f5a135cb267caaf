package rowfile

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/puckett-rail/puckett/kv"
)

// keySeparators end the prefix that related keys share.
const keySeparators = "/:_-.#"

// isPathKey reports whether key has the form namespace/rest, with a namespace of lower-case ASCII
// letters, digits and underscores, and without white space. A spreadsheet's label does not.
func isPathKey(key string) bool {
	namespace, rest, _ := strings.Cut(key, "/")
	for _, character := range []byte(namespace) {
		if (character < 'a' || character > 'z') && (character < '0' || character > '9') && character != '_' {
			return false
		}
	}
	return namespace != "" && rest != "" && !strings.ContainsFunc(rest, unicode.IsSpace)
}

// getKeyPrefix returns key up to and including its first separator, or else up to its first digit
// with a 0 in that digit's position. It returns "" for a key with neither.
func getKeyPrefix(key string) string {
	if index := strings.IndexAny(key, keySeparators+"0123456789"); index >= 0 {
		if strings.IndexByte(keySeparators, key[index]) >= 0 {
			return key[:index+1]
		}
		return key[:index] + "0"
	}
	return ""
}

// TotalError reports a row that may be a spreadsheet's total.
type TotalError struct {
	Key    string
	Amount int64
	// FirstLine and LastLine are 0 if only the key suggests a total.
	FirstLine, LastLine int
}

// Error names the row and the lines whose sum it has.
func (e *TotalError) Error() string {
	if e.FirstLine == 0 {
		return fmt.Sprintf("key %q has %d and the name of a total, so it may not be data", e.Key, e.Amount)
	}
	return fmt.Sprintf("key %q has %d, the sum of lines %d to %d, so it may be a total and not data", e.Key, e.Amount, e.FirstLine, e.LastLine)
}

// amountRow is a counter, or a bytes row whose value is an integer.
type amountRow struct {
	line        int
	key, prefix string
	amount      int64
	mayBeLabel  bool
}

// totalLabelPattern matches the words with which spreadsheets name a total, as in "Total:" and "North Total".
var totalLabelPattern = regexp.MustCompile(`(?i)(^|[\s\p{Zs}])((sub-?)?totals?|sum)(:?([\s\p{Zs}]|$)|\()`)

// checkLabel finds the totals whose amount is stale, rounded or that of a filtered sheet.
func (r *amountRow) checkLabel() error {
	if !r.mayBeLabel || !totalLabelPattern.MatchString(r.key) {
		return nil
	}
	return &LineError{Line: r.line, Err: &TotalError{Key: r.key, Amount: r.amount}}
}

// rowRange is a sequence of consecutive amount rows.
type rowRange struct {
	// preceding is the row above the range, or the zero value.
	preceding   amountRow
	first, last amountRow
	rowCount    int
	sum         int64
}

func (r *rowRange) appendRow(row *amountRow) {
	if r.rowCount == 0 {
		r.first = *row
	}
	r.last, r.rowCount, r.sum = *row, r.rowCount+1, r.sum+row.amount
}

// checkRow fails if row has the sum of the range, unless its key is related to that of neighbor,
// the adjacent row of the range. A sum of 0 is no evidence.
func (r *rowRange) checkRow(row, neighbor *amountRow, minRowCount int) error {
	isRelated := row.prefix != "" && row.prefix == neighbor.prefix
	if !row.mayBeLabel || isRelated || r.rowCount < minRowCount || r.sum == 0 || row.amount != r.sum {
		return nil
	}
	return &LineError{Line: row.line, Err: &TotalError{Key: row.key, Amount: row.amount, FirstLine: r.first.line, LastLine: r.last.line}}
}

// TotalDetector finds totals and subtotals by their English labels, and in any language by their values. A total is directly
// above or below the rows that it sums, which are the rest of the file, a block between empty lines,
// or a sequence of keys with one prefix. The zero value is ready for the first record of a file.
type TotalDetector struct {
	file, block, group rowRange
	// afterFirst is the file without its first row.
	afterFirst rowRange
	lastLine   int
}

// CheckRecord must receive every record in the order of the file. Its error wraps a *TotalError.
func (d *TotalDetector) CheckRecord(record *Record) error {
	startsBlock := record.Line > d.lastLine+1
	d.lastLine = record.Line
	row, hasAmount := getAmountRow(record)
	if !hasAmount {
		return nil
	}
	// One row is enough if its key is clearly of another kind.
	minRowCount := 2
	if isPathKey(d.file.last.key) {
		minRowCount = 1
	}
	err := cmp.Or(d.file.checkRow(&row, &d.file.last, minRowCount), d.block.checkRow(&row, &d.block.last, 2), d.group.checkRow(&row, &d.group.last, 2))
	if startsBlock {
		d.block = rowRange{}
	}
	if row.prefix == "" || row.prefix != d.group.last.prefix {
		err = cmp.Or(d.checkRowAboveGroup(), err)
		d.group = rowRange{preceding: d.file.last}
	}
	if d.file.rowCount > 0 {
		d.afterFirst.appendRow(&row)
	}
	for _, r := range []*rowRange{&d.file, &d.block, &d.group} {
		r.appendRow(&row)
	}
	return cmp.Or(err, row.checkLabel())
}

// CheckEnd is called after the last record, to find a total above its rows.
func (d *TotalDetector) CheckEnd() error {
	return cmp.Or(d.afterFirst.checkRow(&d.file.first, &d.afterFirst.first, 2), d.checkRowAboveGroup())
}

func (d *TotalDetector) checkRowAboveGroup() error {
	return d.group.checkRow(&d.group.preceding, &d.group.first, 2)
}

func getAmountRow(record *Record) (row amountRow, hasAmount bool) {
	operation := &record.Operation
	// A template gives a label the form of the other keys.
	key := cmp.Or(record.keyCells, operation.Key)
	row = amountRow{line: record.Line, key: key, prefix: getKeyPrefix(key), amount: operation.Number, mayBeLabel: record.MayBeLabel}
	if operation.Kind == kv.OperationPutCounter {
		return row, true
	}
	var err error
	row.amount, err = strconv.ParseInt(strings.TrimSpace(string(operation.Value)), 10, 64)
	return row, err == nil
}
