package runner

import (
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/checker"
)

func TestFaultsOfSeparateHostsTakeEffect(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 4)
	options.Temporary.HostCount, options.Temporary.Layout.Tuning = 6, map[string]string{"relay_count": "1"}
	result := runToVerdict(t, `
network: {round_trip: 1ms}
clients: {timeout: 2s}
streams:
  - {name: buyers, kind: purchase, duration: 10s, rate: 300, hot_fraction: 0.2}
faults:
  - {start: 0s, duration: 2s, kind: delay, target: "host:0", delay: 20ms}
  - {start: 1s, duration: 3s, kind: packet_loss, target: "host:4", fraction: 0.05}
  - {start: 3s, duration: 2s, kind: bandwidth, target: "host:2", bytes_per_second: 20000}
  - {start: 5s, duration: 1s, kind: partition, target: "host:1", clients: true}
  - {start: 7s, duration: 1s, kind: power_loss, target: "host:3"}`, options, checker.VerdictPass)
	if len(result.Report.Faults) != 5 {
		t.Fatalf("faults are %+v, expected 5", result.Report.Faults)
	}
	for _, fault := range result.History.Metadata.Faults {
		if len(fault.Nodes) != 2 {
			t.Errorf("%s on %s has the nodes %v, expected 2", fault.Kind, fault.Target, fault.Nodes)
		}
	}
}

// A purchase needs at least one replication, which is a round trip between zones.
func TestZoneRoundTripDelaysEveryPurchase(t *testing.T) {
	t.Parallel()
	result := runToVerdict(t, `
network: {zone_round_trip: 60ms}
clients: {zone: 1}
streams:
  - {name: buyers, kind: purchase, duration: 3s, rate: 50, shards: 1}`, newOptions(t, 1), checker.VerdictPass)
	// The leader of shard 0 is in zone 0, so the client's hop is another.
	if p50 := result.Report.Streams["buyers"].P50MS; p50 < 120 {
		t.Errorf("the p50 is %v ms, expected at least 120", p50)
	}
}

func TestHostCountMustFitTheWorkloadAndTheNodes(t *testing.T) {
	specification := parseWorkload(t, `
streams: [{name: buyers, kind: purchase, duration: 1s, rate: 1}]
faults: [{kind: kill, target: "host:3"}]`)
	for hostCount, expected := range map[int]string{0: "", 9: "", 3: "need 6 hosts", 1: "need 6 hosts", 7: "multiple of 3", -3: "multiple of 3", 15: "12 nodes"} {
		options := TemporaryOptions{HostCount: hostCount}
		options.Layout.ShardCount = 4
		layout, err := options.getLayout(specification)
		if expected == "" && (err != nil || len(layout.Hosts) != max(hostCount, 6)) || expected != "" && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("HostCount %d gave the hosts %v and the error %v, expected the error %q", hostCount, layout.Hosts, err, expected)
		}
	}
}
