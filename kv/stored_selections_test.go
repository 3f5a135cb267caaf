package kv

import (
	"errors"
	"strings"
	"testing"
)

func TestInvalidPutsWithSelectionsAreRefused(t *testing.T) {
	claim, put := ClaimBits([]string{"coach"}, 8, 1, 1, 0), PutWithSelections("order", nil)
	if err := ValidateOperations([]Operation{CheckAbsent("order"), put, claim}); err != nil {
		t.Errorf("a guarded put has the error %v", err)
	}
	for expected, operations := range map[string][]Operation{
		"with a claim_bits or add_first":               {put, Add("stock", -1)},
		"applies only to a put":                        {{Kind: OperationDelete, Key: "order", StoresSelections: true}, claim},
		"the limit with_selections is":                 {PutWithSelections("order", make([]byte, MaxValueBytesWithSelections+1)), claim},
		"the limit is one":                             {put, PutWithSelections("copy", nil), claim},
		"also has the release_bits":                    {put, claim, ReleaseBits("order", 8, 1, []int{0})},
		"operations[0]: invalid request: key is empty": {PutWithSelections("", nil), claim},
	} {
		if err := ValidateOperations(operations); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}
