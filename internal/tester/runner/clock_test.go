package runner

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/checker"
)

// The certificates are valid from one day ago until ten years from now. Every reset makes the nodes
// repeat their TLS handshakes under the wrong clocks, which last until the streams end.
func TestWrongClocksDoNotBreakTLS(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 2)
	options.Temporary.Layout.ForceTLS = true
	result := runToVerdict(t, `
clients: {timeout: 1s}
streams: [{name: buyers, kind: purchase, duration: 16s, rate: 200}]
faults:
  - {start: 0s, duration: 16s, kind: clock_skew, target: "zone:0", offset: -48h}
  - {start: 0s, duration: 16s, kind: clock_skew, target: "zone:1", offset: 100000h}
  - {start: 1s, duration: 1s, kind: partition, target: all}
  - {start: 1500ms, kind: reset_connections, target: all}`, options, checker.VerdictPass)
	if result.Report.FaultsInjected != 4 {
		t.Errorf("faults are %+v, expected 4", result.Report.Faults)
	}
}
