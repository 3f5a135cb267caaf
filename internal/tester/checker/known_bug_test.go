package checker

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestKnownIssueWideBoundsOfAnUnwrittenRowPass(t *testing.T) {
	checkBounds := func(lowest, highest int64) Verdict {
		b := newBuilder()
		b.addBounds(30, 40, "wallet/0", false, newRange(lowest, highest, 9))
		return Check(b.finishHistory(), Options{}).Verdict
	}
	if exact, wrong := checkBounds(100, 100), checkBounds(0, 99); exact != VerdictPass || wrong != VerdictFail {
		t.Fatalf("exact and wrong bounds have the verdicts %s and %s, expected pass and fail", exact, wrong)
	}
	var violation error
	if verdict := checkBounds(100, 10000); verdict != VerdictFail {
		violation = fmt.Errorf("the bounds [100, 10000] of a constant 100 have the verdict %s, expected fail", verdict)
	}
	knownbug.ExpectFailure(t, "`puckett run` passes some defects", violation)
}
