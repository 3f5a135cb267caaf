package format

import (
	"errors"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

func FuzzOutcomeAgreesWithItsEncodingAndItsFeedEntry(f *testing.F) {
	f.Add(AppendOutcome(nil, &kv.Outcome{
		Status: kv.StatusCommitted, Fingerprint: 1, CommitTime: time.UnixMilli(2), Selections: []kv.Selection{{Key: "k", Units: []int{3, 1}}, {OperationIndex: 2, Key: "l"}},
	}))
	f.Fuzz(func(t *testing.T, value []byte) {
		outcome, err := DecodeOutcome(value)
		if err != nil || outcome.Status != kv.StatusCommitted || outcome.CommitTime.UnixMilli() <= 0 {
			return
		}
		encoded, entry := AppendOutcome(nil, &outcome), FeedEntry{IsCommitted: true}
		if again, err := DecodeOutcome(encoded); err != nil || !reflect.DeepEqual(again, outcome) {
			t.Errorf("%x decodes to %+v, and its encoding to %+v with error %v", value, outcome, again, err)
		}
		entry.CommitTime, entry.Selections = SplitCommit(encoded)
		r := codec.NewReader(AppendFeedEntry(nil, &entry))
		entry = ReadFeedEntry(&r)
		if transaction, err := entry.DecodeTransaction(); err != nil || !transaction.CommitTime.Equal(outcome.CommitTime) || !reflect.DeepEqual(transaction.Selections, outcome.Selections) {
			t.Errorf("the feed has %+v with error %v, expected the time and selections of %+v", transaction, err, outcome)
		}
	})
}

func TestResolvedReversalSumsTheChosenAdditions(t *testing.T) {
	fares, coaches := []string{"{t}f0", "{t}f1"}, []string{"{t}c0", "{t}c1"}
	reversal, err := BuildReversal(nil, []kv.Operation{
		kv.Add(fares[0], 2), kv.AddFirst(fares, -2), kv.ClaimBits(coaches, 16, 6, 2, 0), kv.PutHeld("cart", nil), kv.Put("log", nil),
		kv.AddFirst(fares, -3), kv.Add(fares[1], -1).WithResultMin(5),
	})
	if err != nil {
		t.Fatal(err)
	}
	hold := kv.Operation{Kind: kv.OperationHold, Value: AppendActiveHold(nil, &ActiveHold{Timeout: time.Second, Reversal: reversal})}
	ResolveHold(&hold, AppendOutcome(nil, &kv.Outcome{
		Status: kv.StatusCommitted, Selections: []kv.Selection{{Key: fares[0]}, {Key: coaches[1], Units: []int{4, 5}}, {Key: fares[1]}},
	}))
	expected := []kv.Operation{kv.ReleaseBits(coaches[1], 16, 6, []int{4, 5}), kv.Delete("cart"), kv.Add(fares[1], 4)}
	if actual, err := DecodeActiveHold(hold.Value); err != nil || !reflect.DeepEqual(actual.Reversal, expected) {
		t.Errorf("reversal is %+v with error %v, expected %+v", actual.Reversal, err, expected)
	}
	if _, err := BuildReversal(nil, []kv.Operation{kv.Add(fares[1], math.MaxInt64), kv.AddFirst(fares, 1)}); !errors.Is(err, kv.ErrInvalid) {
		t.Errorf("error is %v, expected an overflow", err)
	}
}
