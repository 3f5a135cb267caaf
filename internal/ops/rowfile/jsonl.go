package rowfile

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/puckett-rail/puckett/kv"
)

type jsonRecord struct {
	Key         string      `json:"key"`
	Counter     json.Number `json:"counter"`
	Min         json.Number `json:"min"`
	Max         json.Number `json:"max"`
	Value       *string     `json:"value"`
	KeyBase64   string      `json:"key_base64"`
	ValueBase64 string      `json:"value_base64"`
	// Version is ignored. It lets the output of 'scan --json' be imported.
	Version string `json:"version"`
}

func parseJSONLines(chunk Chunk, renames map[string]string, visit recordVisitor) error {
	var lineErrors ErrorList
	line := chunk.firstLine - 1
	for text := range bytes.Lines(chunk.data) {
		line++
		if len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		r, err := parseJSONRecord(text, renames)
		if err == nil {
			err = visit(line, &r)
		}
		lineErrors.AddLineError(line, err)
	}
	return lineErrors.GetError()
}

// renameMembers returns text unchanged unless it is a JSON object, so that its decoding reports the error.
func renameMembers(text []byte, renames map[string]string) ([]byte, error) {
	var members map[string]json.RawMessage
	if isObject := len(renames) > 0 && json.Unmarshal(text, &members) == nil; !isObject {
		return text, nil
	}
	renamed := map[string]json.RawMessage{}
	for name, value := range members {
		target := cmp.Or(renames[normalizeName(name)], normalizeName(name))
		if renamed[target] != nil {
			return nil, fmt.Errorf("field %q appears twice", target)
		}
		if target != IgnoredColumn {
			renamed[target] = value
		}
	}
	return json.Marshal(renamed)
}

// checkDistinctMembers fails if two members of an object match the same field, of which encoding/json keeps the last.
// It leaves syntax errors to the decoding.
func checkDistinctMembers(text []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return nil
	}
	var names []string
	var value json.RawMessage
	for {
		token, _ := decoder.Token()
		name, isName := token.(string)
		if isMember := isName && decoder.Decode(&value) == nil; !isMember {
			return nil
		}
		if slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(name, other) }) {
			return fmt.Errorf("field %q appears twice", name)
		}
		names = append(names, name)
	}
}

func parseJSONRecord(text []byte, renames map[string]string) (recordText, error) {
	if err := checkDistinctMembers(text); err != nil {
		return recordText{}, err
	}
	text, err := renameMembers(text, renames)
	if err != nil {
		return recordText{}, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	var parsed jsonRecord
	if err := decoder.Decode(&parsed); err != nil {
		return recordText{}, fmt.Errorf("expected one JSON object per line, with key and either counter or a string value (--column NAME=ignore skips another field): %w", err)
	}
	if len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0 {
		return recordText{}, errors.New("text follows the JSON object; expected one object per line")
	}
	if hasUnpairedSurrogate(text) {
		return recordText{}, errors.New(`a \u escape is an unpaired surrogate, which has no UTF-8 form: give binary data in value_base64`)
	}
	r := recordText{allowsEmptyValue: parsed.Value != nil, fields: [fieldCount]string{
		fieldKey: parsed.Key, fieldCounter: string(parsed.Counter), fieldMin: string(parsed.Min), fieldMax: string(parsed.Max),
		fieldKeyBase64: parsed.KeyBase64, fieldValueBase64: parsed.ValueBase64,
	}}
	if parsed.Value != nil {
		r.fields[fieldValue] = *parsed.Value
	}
	return r, nil
}

// escapePattern matches one escape sequence of a JSON string, or a surrogate pair. Its group is an
// unpaired surrogate.
var escapePattern = regexp.MustCompile(`(?i)\\(?:ud[89ab]..\\ud[c-f]..|(ud[89a-f])|.)`)

// hasUnpairedSurrogate reports whether valid JSON has an escape that encoding/json replaces by U+FFFD.
func hasUnpairedSurrogate(text []byte) bool {
	return bytes.Contains(text, []byte(`\u`)) && slices.ContainsFunc(escapePattern.FindAllSubmatch(text, -1), func(match [][]byte) bool { return match[1] != nil })
}

// maxSafeInteger is the highest integer that a parser with 64-bit floats, as in JavaScript and jq,
// distinguishes from its neighbors.
const maxSafeInteger = 1<<53 - 1

// AppendJSONInteger appends number as a JSON number, or as a string if a parser could round it.
func AppendJSONInteger[T int64 | uint64](buffer []byte, number T) []byte {
	if number > maxSafeInteger || int64(number) < -maxSafeInteger {
		return fmt.Appendf(buffer, `"%d"`, number)
	}
	return strconv.AppendInt(buffer, int64(number), 10)
}

// AppendJSONFields appends the members of entry's JSON object, without the braces. An absent row
// has only a key.
func AppendJSONFields(buffer []byte, entry *kv.Entry) []byte {
	buffer = AppendJSONString(append(buffer, `"key":`...), entry.Key)
	row := &entry.Row
	switch {
	case row.Kind == kv.RowCounter:
		buffer = AppendJSONInteger(append(buffer, `,"counter":`...), row.Counter)
		buffer = AppendJSONInteger(append(buffer, `,"min":`...), row.Min)
		if row.Max != math.MaxInt64 {
			buffer = AppendJSONInteger(append(buffer, `,"max":`...), row.Max)
		}
	case row.Kind == kv.RowBytes && utf8.Valid(row.Value):
		buffer = AppendJSONString(append(buffer, `,"value":`...), string(row.Value))
	case row.Kind == kv.RowBytes:
		buffer = append(base64.StdEncoding.AppendEncode(append(buffer, `,"value_base64":"`...), row.Value), '"')
	}
	return buffer
}

// AppendJSONString appends text as a JSON string. Unlike encoding/json, it escapes all control
// characters, so the result cannot control a terminal.
func AppendJSONString(buffer []byte, text string) []byte {
	buffer = append(buffer, '"')
	for _, character := range text {
		switch {
		case character == '"' || character == '\\':
			buffer = append(buffer, '\\', byte(character))
		case isControlCharacter(character):
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		default:
			buffer = utf8.AppendRune(buffer, character)
		}
	}
	return append(buffer, '"')
}
