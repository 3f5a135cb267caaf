// Package rowfile reads and writes rows as CSV and JSON Lines. Both formats have the fields key,
// counter, min, max and value. Text that a format cannot carry safely goes in key_base64 or
// value_base64. Every row that is written reads back unchanged, apart from its version.
package rowfile

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/puckett-rail/puckett/kv"
)

// Format is a file format.
type Format string

// The formats.
const (
	FormatCSV       Format = "csv"
	FormatJSONLines Format = "jsonl"
)

// SelectFormat returns the format called name or, if name is empty, that of path's extension.
func SelectFormat(name, path string) (Format, error) {
	switch cmp.Or(name, strings.TrimPrefix(strings.ToLower(filepath.Ext(path)), ".")) {
	case "csv", "tsv", "txt":
		return FormatCSV, nil
	case "jsonl", "ndjson":
		return FormatJSONLines, nil
	}
	if name != "" {
		return "", fmt.Errorf("format is %q, expected csv or jsonl", name)
	}
	return "", fmt.Errorf("cannot determine the format of %q from its extension: pass --format csv or --format jsonl, and save a workbook as CSV first", path)
}

// field is the index of a field in a record.
type field int

const (
	fieldKey field = iota
	fieldCounter
	fieldMin
	fieldMax
	fieldValue
	fieldKeyBase64
	fieldValueBase64
	fieldCount
)

var fieldNames = [fieldCount]string{"key", "counter", "min", "max", "value", "key_base64", "value_base64"}

// Record is a parsed row of a file.
type Record struct {
	// Line is the number of the record's first line, from 1.
	Line int
	// Operation is the put or put_counter that stores the row.
	Operation kv.Operation
	// HasMin and HasMax are false for a bound of Operation that is the default, not the file's.
	HasMin, HasMax bool
	// MayBeLabel is true if the key could be text that a spreadsheet user put beside a total.
	MayBeLabel bool
	// keyCells has the cells from which a template built the key.
	keyCells string
}

// recordText is the text of one row. A missing field is empty.
type recordText struct {
	fields     [fieldCount]string
	mayBeLabel bool
	keyCells   string
	// allowsEmptyValue is true if a record without a counter or a value is an empty bytes row.
	allowsEmptyValue bool
}

// getOperation returns the put or put_counter that stores the record. keepsMin is Options.KeepsMin.
func (r *recordText) getOperation(numbers *numberParser, keepsMin bool) (kv.Operation, error) {
	key, err := r.getText(fieldKey, fieldKeyBase64)
	if err != nil {
		return kv.Operation{}, err
	}
	if err := kv.ValidateKey(key); err != nil {
		return kv.Operation{}, err
	}
	value, err := r.getText(fieldValue, fieldValueBase64)
	switch {
	case err != nil:
		return kv.Operation{}, err
	case r.fields[fieldCounter] != "" && value != "":
		return kv.Operation{}, fmt.Errorf("key %q has both a counter and a value", key)
	case r.fields[fieldCounter] != "":
		return r.getCounterOperation(key, numbers, keepsMin)
	case r.fields[fieldMin] != "" || r.fields[fieldMax] != "":
		return kv.Operation{}, fmt.Errorf("key %q has min or max but no counter", key)
	case value == "" && !r.allowsEmptyValue:
		return kv.Operation{}, fmt.Errorf("key %q has neither a counter nor a value", key)
	case len(value) > kv.MaxValueBytes:
		return kv.Operation{}, fmt.Errorf("value of key %q has %d bytes, the limit is %d", key, len(value), kv.MaxValueBytes)
	}
	return kv.Put(key, []byte(value)), nil
}

func (r *recordText) getText(plain, encoded field) (string, error) {
	if r.fields[encoded] == "" {
		return r.fields[plain], nil
	}
	if r.fields[plain] != "" {
		return "", fmt.Errorf("both %s and %s are set", fieldNames[plain], fieldNames[encoded])
	}
	data, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(r.fields[encoded], base64Prefix))
	if err != nil {
		return "", fmt.Errorf("%s: %w", fieldNames[encoded], err)
	}
	return string(data), nil
}

func (r *recordText) getCounterOperation(key string, numbers *numberParser, keepsMin bool) (kv.Operation, error) {
	counter, counterErr := r.getInteger(fieldCounter, 0, numbers)
	minimum, minimumErr := r.getInteger(fieldMin, 0, numbers)
	maximum, maximumErr := r.getInteger(fieldMax, math.MaxInt64, numbers)
	if err := cmp.Or(counterErr, minimumErr, maximumErr); err != nil {
		return kv.Operation{}, err
	}
	if isMinKnown := !keepsMin || r.fields[fieldMin] != ""; isMinKnown && counter < minimum || counter > maximum {
		return kv.Operation{}, fmt.Errorf("counter %d of key %q is outside min %d and max %d", counter, key, minimum, maximum)
	}
	return kv.PutCounter(key, counter, minimum, maximum), nil
}

func (r *recordText) getInteger(index field, defaultValue int64, numbers *numberParser) (int64, error) {
	if r.fields[index] == "" {
		return defaultValue, nil
	}
	number, err := numbers.parseNumber(r.fields[index])
	if err != nil {
		return 0, fmt.Errorf("%s %.40q %w", fieldNames[index], r.fields[index], err)
	}
	return number, nil
}
