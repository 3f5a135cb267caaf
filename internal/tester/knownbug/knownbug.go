// Package knownbug marks the test of an open bug as expected to fail. docs/known-issues.md lists each such bug.
package knownbug

import (
	"os"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// ExpectFailure fails the test once the bug is gone, which is when violation is nil. violation must describe only the
// broken promise: a failed set-up has to fail the test itself, or it would be taken for the bug.
func ExpectFailure(t Reporter, title string, violation error) {
	t.Helper()
	// A mutation that hides an open bug has not been detected.
	if violation == nil && os.Getenv(mutation.Variable) == "" {
		t.Errorf("the known issue %q no longer shows; make this an ordinary test, and delete the issue from docs/known-issues.md", title)
		return
	}
	t.Logf("expected failure %q: %v", title, violation)
}
