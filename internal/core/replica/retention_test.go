package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func TestRetentionCountsPaddingOfSmallEntries(t *testing.T) {
	const retainedCount, blockBytes = 20, 4096
	g := startGroup(t, simcluster.Config{CheckpointWriteCount: 5, Options: replica.Options{RetainedLogBytes: retainedCount * blockBytes}})
	g.nodes[2].Crash()
	g.commitKeys(10 * retainedCount)
	g.RunFor(time.Second)
	// LogBytes counts less than 256 bytes for each of these entries.
	if actual, limit := g.nodes[0].GetStatus().LogBytes, 2*retainedCount*256; actual > limit {
		t.Errorf("LogBytes is %d, expected at most %d", actual, limit)
	}
}

func TestMaxRetainedLogAgeSelectsLogOrStateTransfer(t *testing.T) {
	const maxAge = 5 * time.Second
	for absence, expectedCount := range map[time.Duration]uint64{maxAge / 2: 0, 3 * maxAge: 1} {
		g := startGroup(t, simcluster.Config{Options: replica.Options{MaxRetainedLogAge: maxAge, CheckpointInterval: maxAge / 10}})
		g.startLoad(100 * time.Millisecond)
		g.RunFor(2 * maxAge)
		g.nodes[2].Crash()
		g.RunFor(absence)
		g.expectConvergence()
		if actualCount := g.nodes[2].GetStatus().StateTransferInstallCount; actualCount != expectedCount {
			t.Errorf("%d state transfers after an absence of %v, expected %d", actualCount, absence, expectedCount)
		}
	}
}

func TestStateTransferThatOutlastsMaxRetainedLogAgeIsNotRepeated(t *testing.T) {
	const maxAge = 100 * time.Millisecond
	options := replica.Options{MaxRetainedLogAge: maxAge, CheckpointInterval: maxAge, MessageBytes: 100}
	g := startGroup(t, simcluster.Config{NetworkLatency: 5 * time.Millisecond, ReadLatency: 10 * time.Millisecond, Options: options})
	g.nodes[2].Crash()
	g.commitKeys(1000)
	g.startLoad(50 * time.Millisecond)
	g.HealFaults()
	g.RunFor(20 * time.Second)
	if actualCount := g.nodes[2].GetStatus().StateTransferInstallCount; actualCount != 1 {
		t.Errorf("%d state transfers, expected 1", actualCount)
	}
	g.expectConvergence()
}

func TestStalledStateTransferRetainsNoOldEntries(t *testing.T) {
	const maxAge, largeChunkBytes = 20 * time.Second, 2000
	// The follower acknowledges each chunk after the lost one, so the transfer times out only if that is the last.
	for name, laterKeyCount := range map[string]int{"acknowledged without progress": 100, "repeated after timeouts": 0} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{Options: replica.Options{MaxRetainedLogAge: maxAge, CheckpointInterval: maxAge / 2, MessageBytes: 100}})
			leader, follower := g.nodes[0], g.nodes[2]
			follower.Crash()
			g.keySuffix = strings.Repeat("x", largeChunkBytes)
			g.commitKeys(1)
			if laterKeyCount > 0 {
				g.keySuffix = ""
				g.commitKeys(laterKeyCount)
			}
			g.startLoad(time.Second)
			g.RunFor(2 * maxAge)
			g.DropMessages(simcluster.MatchName("state-transfer-chunk"), func(m *simcluster.Message) bool { return len(m.Payload) >= largeChunkBytes })
			follower.Start()
			g.waitUntil("a state transfer begins", maxAge, func() bool { return leader.GetStatus().StateTransferSendCount > 0 })
			for range 3 {
				before := leader.GetStatus()
				g.RunFor(2 * maxAge)
				if after := leader.GetStatus(); after.FirstIndex <= before.LastIndex || after.StateTransferSendCount == before.StateTransferSendCount {
					t.Fatalf("FirstIndex is %d after %d state transfers, expected above %d and above %d",
						after.FirstIndex, after.StateTransferSendCount, before.LastIndex, before.StateTransferSendCount)
				}
			}
			g.expectConvergence()
		})
	}
}

func TestInstallationThatOutlastsTheStallTimeoutIsNotRepeatedIndefinitely(t *testing.T) {
	// The stall timeout starts at maxAge, and exceeds installDuration after two doublings.
	const maxAge, installDuration, expectedCount = 20 * time.Second, time.Minute, 3
	g := startGroup(t, simcluster.Config{Options: replica.Options{MaxRetainedLogAge: maxAge, CheckpointInterval: maxAge / 2}})
	follower := g.nodes[2]
	g.startLoad(time.Second)
	// The second catch-up must start with the original timeout.
	for catchUpIndex := range 2 {
		follower.Crash()
		g.RunFor(3 * maxAge)
		follower.Start()
		installCount := 0
		for ; installCount <= expectedCount && g.RunUntil(3*maxAge, follower.Store.IsInstalling); installCount++ {
			previousCount := follower.GetStatus().StateTransferInstallCount
			follower.SetDiskStalled(true)
			g.RunFor(installDuration)
			follower.SetDiskStalled(false)
			g.waitUntil("the state transfer is installed", maxAge, func() bool { return follower.GetStatus().StateTransferInstallCount > previousCount })
		}
		if installCount != expectedCount {
			t.Fatalf("catch-up %d has %d installations, expected %d", catchUpIndex, installCount, expectedCount)
		}
	}
	g.expectConvergence()
}

func TestFollowerWithSlowAppendsDoesNotRepeatStateTransfers(t *testing.T) {
	const maxAge, syncDelay = 10 * time.Second, 8 * time.Second
	g := startGroup(t, simcluster.Config{Options: replica.Options{MaxRetainedLogAge: maxAge, CheckpointInterval: maxAge / 2}})
	follower := g.nodes[2]
	g.startLoad(time.Second)
	follower.SetSyncDelay(syncDelay)
	g.RunFor(30 * maxAge)
	var violation error
	if installCount := follower.GetStatus().StateTransferInstallCount; installCount > 1 {
		violation = fmt.Errorf("%d state transfers, expected at most 1", installCount)
	}
	knownbug.ExpectFailure(t, "A very slow follower repeats state transfers", violation)
	follower.SetSyncDelay(0)
	g.RunFor(3 * maxAge)
	g.expectConvergence()
}
