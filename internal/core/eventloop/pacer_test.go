package eventloop

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const testShardCount = 64

// simulateTraffic delivers one message of kind in every 50 us, from senderCount shards in turn, for
// 200 ms from start. It returns the last pause.
func simulateTraffic(p *pacer, start time.Duration, kind wire.Kind, senderCount int) (pause time.Duration) {
	var nextStart time.Duration
	for index := range 4000 {
		now := start + time.Duration(index)*50*time.Microsecond
		p.recordMessage(wire.GetNodeAddress(keyspace.ShardID(index%senderCount), 0), []byte{byte(kind)})
		if now >= nextStart {
			nextStart = p.endIteration(now)
			pause = nextStart - now
		}
	}
	return pause
}

func TestPaceFollowsFanIn(t *testing.T) {
	options := PacingOptions{MaxPace: 3 * time.Millisecond, PacePerShard: 100 * time.Microsecond}
	p := newPacer(options, testShardCount)
	for index, c := range []struct {
		name          string
		kind          wire.Kind
		senderCount   int
		expectedPause time.Duration
	}{
		{"many messages from few shards", wire.FirstShardKind, unpacedShardCount, 0},
		{"ten further shards", wire.FirstShardKind, unpacedShardCount + 10, time.Millisecond},
		{"all shards", wire.FirstShardKind, testShardCount, options.MaxPace},
		{"a follower's traffic", wire.FirstGroupKind, testShardCount, 0},
	} {
		if pause := simulateTraffic(&p, time.Duration(index)*time.Second, c.kind, c.senderCount); pause != c.expectedPause {
			t.Errorf("%s: pause %v, expected %v", c.name, pause, c.expectedPause)
		}
	}
}

func TestLightLoadHalvesThePauseButNotTheEntryInterval(t *testing.T) {
	for name, c := range map[string]struct {
		options                  PacingOptions
		runningCount             int
		wakeDelay, expectedPause time.Duration
	}{
		"light":        {runningCount: lightRunningCount - 1, expectedPause: DefaultMaxPace / 2},
		"heavy":        {runningCount: lightRunningCount + 1, expectedPause: DefaultMaxPace},
		"late wake-up": {wakeDelay: 2 * time.Millisecond, expectedPause: DefaultMaxPace},
		"disabled":     {options: PacingOptions{DisableHalfPace: true}, expectedPause: DefaultMaxPace},
	} {
		p := newPacer(c.options, testShardCount)
		for range 400 {
			p.recordRunningCount(c.runningCount)
			p.recordDelays(c.wakeDelay, 0)
		}
		pause := simulateTraffic(&p, 0, wire.FirstShardKind, testShardCount)
		if interval := p.getProposalInterval(0); pause != c.expectedPause || interval != 3*DefaultMaxPace {
			t.Errorf("%s: pause %v and entry interval %v, expected %v and %v", name, pause, interval, c.expectedPause, 3*DefaultMaxPace)
		}
	}
}

func TestDisabledPacerNeverPauses(t *testing.T) {
	p := newPacer(PacingOptions{DisablePacing: true}, testShardCount)
	if simulateTraffic(&p, 0, wire.FirstShardKind, testShardCount); p.pacedIterations != 0 {
		t.Errorf("%d paced iterations, expected 0", p.pacedIterations)
	}
}

func TestPaceStretchesWhilePausesEndLate(t *testing.T) {
	p := newPacer(PacingOptions{}, testShardCount)
	for index, c := range []struct{ wakeDelay, voteDelay, minPause, maxPause time.Duration }{
		{1500 * time.Microsecond, time.Second, 11 * time.Millisecond, 12 * time.Millisecond},
		{time.Second, time.Second, maxStretchedPace - time.Millisecond, maxStretchedPace},
		{time.Second, 100 * time.Millisecond, 20 * time.Millisecond, 20 * time.Millisecond},
		{time.Millisecond, time.Second, 2 * time.Millisecond, 2 * time.Millisecond},
	} {
		for range 400 {
			p.recordDelays(c.wakeDelay, c.voteDelay)
		}
		start := time.Duration(index) * 2 * time.Second
		for offset := range 8 {
			simulateTraffic(&p, start+time.Duration(offset)*200*time.Millisecond, wire.FirstShardKind, testShardCount)
		}
		if pause := p.pace; pause < c.minPause || pause > c.maxPause {
			t.Errorf("wake delay %v, vote delay %v: pause %v, expected %v to %v", c.wakeDelay, c.voteDelay, pause, c.minPause, c.maxPause)
		}
	}
}

func TestEntriesOfDenseHostFollowCommitLatency(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ maxPace, commitLatency, expected time.Duration }{
		{DefaultMaxPace, time.Second, 6 * ms}, {14 * ms, 14 * ms, 42 * ms}, {14 * ms, 20 * ms, 60 * ms}, {14 * ms, time.Second, 78 * ms},
	} {
		p := newPacer(PacingOptions{MaxPace: c.maxPace, PacePerShard: c.maxPace}, testShardCount)
		simulateTraffic(&p, 0, wire.FirstShardKind, testShardCount)
		if interval := p.getProposalInterval(c.commitLatency); interval != c.expected {
			t.Errorf("max_pace %v, commit latency %v: entry interval %v, expected %v", c.maxPace, c.commitLatency, interval, c.expected)
		}
	}
}
