package kv_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/puckett-rail/puckett/kv"
)

// The reference treats the row as one little-endian integer.
func TestClaimBitsTakesTheLowestUnitsThatFit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unitBits, count := rapid.SampledFrom([]int{8, 16, 32, 64}).Draw(t, "unitBits"), rapid.IntRange(1, 4).Draw(t, "count")
		mask, groupSize := rapid.Uint64Range(1, math.MaxUint64>>(64-unitBits)).Draw(t, "mask"), rapid.SampledFrom([]int{0, count, count + 1}).Draw(t, "groupSize")
		value := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 1, 0x80, 0xff}), 0, 70).Draw(t, "value")
		toInteger := func(value []byte) *big.Int {
			reversed := slices.Clone(value)
			slices.Reverse(reversed)
			return new(big.Int).SetBytes(reversed)
		}
		initial, expected, expectedReason := toInteger(value), toInteger(value), kv.FailureNoCandidate
		for first := len(value)*8/unitBits - count; first >= 0; first-- {
			claimed := new(big.Int)
			for unit := first; unit < first+count; unit++ {
				claimed.Or(claimed, new(big.Int).Lsh(new(big.Int).SetUint64(mask), uint(unit*unitBits)))
			}
			if new(big.Int).And(claimed, initial).Sign() == 0 && (groupSize == 0 || first/groupSize == (first+count-1)/groupSize) {
				expected, expectedReason = claimed.Or(claimed, initial), kv.FailureNone
			}
		}
		row, claim := kv.Row{Kind: kv.RowBytes, Value: value}, kv.ClaimBits([]string{"k"}, unitBits, mask, count, groupSize)
		if reason := row.Apply(&claim, 1); reason != expectedReason || toInteger(row.Value).Cmp(expected) != 0 || toInteger(value).Cmp(initial) != 0 {
			t.Fatalf("%v with the value %x from %x, expected %v with %x from %x", reason, toInteger(row.Value), toInteger(value), expectedReason, expected, initial)
		}
	})
}

func TestApplyReportsTheFailuresOfChoicesConditionsAndReversals(t *testing.T) {
	coach := kv.Row{Kind: kv.RowBytes, Value: []byte{1, 0, 0, 0, 3}, Version: kv.Version{Timestamp: 3, DeltaCount: 1}}
	cart := kv.Row{Kind: kv.RowBytes, Version: kv.Version{Timestamp: 3}}
	counter := kv.Row{Kind: kv.RowCounter, Counter: 5, Max: 9, Version: kv.Version{Timestamp: 3}}
	newReversal := func(operation kv.Operation, holdTimestamp uint64) kv.Operation {
		operation.Version.Timestamp = holdTimestamp
		return operation
	}
	for _, c := range []struct {
		row       kv.Row
		operation kv.Operation
		expected  kv.FailureReason
	}{
		{coach, kv.ClaimUnits("k", 16, 1, []int{1}), kv.FailureNone},
		{coach, kv.ClaimUnits("k", 16, 1, []int{1, 0}), kv.FailureNoCandidate},
		{coach, kv.ClaimUnits("k", 16, 1, []int{0, 2}), kv.FailureUnitOutOfRange},
		{coach, kv.ClaimBits([]string{"k"}, 8, 1, 2, 2), kv.FailureNone},
		{coach, kv.ClaimBits([]string{"k"}, 8, 1, 3, 3), kv.FailureNoCandidate},
		{coach, kv.ReleaseBits("k", 8, 1, []int{0, 4}), kv.FailureNone},
		{coach, kv.ReleaseBits("k", 8, 3, []int{0, 4}), kv.FailureBitsNotSet},
		{coach, newReversal(kv.ReleaseBits("k", 8, 1, []int{0}), 2), kv.FailureRowReplaced},
		{coach, newReversal(kv.Delete("k"), 3), kv.FailureRowReplaced},
		{cart, newReversal(kv.Delete("k"), 3), kv.FailureNone},
		{cart, kv.PutHeld("k", nil), kv.FailureRowExists},
		{kv.Row{}, newReversal(kv.Delete("k"), 3), kv.FailureRowAbsent},
		{kv.Row{}, kv.ClaimUnits("k", 8, 1, []int{0}), kv.FailureRowAbsent},
		{kv.Row{}, kv.AddOrCreate("k", 3, 0, 9).WithResultMax(2), kv.FailureAboveMaximum},
		{counter, kv.ClaimUnits("k", 8, 1, []int{0}), kv.FailureNotBytes},
		{counter, kv.AddFirst([]string{"k"}, -6), kv.FailureNoCandidate},
		{counter, kv.Add("k", -2).WithResultMin(3).WithResultMax(3), kv.FailureNone},
		{counter, kv.Add("k", 1).WithResultMin(7), kv.FailureBelowMinimum},
		{counter, kv.Add("k", 0).WithResultMax(4), kv.FailureAboveMaximum},
	} {
		row, initialValue := c.row, slices.Clone(c.row.Value)
		actual := row.Apply(&c.operation, 7)
		isChanged := row.Version != c.row.Version || row.Counter != c.row.Counter || !bytes.Equal(row.Value, initialValue)
		if actual != c.expected || isChanged != (actual == kv.FailureNone) || !bytes.Equal(c.row.Value, initialValue) {
			t.Errorf("%+v on %+v: %v and row %+v, expected %v", c.operation, c.row, actual, row, c.expected)
		}
	}
}

func TestValidateOperationsNamesTheCauseInAChoice(t *testing.T) {
	keys, hold := []string{"{t}a", "{t}b"}, kv.Hold(time.Minute)
	claim, release := kv.ClaimBits(keys, 8, 1, 1, 0), kv.ReleaseBits("{t}b", 8, 1, []int{0})
	manyKeys := make([]string, kv.MaxCandidateCount+1)
	for index := range manyKeys {
		manyKeys[index] = fmt.Sprint("{t}", index)
	}
	for expected, operations := range map[string][]kv.Operation{
		"unit_bits is 12":                           {kv.ClaimBits(keys, 12, 1, 1, 0)},
		"mask is 0x0":                               {kv.ClaimBits(keys, 64, 0, 1, 0)},
		"mask is 0x100, expected 1 to 0xff":         {kv.ReleaseBits("k", 8, 0x100, []int{0})},
		"count -1 and no units":                     {kv.ClaimBits(keys, 8, 1, -1, 0)},
		"count 257":                                 {kv.ClaimBits(keys, 8, 1, kv.MaxUnitCount+1, 0)},
		"group_size is 3":                           {kv.ClaimBits(keys, 8, 1, 4, 3)},
		"claim_bits has no keys":                    {kv.ClaimBits(nil, 8, 1, 1, 0)},
		"keys[1]: invalid request: key is empty":    {kv.ClaimBits([]string{"{t}a", ""}, 8, 1, 1, 0)},
		`keys[0] "a" has no hash tag`:               {kv.AddFirst([]string{"a", "b"}, 1)},
		`has the hash tag "u", expected "t"`:        {kv.AddFirst([]string{"{t}a", "{u}a"}, 1)},
		`key "{t}a" is listed twice`:                {kv.AddFirst([]string{"{t}a", "{t}a"}, 1)},
		"the limit is 256 keys":                     {kv.AddFirst(manyKeys, 1)},
		"the limit is 32 claim_bits":                slices.Repeat([]kv.Operation{claim}, kv.MaxSelectionCount+1),
		"the limit is 256 release_bits":             slices.Repeat([]kv.Operation{release}, kv.MaxBitReleaseCount+1),
		"release_bits has no units":                 {kv.ReleaseBits("k", 8, 1, nil)},
		"unit is -1":                                {kv.ClaimUnits("k", 8, 1, []int{-1})},
		"unit is 2048, expected 0 to 2047":          {kv.ClaimUnits("k", 64, 1, []int{2048})},
		"unit 3 is listed twice":                    {kv.ClaimUnits("k", 8, 1, []int{3, 1, 3})},
		"257 units":                                 {kv.ClaimUnits("k", 8, 1, make([]int, kv.MaxUnitCount+1))},
		"also has the put at operations[0]":         {kv.Put("{t}b", nil), claim},
		"also has the add at operations[1]":         {kv.AddFirst(keys, 1), kv.AddOrCreate("{t}b", 1, 0, 1)},
		"a delta other than 0":                      {kv.AddFirst(keys, 0)},
		"result_min 2 is greater than result_max":   {kv.Add("k", 1).WithResultMin(2).WithResultMax(1)},
		"is not the encoding of its arguments":      {{Kind: kv.OperationClaimBits, Key: "k"}},
		"held applies only to a put":                {kv.PutHeld("k", nil)},
		"which has the held put at operations[0]":   {kv.PutHeld("k", nil), kv.Delete("k"), hold},
		"a hold cannot reverse the release_bits at": {claim, release, hold},
	} {
		if err := kv.ValidateOperations(operations); !errors.Is(err, kv.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
	for _, operations := range [][]kv.Operation{{release, claim, claim}, {claim, hold}, {kv.AddFirst(manyKeys[1:], -1), kv.Add("{t}1", 1)}} {
		if err := kv.ValidateOperations(operations); err != nil {
			t.Errorf("%d valid operations: %v", len(operations), err)
		}
	}
}

// A node decodes Value only after the validation, which must therefore refuse all that could make Apply panic.
func FuzzValidOperationAppliesToAnyRow(f *testing.F) {
	for _, operation := range []kv.Operation{
		kv.ClaimBits([]string{"{t}a", "{t}b"}, 16, 6, 2, 4), kv.ReleaseBits("k", 8, 1, []int{1, 0}), kv.AddFirst([]string{"{t}a", "{t}b"}, 1), kv.Add("k", 1).WithResultMin(1),
	} {
		f.Add(uint8(operation.Kind), operation.Value, []byte{1, 1, 0, 0, 0, 0, 0, 0, 0})
	}
	f.Fuzz(func(t *testing.T, kind uint8, arguments, value []byte) {
		operations := []kv.Operation{{Kind: kv.OperationKind(kind), Key: "{t}a", Number: 1, Value: arguments}}
		if kv.ValidateOperations(operations) != nil {
			return
		}
		row := kv.Row{Kind: kv.RowBytes, Value: value}
		if row.Apply(&operations[0], 1); operations[0].Kind.HasField(kv.FieldBits) && len(row.Value) != len(value) {
			t.Fatalf("the value has %d bytes, expected %d", len(row.Value), len(value))
		}
	})
}

func BenchmarkValidateSeatPurchase(b *testing.B) {
	coaches := make([]string, 13)
	for index := range coaches {
		coaches[index] = fmt.Sprint("c/{1234}/17/", index)
	}
	operations := []kv.Operation{kv.ClaimBits(coaches, 16, 0x1e, 2, 0), kv.Add("w/12345678", -100), kv.Put("order/{1}", nil), kv.Add("r/1234", 2)}
	for b.Loop() {
		if err := kv.ValidateOperations(operations); err != nil {
			b.Fatal(err)
		}
	}
}
