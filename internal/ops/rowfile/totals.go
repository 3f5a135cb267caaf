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
	// FirstLine and LastLine are 0 unless Amount is the exact sum of those lines.
	FirstLine, LastLine int
	// ActualSum, unless it is 0, is the sum of the rows whose keys have another form than Key.
	ActualSum int64
}

// Error names the row and the lines whose sum it has.
func (e *TotalError) Error() string {
	if e.ActualSum != 0 {
		return fmt.Sprintf("key %q has %d and another form than the other keys, whose sum is %d, so it may be a stale total and not data", e.Key, e.Amount, e.ActualSum)
	}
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

// totalWords omits the words that are also names, such as "Suma".
const totalWords = `(sub-?|sous-)?totals?|sum|(sub)?totale|(sub|eind)?totaal|(gesamt|zwischen)?summe|gesamt(ergebnis)?|razem|celkem|toplam|yhteensä|` +
	`итого?|всего|[合小総總]計|[合小总]计|합계|소계`

// totalLabelPattern matches the words with which spreadsheets name a total, as in "Total:" and "North Total".
var totalLabelPattern = regexp.MustCompile(`(?i)(^|[\s\p{Zs}])(` + totalWords + `)(:?([\s\p{Zs}]|$)|\()`)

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
	// maxMagnitude is the highest absolute amount.
	maxMagnitude int64
}

func (r *rowRange) appendRow(row *amountRow) {
	if r.rowCount == 0 {
		r.first = *row
	}
	r.last, r.rowCount, r.sum = *row, r.rowCount+1, r.sum+row.amount
	r.maxMagnitude = max(r.maxMagnitude, row.amount, -row.amount)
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

// TotalDetector finds totals and subtotals by their labels, and in any language by their values or the form of their keys. An exact total is directly
// above or below the rows that it sums, which are the rest of the file, a block between empty lines,
// or a sequence of keys with one prefix. The zero value is ready for the first record of a file.
type TotalDetector struct {
	file, block, group rowRange
	// afterFirst is the file without its first row.
	afterFirst rowRange
	lastLine   int
	stale      staleTotalDetector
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
		d.stale.addGroup(&d.group, row.key)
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

// CheckEnd is called once after the last record, to find a stale total or one above its rows.
func (d *TotalDetector) CheckEnd() error {
	d.stale.addGroup(&d.group, "")
	return cmp.Or(d.afterFirst.checkRow(&d.file.first, &d.afterFirst.first, 2), d.checkRowAboveGroup(), d.stale.checkFile(&d.file))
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
