package rowfile

import (
	"cmp"
	"slices"
	"strings"
)

// isRepeatedHeader reports whether cells name the columns of h in their order, as after the concatenation of two files.
// A row with a marked key is taken for a header only if it has the header's exact text.
func (h *csvHeader) isRepeatedHeader(cells []string, reader *cellReader) bool {
	for index := range max(len(cells), len(h.names)) {
		if h.resolveName(getCell(cells, index)) != h.resolveName(getCell(h.names, index)) {
			return false
		}
	}
	return !h.hasMarkedKey(cells, reader) || slices.EqualFunc(cells, h.names, func(cell, name string) bool { return strings.TrimSpace(cell) == strings.TrimSpace(name) })
}

// isOtherHeader reports whether cells name the key's columns and a counter or value column, in any order.
func (h *csvHeader) isOtherHeader(cells []string, reader *cellReader) bool {
	hasColumn := func(target string) bool {
		return slices.ContainsFunc(cells, func(cell string) bool { return h.resolveName(cell) == target })
	}
	for _, index := range h.keyIndexes {
		if !hasColumn(h.resolveName(h.names[index])) {
			return false
		}
	}
	return (hasColumn(fieldNames[fieldCounter]) || hasColumn(fieldNames[fieldValue]) || hasColumn(fieldNames[fieldValueBase64])) && !h.hasMarkedKey(cells, reader)
}

// hasMarkedKey reports whether the key's cell is in quotes while the header has none, and so is data. A line in which
// all cells are in quotes may be the header of a program that quotes all text.
func (h *csvHeader) hasMarkedKey(cells []string, reader *cellReader) bool {
	if h.isQuoted || h.keyIndexes[0] >= len(cells) || !reader.isQuoted(h.keyIndexes[0]) {
		return false
	}
	for index := range cells {
		if !reader.isQuoted(index) {
			return true
		}
	}
	return false
}

func (h *csvHeader) resolveName(name string) string {
	name = normalizeName(name)
	return cmp.Or(h.renames[name], name)
}

func getCell(cells []string, index int) string {
	if index < len(cells) {
		return cells[index]
	}
	return ""
}
