package history

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// maxRangeRowCount limits the rows of one initial range.
const maxRangeRowCount = 1 << 32

// InitialRange describes equal rows that exist before the run.
type InitialRange struct {
	KeyFormat string `json:"key_format"`
	Counts    []int  `json:"counts"`
	Row       Row    `json:"row"`
	// Assets are those of each row.
	Assets Assets `json:"assets"`
}

// AddInitialRange records that row exists before the run at every key of a range. keyFormat has one
// %d or %0Nd verb for each of counts, and that number runs from 0 to count-1: "stock/%d/%03d" with
// counts 2 and 400 describes 800 rows. Ranges must not overlap.
func (h *History) AddInitialRange(row kv.Row, keyFormat string, counts ...int) error {
	pattern, err := ParseKeyPattern(keyFormat, counts)
	if err != nil {
		return err
	}
	initial := InitialRange{KeyFormat: keyFormat, Counts: counts, Assets: h.getRowAssets(pattern.FormatKey(0), row)}
	switch row.Kind {
	case kv.RowBytes:
		r := codec.NewReader(h.appendValue(nil, pattern.FormatKey(0), row.Value))
		initial.Row = Row{Kind: row.Kind, Value: readValue(&r)}
	case kv.RowCounter:
		initial.Row = Row{Kind: row.Kind, Counter: row.Counter, Min: row.Min, Max: row.Max}
	default:
		return fmt.Errorf("initial range %q: row kind is %v, expected bytes or counter", keyFormat, row.Kind)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Metadata.InitialRanges = append(h.Metadata.InitialRanges, initial)
	return nil
}

// KeyPattern maps the keys of an initial range to the indexes below KeyCount, and back.
type KeyPattern struct {
	KeyCount int
	fields   []keyField
	suffix   string
}

// keyField is literal text followed by a decimal number below count, padded with zeros to width.
type keyField struct {
	literal      string
	width, count int
}

var numberVerb = regexp.MustCompile(`%(?:0([1-9][0-9]?))?d`)

// ParseKeyPattern parses the arguments of AddInitialRange.
func ParseKeyPattern(keyFormat string, counts []int) (*KeyPattern, error) {
	verbs, literals := numberVerb.FindAllStringSubmatch(keyFormat, -1), numberVerb.Split(keyFormat, -1)
	if len(verbs) == 0 || len(verbs) != len(counts) {
		return nil, fmt.Errorf("key format %q has %d number verbs for %d counts", keyFormat, len(verbs), len(counts))
	}
	pattern := &KeyPattern{KeyCount: 1, suffix: literals[len(verbs)]}
	for index, count := range counts {
		next := literals[index+1]
		if next == "" && index < len(counts)-1 || next != "" && isDigit(next[0]) {
			return nil, fmt.Errorf("key format %q: number %d is followed by a digit or another number", keyFormat, index)
		}
		if count < 1 || count > maxRangeRowCount/pattern.KeyCount {
			return nil, fmt.Errorf("key format %q: counts %v, expected a product from 1 to %d", keyFormat, counts, maxRangeRowCount)
		}
		width, _ := strconv.Atoi(verbs[index][1]) // An absent width yields 0.
		pattern.fields = append(pattern.fields, keyField{literal: literals[index], width: max(width, 1), count: count})
		pattern.KeyCount *= count
	}
	return pattern, nil
}

// FormatKey returns the key with index.
func (p *KeyPattern) FormatKey(index int) string {
	key := p.suffix
	for _, field := range slices.Backward(p.fields) {
		key = fmt.Sprintf("%s%0*d%s", field.literal, field.width, index%field.count, key)
		index /= field.count
	}
	return key
}

// FindIndex returns the index of key, if it is in the range.
func (p *KeyPattern) FindIndex(key string) (index int, found bool) {
	for _, field := range p.fields {
		if key, found = strings.CutPrefix(key, field.literal); !found {
			return 0, false
		}
		number, digitCount := 0, 0
		for ; digitCount < len(key) && isDigit(key[digitCount]) && number < field.count; digitCount++ {
			number = number*10 + int(key[digitCount]-'0')
		}
		if number >= field.count || digitCount < field.width || digitCount > field.width && key[0] == '0' {
			return 0, false
		}
		index, key = index*field.count+number, key[digitCount:]
	}
	return index, key == p.suffix
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }
