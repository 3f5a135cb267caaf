package runner

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// Host 0 has the controller, and shares a shard with host 1.
func TestAgentsReplaceDestroyedHostsOfTwoZones(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 4)
	options.Temporary.Layout.Tuning = map[string]string{"replace_after": "1s", "exclusion_timeout": "1s"}
	options.Temporary.ParentDirectory, options.Temporary.LogDirectory = t.TempDir(), t.TempDir()
	result := runToVerdict(t, `
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 15s, rate: 300, hot_fraction: 0.2}
faults:
  - {start: 1s, kind: destroy_host, target: "host:0"}
  - {start: 2s, duration: 10s, kind: delay, target: "zone:0", delay: 2ms}
  - {start: 3s, kind: destroy_host, target: "host:1"}`, options, checker.VerdictPass)
	if report := result.Report; report.FaultsInjected != 3 || report.MaxTimeToFullRedundancyMS < 2000 || report.CPUSeconds == 0 {
		t.Errorf("the faults are %+v, with %v ms to full redundancy and %v s of CPU time; expected 3, at least the 2000 ms of the two timeouts, and more than 0",
			report.Faults, report.MaxTimeToFullRedundancyMS, report.CPUSeconds)
	}
	if audits := result.History.Metadata.Audits; len(audits) != 12 {
		t.Errorf("%d replicas have an audit, expected 12", len(audits))
	}
	if paths, _ := filepath.Glob(filepath.Join(options.Temporary.LogDirectory, "*-g*.log")); len(paths) != 4 {
		t.Errorf("the logs of successors are %v, expected 4", paths)
	}
	if entries, _ := os.ReadDir(options.Temporary.ParentDirectory); len(entries) > 0 {
		t.Errorf("the run has left %v", entries)
	}
}

func TestDestroyHostIsValidated(t *testing.T) {
	const prefix = "name: test\nstreams: [{name: buyers, kind: purchase, duration: 1s, rate: 1}]\nfaults:\n  - {kind: destroy_host, target: \"host:0\"}\n  - "
	for fault, expected := range map[string]string{
		`{kind: destroy_host, target: "zone:1"}`:               "expected host:N",
		`{kind: destroy_host, target: "host:1", duration: 1s}`: "never returns",
		`{kind: destroy_host, target: "host:0"}`:               "an earlier fault destroys host:0",
		`{kind: kill, target: "host:1"}`:                       "controls processes",
	} {
		if _, err := workload.Parse([]byte(prefix + fault)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s has the error %v, expected %q", fault, err, expected)
		}
	}
	if specification, err := workload.Parse([]byte(prefix + `{kind: destroy_host, target: "host:3"}`)); err != nil || specification.GetMinHostCount() != 9 {
		t.Errorf("two destroyed hosts of a zone have the error %v, expected none and 9 hosts", err)
	}
}
