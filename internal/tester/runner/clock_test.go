package runner

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/workloads"
)

func TestWrongClocksDoNotBreakTLS(t *testing.T) {
	t.Parallel()
	text, err := workloads.Files.ReadFile("clocks.yaml")
	if err != nil {
		t.Fatal(err)
	}
	specification, err := workload.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	options := newOptions(t, 2)
	options.Temporary.Layout.ForceTLS = true
	result, err := Run(t.Context(), specification, options)
	if err != nil {
		t.Fatal(err)
	}
	if report := result.Report; report.Verdict != checker.VerdictPass || report.FaultsInjected != len(specification.Faults) {
		t.Errorf("expected a pass with %d faults:\n%s", len(specification.Faults), report.FormatText())
	}
}
