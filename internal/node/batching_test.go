package node

import (
	"testing"
	"time"
)

func TestBatchingFollowsTheClusterSize(t *testing.T) {
	type switches struct {
		maxPace, relayInterval time.Duration
		maxProposalsInFlight   int
	}
	for _, c := range []struct {
		name                                string
		nodeCount, hostCount, hostNodeCount int
		fileTuning                          map[string]string
		expected                            switches
	}{
		{"small machine", 12, 1, 12, nil, switches{2 * time.Millisecond, time.Millisecond, 0}},
		{"dense machine", 1008, 1, 1008, nil, switches{14 * time.Millisecond, 7 * time.Millisecond, 0}},
		{"relay interval at its limit", 2880, 1, 2880, nil, switches{40 * time.Millisecond, 10 * time.Millisecond, 0}},
		{"6 machines", 144, 6, 24, nil, switches{2 * time.Millisecond, time.Millisecond, 4}},
		{"48 machines", 576, 48, 12, nil, switches{2 * time.Millisecond, 6 * time.Millisecond, 4}},
		{
			"cluster file", 3024, 3, 1008, map[string]string{"max_pace": "3ms", "relay_interval": "2ms", "max_proposals_in_flight": "1"},
			switches{3 * time.Millisecond, 2 * time.Millisecond, 1},
		},
	} {
		tuning, err := ParseTuning(c.fileTuning, nil)
		if err != nil {
			t.Fatal(err)
		}
		tuning.deriveBatching(c.nodeCount, c.hostCount, c.hostNodeCount)
		if actual := (switches{tuning.Pacing.MaxPace, tuning.Transport.RelayInterval, tuning.Replica.MaxProposalsInFlight}); actual != c.expected {
			t.Errorf("%s: switches %v, expected %v", c.name, actual, c.expected)
		}
	}
}
