package flow

import (
	"testing"
	"time"
)

const testWakeInterval = 2 * time.Millisecond

func TestWaitGrowsWithPeersWritten(t *testing.T) {
	for _, test := range []struct {
		destination Destination
		peerCount   int
		expected    time.Duration
	}{
		{LocalNodes, 1, testWakeInterval / 16}, {LocalNodes, 16, testWakeInterval},
		{RemotePeers, 1, packetCost}, {RemotePeers, 9, 3 * packetCost},
	} {
		pacer := NewPacer(testWakeInterval, 16)
		pacer.RecordWrites(time.Second, test.destination, test.peerCount)
		if wait := pacer.GetNextTime(test.destination) - time.Second; wait != test.expected {
			t.Errorf("wait of %v after %d peers of destination %d, expected %v", wait, test.peerCount, test.destination, test.expected)
		}
		if other := pacer.GetNextTime(1 - test.destination); other != 0 {
			t.Errorf("the other destination waits until %v, expected 0", other)
		}
	}
}

func TestPaceStretchesOnlyDuringShortageOfCPUTime(t *testing.T) {
	pacer := NewPacer(testWakeInterval, 16)
	for _, step := range []struct{ wakeDelay, expected time.Duration }{
		{toleratedWakeDelay, testWakeInterval}, {time.Hour, testWakeInterval + maxStretch}, {0, testWakeInterval},
	} {
		for range 500 {
			pacer.RecordWakeDelay(step.wakeDelay)
			pacer.RecordWrites(0, LocalNodes, 16)
		}
		if pace := pacer.GetPace(); (pace.FlushInterval-step.expected).Abs() > time.Microsecond || pace.EntryInterval <= pace.FlushInterval {
			t.Errorf("pace %+v at a wake delay of %v, expected a flush interval of %v and a longer entry interval", pace, step.wakeDelay, step.expected)
		}
	}
}

func TestNodePaceEndsWhenRelayFallsSilent(t *testing.T) {
	var node NodePace
	pace := Pace{FlushInterval: 2 * time.Millisecond, EntryInterval: 8 * time.Millisecond}
	node.RecordPace(time.Second, pace)
	node.RecordClientFlush(time.Second)
	if node.MayFlushClients(time.Second) || node.GetEntryInterval(time.Second) != pace.EntryInterval {
		t.Errorf("the node is not paced right after %+v", pace)
	}
	if later := time.Second + 2*pace.EntryInterval; !node.MayFlushClients(node.GetPauseEnd()) || node.GetPauseEnd() > later || node.GetEntryInterval(later) != 0 {
		t.Errorf("the node is still paced at %v, expected no pace", later)
	}
}
