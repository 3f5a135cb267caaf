package rowfile

import "regexp"

// maxStaleTotalRatio is the factor by which a stale total may differ from the sum. Any other amount is taken for data.
const maxStaleTotalRatio = 2

var (
	// textKeyPattern matches a key whose first word has only letters, as in "Summe:", "Sous-total" and "Итого 2027".
	textKeyPattern = regexp.MustCompile(`^[(*]*\pL([\pL\pM/-]|\.-)*[:：.)*]*($|[\s\p{Zs}(（])`)
	// codePattern matches a random code that has no digit by chance, such as a booking reference.
	codePattern = regexp.MustCompile(`^([A-Z]+|[a-f]+)$`)
	// neighborCodePattern matches any such code that has a letter.
	neighborCodePattern = regexp.MustCompile(`^[0-9]*([A-Z][A-Z0-9]*|[a-f][a-f0-9]*)$`)
)

func isCodeLike(key, neighborKey string) bool {
	return len(key) == len(neighborKey) && codePattern.MatchString(key) && neighborCodePattern.MatchString(neighborKey)
}

// staleTotalDetector finds totals whose amount is not the exact sum, in any language, by the form of their keys: they are
// text in a file of identifiers. It reports them only if one is near the sum, or if they are subtotals: each exceeds
// every other row, and together they are near the sum.
type staleTotalDetector struct {
	textRows rowRange
	// nonzeroCount is the number of textRows with an amount other than 0.
	nonzeroCount int
	// maxIdentifierMagnitude is the highest absolute amount outside of textRows.
	maxIdentifierMagnitude int64
	// lowest and highest have the extreme amounts of textRows other than 0, or are the zero value.
	lowest, highest amountRow
}

// addGroup must receive each complete sequence of rows with one key prefix, and the key after it or "".
func (d *staleTotalDetector) addGroup(group *rowRange, nextKey string) {
	row := &group.first
	if group.rowCount != 1 || !row.mayBeLabel || !textKeyPattern.MatchString(row.key) || isCodeLike(row.key, group.preceding.key) || isCodeLike(row.key, nextKey) {
		d.maxIdentifierMagnitude = max(d.maxIdentifierMagnitude, group.maxMagnitude)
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
	smallest, largest := &d.lowest, &d.highest
	if sum < 0 {
		smallest, largest = largest, smallest
	}
	isNearSum := func(amount int64) bool {
		ratio := float64(amount) / float64(sum)
		return ratio*maxStaleTotalRatio > 1 && ratio <= maxStaleTotalRatio
	}
	areSubtotals := isNearSum(d.textRows.sum) && max(smallest.amount, -smallest.amount) > d.maxIdentifierMagnitude
	if !isNearSum(largest.amount) && !areSubtotals {
		return nil
	}
	return &LineError{Line: largest.line, Err: &TotalError{Key: largest.key, Amount: largest.amount, ActualSum: sum}}
}
