package checker

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

func TestBoundsExceedTheInitialValueOnlyInARequestedDirection(t *testing.T) {
	debit := kv.Add("wallet/0", -30)
	for _, c := range []struct {
		name              string
		refusedOperations []kv.Operation
		lowest, highest   int64
		expected          Verdict
	}{
		{"exact", nil, 100, 100, VerdictPass},
		{"too high without a request", nil, 100, 10000, VerdictFail},
		{"too low without a request", nil, 0, 100, VerdictFail},
		{"debit", []kv.Operation{debit}, 70, 100, VerdictPass},
		{"too high with a debit", []kv.Operation{debit}, 70, 130, VerdictFail},
		{"debit of another key", []kv.Operation{kv.Add("wallet/1", -30)}, 70, 100, VerdictFail},
		{"credit", []kv.Operation{kv.Add("wallet/0", 30)}, 100, 130, VerdictPass},
		{"put", []kv.Operation{kv.SetCounter("wallet/0", 500)}, 100, 500, VerdictPass},
		{"hold and its reversal", heldTransfer, 70, 130, VerdictPass},
	} {
		b := newBuilder()
		if c.refusedOperations != nil {
			b.addCommit(10, 20, "t", kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalTimeout}, c.refusedOperations...)
		}
		b.addBounds(30, 40, "wallet/0", false, newRange(c.lowest, c.highest, 9))
		if result := Check(b.finishHistory(), Options{}); result.Verdict != c.expected {
			t.Errorf("%s: the verdict is %s, expected %s: %v", c.name, result.Verdict, c.expected, result.Err())
		}
	}
}

// The only request is a debit of 30, so no value below 70 was ever possible.
func TestKnownIssueBoundsBeyondAllRequestsPass(t *testing.T) {
	b := newBuilder()
	b.addCommit(10, 20, "t", kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalTimeout}, kv.Add("wallet/0", -30))
	b.addBounds(30, 40, "wallet/0", false, newRange(0, 100, 9))
	var violation error
	if result := Check(b.finishHistory(), Options{}); result.Verdict == VerdictPass {
		violation = errors.New("the bounds 0 to 100 pass, expected a failure below 70")
	}
	knownbug.ExpectFailure(t, "`puckett run` passes some defects", violation)
}
