package knownbug_test

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

type errorCounter struct {
	*testing.T
	errorCount int
}

func (c *errorCounter) Errorf(string, ...any) { c.errorCount++ }

func TestMutationThatHidesABugIsNotDetected(t *testing.T) {
	t.Setenv(mutation.Variable, "1")
	counter := &errorCounter{T: t}
	if knownbug.ExpectFailure(counter, "example", nil); counter.errorCount != 0 {
		t.Errorf("%d errors, expected 0", counter.errorCount)
	}
}

func TestOnlyAnAbsentViolationFails(t *testing.T) {
	for violation, expected := range map[error]int{nil: 1, errors.New("broken promise"): 0} {
		counter := &errorCounter{T: t}
		if knownbug.ExpectFailure(counter, "example", violation); counter.errorCount != expected {
			t.Errorf("violation %v caused %d errors, expected %d", violation, counter.errorCount, expected)
		}
	}
}
