package runner

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/apiclient"
	"github.com/puckett-rail/puckett/internal/tester/checker"
)

func TestGatewaysCarryTheLoadAndAreCounted(t *testing.T) {
	for _, protocol := range []apiclient.Protocol{apiclient.ProtocolHTTP, apiclient.ProtocolGRPC, apiclient.ProtocolGRPCStream} {
		t.Run(string(protocol), func(t *testing.T) {
			t.Parallel()
			options := newOptions(t, 1)
			options.Protocol = protocol
			result := runToVerdict(t, `
network: {round_trip: 200ms}
clients: {timeout: 30s, duplicate_fraction: 0.2, duplicate_delay: 300ms}
streams:
  - {name: buyers, kind: purchase, duration: 2s, count: 600, hot_fraction: 0.5}
  - {name: browsers, kind: availability, duration: 2s, count: 200, hot_fraction: 0.8}`, options, checker.VerdictPass)
			// The round trips are from the client to the gateway, from there to the leader, and from there to a follower.
			if buyers := result.Report.Streams["buyers"]; buyers.Committed+buyers.Rejected != 600 || buyers.P50MS < 600 {
				t.Errorf("buyers %+v, expected 600 final outcomes after at least 600 ms", buyers)
			}
			if costs := result.Report.Costs; costs == nil || costs.GatewayCPUMicroseconds <= 0 {
				t.Errorf("costs %+v, expected the CPU time of a gateway", costs)
			}
		})
	}
}

func TestStreamsToKilledNodesAreResent(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 2)
	options.Protocol, options.APINodeCount = apiclient.ProtocolGRPCStream, 6
	result := runToVerdict(t, `
clients: {timeout: 30s}
streams:
  - {name: buyers, kind: top_up, duration: 4s, count: 4000}
  - {name: browsers, kind: availability, duration: 4s, count: 1000}
faults:
  - {start: 1s, duration: 1s, kind: kill, target: all_leaders}`, options, checker.VerdictPass)
	for name, stream := range result.Report.Streams {
		if stream.Committed != stream.Offered {
			t.Errorf("stream %s: %+v, expected every request to succeed", name, stream)
		}
	}
}
