package rowfile

import "regexp"

// maxStaleTotalRatio is the multiple of the sum above which an amount is taken for data, such as the balance of a treasury account.
const maxStaleTotalRatio = 2

var (
	// textKeyPattern matches a key whose first word has only letters, as in "Summe:", "Sous-total" and "Итого 2027".
	textKeyPattern = regexp.MustCompile(`^\pL[\pL\pM/-]*[:：.]?($|[\s\p{Zs}(（])`)
	// codePattern matches a random code that has no digit by chance, such as a booking reference.
	codePattern = regexp.MustCompile(`^([A-Z]+|[a-f]+)$`)
)

// staleTotalDetector finds totals whose amount is not the exact sum, in any language, by the form of their keys: they are
// text in a file of identifiers. It reports them only if each text key has 0 or the magnitude of a total.
type staleTotalDetector struct {
	textRows rowRange
	// nonzeroCount is the number of textRows with an amount other than 0.
	nonzeroCount int
	// lowest and highest have the extreme amounts of textRows other than 0, or are the zero value.
	lowest, highest amountRow
}

// addGroup must receive each complete sequence of rows with one key prefix.
func (d *staleTotalDetector) addGroup(group *rowRange) {
	row := &group.first
	if group.rowCount != 1 || !row.mayBeLabel || !textKeyPattern.MatchString(row.key) || codePattern.MatchString(row.key) {
		return
	}
	if d.textRows.appendRow(row); row.amount == 0 {
		return
	}
	d.nonzeroCount++
	if d.lowest.amount == 0 || row.amount < d.lowest.amount {
		d.lowest = *row
	}
	if d.highest.amount == 0 || row.amount > d.highest.amount {
		d.highest = *row
	}
}

// checkFile takes the range of all amount rows, which includes textRows.
func (d *staleTotalDetector) checkFile(file *rowRange) error {
	identifierCount, sum := file.rowCount-d.textRows.rowCount, file.sum-d.textRows.sum
	if sum == 0 || identifierCount < 2*d.nonzeroCount {
		return nil
	}
	for _, amount := range []int64{d.lowest.amount, d.highest.amount} {
		ratio := float64(amount) / float64(sum)
		if isAboveMean := ratio > 1/float64(identifierCount); !isAboveMean || ratio > maxStaleTotalRatio {
			return nil
		}
	}
	return &LineError{Line: d.highest.line, Err: &TotalError{Key: d.highest.key, Amount: d.highest.amount, ActualSum: sum}}
}
