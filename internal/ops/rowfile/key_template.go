package rowfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// placeholderPattern has a dollar sign because plain braces mark the hash tag of a key.
var placeholderPattern = regexp.MustCompile(`\$\{([^{}]*)\}`)

// keyTemplate builds a key from the cells of several columns.
type keyTemplate struct {
	// literals has the text before each of columnNames, and that after the last.
	literals, columnNames []string
}

// parseKeyTemplate returns nil for an empty text.
func parseKeyTemplate(text string) (*keyTemplate, error) {
	if text == "" {
		return nil, nil
	}
	template := &keyTemplate{literals: placeholderPattern.Split(text, -1)}
	for _, match := range placeholderPattern.FindAllStringSubmatch(text, -1) {
		template.columnNames = append(template.columnNames, normalizeName(match[1]))
	}
	isUnclosed := slices.ContainsFunc(template.literals, func(literal string) bool { return strings.Contains(literal, "${") })
	if isUnclosed || len(template.columnNames) == 0 || slices.Contains(template.columnNames, "") {
		return nil, fmt.Errorf("the key template is %q, expected text with one or more ${COLUMN}; in a shell, put it in single quotes", text)
	}
	return template, nil
}

// findColumns returns the index in names of each placeholder's column, or nil if one is absent.
func (t *keyTemplate) findColumns(names []string) (indexes []int) {
	for _, columnName := range t.columnNames {
		index := slices.IndexFunc(names, func(name string) bool { return normalizeName(name) == columnName })
		if index < 0 {
			return nil
		}
		indexes = append(indexes, index)
	}
	return indexes
}

// buildKey has one of parts for each placeholder.
func (t *keyTemplate) buildKey(parts []string) string {
	var key strings.Builder
	for index, part := range parts {
		key.WriteString(t.literals[index])
		key.WriteString(part)
	}
	key.WriteString(t.literals[len(parts)])
	return key.String()
}
