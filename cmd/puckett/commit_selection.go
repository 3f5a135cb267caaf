package main

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"strconv"
	"strings"

	"github.com/puckett-rail/puckett/kv"
)

const selectionHelp = `
'result_min N' and 'result_max N' may follow an addition, which is then rejected unless its result
is within them. 'held' may follow a put in a hold, whose release or expiry then deletes the row.

add_first adds to the first of KEYS whose bounds permit it. claim_bits treats a row as an array of
units of 8, 16, 32 or 64 bits, and sets MASK in COUNT consecutive units that have none of its bits.
They cross no multiple of GROUP_SIZE, unless that is 0. The outcome has each choice as a selection.
'with_selections' may follow one put, whose row then ends with them as a line of JSON.
KEYS and UNITS are separated by commas, as in CSV. MASK is decimal, or begins with 0x or 0b.`

// parseModifiers applies the leading tokens that modify operation, and returns the others.
func parseModifiers(operation *kv.Operation, tokens []string) ([]string, error) {
	hasBound := map[string]bool{}
	for len(tokens) > 0 {
		switch name := tokens[0]; {
		case name == "held" && operation.Kind == kv.OperationPut:
			operation.IsHeld, tokens = true, tokens[1:]
		case name == "with_selections" && operation.Kind == kv.OperationPut:
			operation.StoresSelections, tokens = true, tokens[1:]
		case name == "held", name == "with_selections":
			return nil, fmt.Errorf("%s follows %v, expected a put", name, operation.Kind)
		case name != "result_min" && name != "result_max":
			return tokens, nil
		case operation.Kind != kv.OperationAdd:
			return nil, fmt.Errorf("%s follows %v, expected add or add_or_create", name, operation.Kind)
		case len(tokens) == 1:
			return nil, fmt.Errorf("%s has no argument, expected '%[1]s N'", name)
		case hasBound[name]:
			return nil, fmt.Errorf("%s occurs twice, expected it once", name)
		default:
			hasBound[name] = true
			bound, err := parseInteger(name, tokens[1])
			if tokens = tokens[2:]; err != nil {
				return nil, err
			}
			if name == "result_min" {
				*operation = operation.WithResultMin(bound)
			} else {
				*operation = operation.WithResultMax(bound)
			}
		}
	}
	return nil, nil
}

func buildPutZeros(key string, arguments []string) (kv.Operation, error) {
	byteCount, err := strconv.Atoi(arguments[0])
	if err != nil || byteCount < 0 || byteCount > kv.MaxValueBytes {
		return kv.Operation{}, fmt.Errorf("BYTE_COUNT is %q, expected 0 to %d", arguments[0], kv.MaxValueBytes)
	}
	return kv.Put(key, make([]byte, byteCount)), nil
}

func buildAddFirst(keyList string, arguments []string) (kv.Operation, error) {
	keys, keysErr := parseKeyList(keyList)
	delta, deltaErr := parseInteger("DELTA", arguments[0])
	return kv.AddFirst(keys, delta), cmp.Or(keysErr, deltaErr)
}

func buildClaimBits(keyList string, arguments []string) (kv.Operation, error) {
	keys, keysErr := parseKeyList(keyList)
	unitBits, unitBitsErr := parseInteger("UNIT_BITS", arguments[0])
	mask, maskErr := parseMask(arguments[1])
	count, countErr := parseInteger("COUNT", arguments[2])
	groupSize, groupErr := parseInteger("GROUP_SIZE", arguments[3])
	return kv.ClaimBits(keys, int(unitBits), mask, int(count), int(groupSize)), cmp.Or(keysErr, unitBitsErr, maskErr, countErr, groupErr)
}

func newExactBitsBuilder(build func(key string, unitBits int, mask uint64, units []int) kv.Operation) func(string, []string) (kv.Operation, error) {
	return func(key string, arguments []string) (kv.Operation, error) {
		unitBits, unitBitsErr := parseInteger("UNIT_BITS", arguments[0])
		mask, maskErr := parseMask(arguments[1])
		var units []int
		for text := range strings.SplitSeq(arguments[2], ",") {
			unit, err := strconv.Atoi(strings.TrimSpace(text))
			if err != nil {
				return kv.Operation{}, fmt.Errorf("UNITS is %q, expected integers that are separated by commas", arguments[2])
			}
			units = append(units, unit)
		}
		return build(key, int(unitBits), mask, units), cmp.Or(unitBitsErr, maskErr)
	}
}

// parseKeyList reads one CSV record, so a key with a comma can be quoted.
func parseKeyList(text string) ([]string, error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.TrimLeadingSpace = true
	records, err := reader.ReadAll()
	if err != nil || len(records) != 1 {
		return nil, fmt.Errorf("KEYS is %q, expected keys that are separated by commas, with CSV's quotes around one that has a comma or a quote", text)
	}
	return records[0], nil
}

// parseMask refuses other leading zeros, with which a binary mask would be read as octal or decimal.
func parseMask(text string) (uint64, error) {
	mask, err := strconv.ParseUint(text, 0, 64)
	if err != nil || len(text) > 1 && text[0] == '0' && !strings.ContainsAny(text[1:2], "xXbB") {
		return 0, fmt.Errorf("MASK is %q, expected an unsigned 64-bit integer such as 14, 0xe or 0b1110", text)
	}
	return mask, nil
}
