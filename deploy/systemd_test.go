package deploy_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// systemd stops units in the reverse of their start order, and signals the processes that outlive them only after the network has stopped.
// This test reads the units, and does not run systemd.
func TestKnownIssueNoUnitStopsTheNodesBeforeTheNetwork(t *testing.T) {
	paths, err := filepath.Glob("*.service")
	if err != nil || len(paths) == 0 {
		t.Fatalf("the units are %v with error %v, expected at least one", paths, err)
	}
	violation := fmt.Errorf("none of %v has After=network-online.target and either a stop command or a KillMode that sends SIGTERM to the nodes", paths)
	for _, path := range paths {
		unit, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		hasLine := func(pattern string) bool { return regexp.MustCompile("(?m)^" + pattern).Match(unit) }
		if hasLine(`After=.*\bnetwork(-online)?\.target`) && (hasLine(`ExecStop(Post)?=.`) || !hasLine(`KillMode=(process|mixed|none)`)) {
			violation = nil
		}
	}
	knownbug.ExpectFailure(t, "A reboot under systemd hands over no leadership", violation)
}
