package rowfile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxDecimals is the most for which the amount 1 fits in 64 bits.
const maxDecimals = 18

// NumberFormat describes the counter, min and max cells of a CSV file. The zero value accepts only
// integers, also with a fraction of zeros: 1.000 and 12.50 mean different amounts in different locales and units.
type NumberFormat struct {
	// Each separator is one character, or empty. A space also stands for the no-break spaces.
	DecimalSeparator, ThousandsSeparator string
	// Decimals is the power of ten by which each number is multiplied, as 2 for euros that are stored as cents.
	Decimals int
}

// numberParser converts numbers to integers, and never rounds.
type numberParser struct {
	NumberFormat
	// pattern has the groups integer part and fraction. It is nil for the zero NumberFormat.
	pattern *regexp.Regexp
}

func newNumberParser(format NumberFormat) (numberParser, error) {
	for name, separator := range map[string]string{"decimal": format.DecimalSeparator, "thousands": format.ThousandsSeparator} {
		if utf8.RuneCountInString(separator) > 1 || !utf8.ValidString(separator) || strings.ContainsAny(separator, "+-0123456789") {
			return numberParser{}, fmt.Errorf("the %s separator is %q, expected one character other than a digit or a sign", name, separator)
		}
	}
	switch {
	case format == NumberFormat{}:
		return numberParser{}, nil
	case format.DecimalSeparator != "" && format.DecimalSeparator == format.ThousandsSeparator:
		return numberParser{}, fmt.Errorf("the decimal and the thousands separator are both %q", format.DecimalSeparator)
	case format.Decimals < 0 || format.Decimals > maxDecimals:
		return numberParser{}, fmt.Errorf("the number of decimals is %d, expected 0 to %d", format.Decimals, maxDecimals)
	}
	integer, fraction := `\d+`, `()`
	if separator := regexp.QuoteMeta(format.ThousandsSeparator); separator != "" {
		separator = strings.ReplaceAll(separator, " ", `[ \x{a0}\x{202f}]`)
		// Groups of two are Indian, as in 12,34,567.
		integer = fmt.Sprintf(`\d+|[1-9]\d{0,2}(?:%[1]s\d{3})+|[1-9]\d?(?:%[1]s\d{2})+%[1]s\d{3}`, separator)
	}
	if format.DecimalSeparator != "" {
		fraction = `(?:` + regexp.QuoteMeta(format.DecimalSeparator) + `(\d+))?`
	}
	return numberParser{format, regexp.MustCompile(`^([+-]?(?:` + integer + `))` + fraction + `$`)}, nil
}

// zeroFractionPattern matches an integer that was written as a float. Three zeros may be a group of
// thousands, and a float may have rounded more than 15 digits.
var zeroFractionPattern = regexp.MustCompile(`^([+-]?\d{1,15})[.,](?:00?|0{4,})$`)

// parseNumber's error completes a sentence that starts with text.
func (p *numberParser) parseNumber(text string) (int64, error) {
	if p.pattern != nil {
		match := p.pattern.FindStringSubmatch(text)
		if match == nil {
			return 0, fmt.Errorf("is not a number with the decimal separator %q and the thousands separator %q", p.DecimalSeparator, p.ThousandsSeparator)
		}
		fraction := strings.TrimRight(match[2], "0")
		if len(fraction) > p.Decimals {
			return 0, fmt.Errorf("has %d decimals, and --decimals is %d: counters are integers, and nothing is rounded", len(fraction), p.Decimals)
		}
		text = strings.Map(keepSignOrDigit, match[1]) + fraction + strings.Repeat("0", p.Decimals-len(fraction))
	} else if strings.ContainsAny(text, ".,") {
		text = zeroFractionPattern.ReplaceAllString(text, "$1")
	}
	number, err := strconv.ParseInt(text, 10, 64)
	switch {
	case errors.Is(err, strconv.ErrRange):
		return 0, errors.New("does not fit in 64 bits")
	case err != nil:
		return 0, errors.New("is not a plain integer: write digits only or, for CSV, pass --thousands-separator, --decimal-separator and --decimals")
	}
	return number, nil
}

func keepSignOrDigit(character rune) rune {
	if character == '-' || character <= unicode.MaxASCII && unicode.IsDigit(character) {
		return character
	}
	return -1
}
