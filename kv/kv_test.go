package kv_test

import (
	"errors"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/puckett-rail/puckett/kv"
)

func TestAddWithinBoundsMatchesArbitraryPrecision(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value, delta := rapid.Int64().Draw(t, "value"), rapid.Int64().Draw(t, "delta")
		minimum := rapid.Int64().Draw(t, "minimum")
		maximum := rapid.Int64Min(minimum).Draw(t, "maximum")
		exact, expected := new(big.Int).Add(big.NewInt(value), big.NewInt(delta)), kv.FailureNone
		if exact.Cmp(big.NewInt(minimum)) < 0 {
			expected = kv.FailureBelowMinimum
		} else if exact.Cmp(big.NewInt(maximum)) > 0 {
			expected = kv.FailureAboveMaximum
		}
		sum, reason := kv.AddWithinBounds(value, delta, minimum, maximum)
		if reason != expected || reason == kv.FailureNone && sum != exact.Int64() {
			t.Fatalf("sum %d with %v, expected %v with %v", sum, reason, exact, expected)
		}
	})
}

func TestApplyReportsFailedGuards(t *testing.T) {
	counter := kv.Row{Kind: kv.RowCounter, Counter: 5, Max: 9, Version: kv.Version{Timestamp: 3, DeltaCount: 1}}
	text := kv.Row{Kind: kv.RowBytes, Version: kv.Version{Timestamp: 3}}
	for _, c := range []struct {
		row       kv.Row
		operation kv.Operation
		expected  kv.FailureReason
	}{
		{counter, kv.Add("k", -5), kv.FailureNone},
		{counter, kv.Add("k", -6), kv.FailureBelowMinimum},
		{counter, kv.Add("k", math.MinInt64), kv.FailureBelowMinimum},
		{counter, kv.AddOrCreate("k", 5, 0, 100), kv.FailureAboveMaximum},
		{counter, kv.PutCounter("k", -1, 0, 9), kv.FailureBelowMinimum},
		{counter, kv.CheckVersion("k", counter.Version), kv.FailureNone},
		{counter, kv.CheckVersion("k", text.Version), kv.FailureVersionMismatch},
		{counter, kv.CheckAbsent("k"), kv.FailureRowExists},
		{counter, kv.SetBounds("k", 5, 5), kv.FailureNone},
		{counter, kv.SetMin("k", 6), kv.FailureBelowMinimum},
		{counter, kv.SetMax("k", 4), kv.FailureAboveMaximum},
		{counter, kv.SetCounter("k", 10), kv.FailureAboveMaximum},
		{text, kv.SetCounter("k", 10), kv.FailureNone},
		{text, kv.SetMax("k", 1), kv.FailureNotCounter},
		{kv.Row{}, kv.SetMax("k", 1), kv.FailureRowAbsent},
		{text, kv.Add("k", 1), kv.FailureNotCounter},
		{kv.Row{}, kv.Add("k", 1), kv.FailureRowAbsent},
		{kv.Row{}, kv.AddOrCreate("k", 1, 0, 1), kv.FailureNone},
		{kv.Row{}, kv.CheckExists("k"), kv.FailureRowAbsent},
		{kv.Row{}, kv.Delete("k"), kv.FailureNone},
	} {
		row := c.row
		actual := row.Apply(&c.operation, 7)
		if actual != c.expected || actual != kv.FailureNone && (row.Counter != c.row.Counter || row.Version != c.row.Version) {
			t.Errorf("%+v on %+v: %v and row %+v, expected %v", c.operation, c.row, actual, row, c.expected)
		}
	}
}

func TestValidateOperationsNamesTheCause(t *testing.T) {
	largest := kv.Put("k", make([]byte, kv.MaxValueBytes))
	for expected, operations := range map[string][]kv.Operation{
		"operations[1]: invalid request: key is empty": {kv.Delete("k"), kv.Delete("")},
		"key has 1025 bytes":                           {kv.Delete(strings.Repeat("k", kv.MaxKeyBytes+1))},
		"not valid UTF-8":                              {kv.Delete("\xffid")},
		"value has 262145 bytes":                       {kv.Put("k", make([]byte, kv.MaxValueBytes+1))},
		"min 2 is greater than max 1":                  {kv.PutCounter("k", 1, 2, 1)},
		"min 4 is greater than max 3":                  {kv.SetMin("k", 9), kv.SetMax("k", -9), kv.SetBounds("k", 4, 3)},
		"add has KeepsMin or KeepsMax":                 {{Kind: kv.OperationAdd, Key: "k", KeepsMax: true}},
		"operation kind is invalid(0)":                 {{Key: "k"}},
		"is reserved":                                  {kv.Put("k", nil), kv.CheckVersion("k", kv.Version{Timestamp: kv.UndecidedTimestamp})},
		`operations[2]: invalid request: hold "a" is`:  {kv.ConfirmHold("a"), kv.ConfirmHold("b"), kv.ReleaseHold("a")},
		"4097 operations":                              slices.Repeat([]kv.Operation{kv.Delete("k")}, kv.MaxOperationCount+1),
		"the limit is 2097152":                         slices.Repeat([]kv.Operation{largest}, 8),
	} {
		if err := kv.ValidateOperations(operations); !errors.Is(err, kv.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
	if err := kv.ValidateOperations([]kv.Operation{largest}); err != nil {
		t.Errorf("largest value: %v", err)
	}
}
