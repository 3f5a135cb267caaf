package main

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

func TestRefusedOutcomeShowsItsRetryDelay(t *testing.T) {
	outcome := kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalOverloaded, RetryAfter: 250 * time.Millisecond}
	for isJSON, expected := range map[bool]string{false: "reason=overloaded retry_after_ms=250 id_checked=false", true: `"retry_after_ms":250`} {
		var output strings.Builder
		if err := printOutcome(&output, "id", outcome, isJSON); err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("output %q, error %v; expected %s", output.String(), err, expected)
		}
	}
	if err := getOutcomeError("id", outcome); !strings.Contains(err.Error(), "wait 250ms") {
		t.Errorf("error %q, expected the retry delay", err)
	}
}
