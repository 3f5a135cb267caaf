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

// TotalError reports a row that may be a spreadsheet's total.
type TotalError struct {
	Key    string
	Amount int64
	// IsSum is true if the evidence is Amount, and false if it is Key.
	IsSum bool
}

// Error names the row and the evidence.
func (e *TotalError) Error() string {
	if e.IsSum {
		return fmt.Sprintf("key %q has %d, the sum of all rows above or below it, so it may be a total and not data", e.Key, e.Amount)
	}
	return fmt.Sprintf("key %q has %d and the name of a total, so it may not be data", e.Key, e.Amount)
}

// totalWords omits the words that are also names, such as "Suma".
const totalWords = `(sub-?|sous-)?totals?|sum|(sub)?totale|(sub|eind)?totaal|(gesamt|zwischen)?summe|gesamt(ergebnis)?|razem|celkem|toplam|yhteensä|` +
	`totalt|összesen|ukupno|jumlah|σύνολο|المجموع|итого?|всего|разом|всього|[合小総總]計|[合小总]计|합계|소계`

// totalLabelPattern matches the words with which spreadsheets name a total, as in "Total:" and "North Total".
var totalLabelPattern = regexp.MustCompile(`(?i)(^|[\s\p{Zs}])(` + totalWords + `)(:?([\s\p{Zs}]|$)|\()`)

// A sum of fewer rows other than 0, or with a lower absolute value, often equals the next row by chance.
const minSummandCount, minSumMagnitude = 3, 1000

// TotalDetector finds totals by their labels, and by their amounts. Among subtotals, the first is the sum of all rows above it.
// The zero value is ready for the first record of a file.
type TotalDetector struct {
	sum          int64
	summandCount int
	firstAmount  int64
	// firstRowErr is nil unless the first row with an amount may have a label.
	firstRowErr error
}

func isSum(amount, sum int64, summandCount int) bool {
	return amount == sum && summandCount >= minSummandCount && max(amount, -amount) >= minSumMagnitude
}

// CheckRecord must receive every record in the order of the file. Its error wraps a *TotalError.
func (d *TotalDetector) CheckRecord(record *Record) error {
	amount, hasAmount := getAmount(&record.Operation)
	if !hasAmount {
		return nil
	}
	// A template gives a label the form of the other keys.
	key := cmp.Or(record.keyCells, record.Operation.Key)
	newError := func(isSum bool) error {
		return &LineError{Line: record.Line, Err: &TotalError{Key: strings.Clone(key), Amount: amount, IsSum: isSum}}
	}
	sumAbove, countAbove := d.sum, d.summandCount
	if amount != 0 {
		d.sum, d.summandCount = d.sum+amount, d.summandCount+1
	}
	switch {
	case !record.MayBeLabel:
	case totalLabelPattern.MatchString(key):
		return newError(false)
	case isSum(amount, sumAbove, countAbove):
		return newError(true)
	case countAbove == 0 && amount != 0:
		d.firstAmount, d.firstRowErr = amount, newError(true)
	}
	return nil
}

// CheckEnd is called after the last record.
func (d *TotalDetector) CheckEnd() error {
	if isSum(d.firstAmount, d.sum-d.firstAmount, d.summandCount-1) {
		return d.firstRowErr
	}
	return nil
}

// getAmount returns the value of a counter, or of a bytes row that is an integer.
func getAmount(operation *kv.Operation) (amount int64, hasAmount bool) {
	if operation.Kind == kv.OperationPutCounter {
		return operation.Number, true
	}
	amount, err := strconv.ParseInt(strings.TrimSpace(string(operation.Value)), 10, 64)
	return amount, err == nil
}
