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
	result := runWorkloadToVerdict(t, specification, options, checker.VerdictPass)
	if report := result.Report; report.FaultsInjected != len(specification.Faults) {
		t.Errorf("expected %d faults:\n%s", len(specification.Faults), report.FormatText())
	}
}
