package rowfile

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file has what a spreadsheet does to the cells of a CSV file that it opens. Quotes change none of it.

const (
	// maxSpreadsheetInteger has the 15 digits that a spreadsheet keeps.
	maxSpreadsheetInteger = 999_999_999_999_999
	// maxFormulaTextBytes is within Excel's limit for a string in a formula.
	maxFormulaTextBytes = 255
	// base64Prefix starts a base64 cell that could be read as a number or a formula.
	base64Prefix = "base64:"
	// monthPrefixes start the English names of the months.
	monthPrefixes = "jan feb mar apr may jun jul aug sep oct nov dec"
)

// mayRunAsFormula reports whether a spreadsheet could evaluate text, or a part of it if its locale
// has the other delimiter.
func mayRunAsFormula(text string, delimiter byte) bool {
	otherDelimiter := ";"
	if delimiter == ';' {
		otherDelimiter = ","
	}
	for part := range strings.SplitSeq(text, otherDelimiter) {
		if part = strings.TrimLeft(part, ` "`); part != "" && strings.IndexByte("=+-@", part[0]) >= 0 {
			return true
		}
	}
	return false
}

// mayBeConverted reports whether a spreadsheet could read text as a number, date, time, boolean or error value.
func mayBeConverted(text string) bool {
	const monthPrefixBytes = 3
	first, _ := utf8.DecodeRuneInString(text)
	switch {
	case text == "" || first == '{' || first == '[' || strings.Contains(text, `"`):
		return false
	case !unicode.IsLetter(first):
		return true
	case strings.EqualFold(strings.TrimSpace(text), "true") || strings.EqualFold(strings.TrimSpace(text), "false"):
		return true
	}
	for month := range strings.SplitSeq(monthPrefixes, " ") {
		if len(text) > monthPrefixBytes && strings.EqualFold(text[:monthPrefixBytes], month) {
			return strings.ContainsAny(text, "0123456789")
		}
	}
	return false
}

// protectText returns a cell that a spreadsheet shows as text, if there is one.
func protectText(text string) (cell string, isText bool) {
	switch {
	case !mayBeConverted(text):
		return text, true
	case len(text) <= maxFormulaTextBytes:
		return formatTextFormula(text), true
	}
	// Nothing this long is a date, and a number has no letter but its exponent's.
	return text, strings.ContainsFunc(text, func(character rune) bool { return unicode.IsLetter(character) && unicode.ToLower(character) != 'e' })
}

// formatTextFormula returns the formula whose value is text, which has no quote.
func formatTextFormula(text string) string { return `="` + text + `"` }

// parseTextFormula undoes formatTextFormula, and returns any other cell unchanged.
func parseTextFormula(cell string) (text string, isFormula bool) {
	if rest, hasPrefix := strings.CutPrefix(cell, `="`); hasPrefix && rest != "" && strings.IndexByte(rest, '"') == len(rest)-1 {
		return rest[:len(rest)-1], true
	}
	return cell, false
}
