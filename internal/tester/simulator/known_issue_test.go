package simulator

import (
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// findViolation returns nil if seed passes. A change of any schedule can need another seed.
func findViolation(t *testing.T, seed uint64, expectedText string) error {
	err := Run(seed, nil).Err
	if err != nil && !strings.Contains(err.Error(), expectedText) {
		t.Errorf("seed %d fails with %v, expected %q", seed, err, expectedText)
	}
	return err
}

func TestKnownIssueDeposedLeaderAppliesACommitThatItHasRejected(t *testing.T) {
	knownbug.ExpectFailure(t, "A deposed leader can crash", findViolation(t, 7082920, "operation on locked key"))
}

func TestKnownIssueStalledLeaderStaysBesideALaggingFollower(t *testing.T) {
	knownbug.ExpectFailure(t, "A leader with a stalled disk can stay", findViolation(t, 7029352, "liveness: with a healthy majority"))
}

func TestKnownIssueCancelledMigrationDoesNotEnd(t *testing.T) {
	knownbug.ExpectFailure(t, "A cancelled migration can linger", findViolation(t, 7086455, "expected an active shard without one"))
}
