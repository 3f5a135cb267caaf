package flow

import (
	"slices"
	"testing"
	"time"
)

const (
	testWakeInterval = 2 * time.Millisecond
	testLeaderCount  = 16
)

// relayModel is a relay whose nodes get new output as soon as it has written to them.
type relayModel struct {
	pacer Pacer
	now   time.Duration
	nodes []NodeSchedule
	queue []int
	// epochTimes has the starts of each node's epochs, and writeCounts the number of writes to it.
	epochTimes  [][]time.Duration
	writeCounts []int
}

func newRelayModel(activeCount int) *relayModel {
	m := &relayModel{pacer: NewPacer(testWakeInterval, testLeaderCount), now: time.Second, nodes: make([]NodeSchedule, activeCount)}
	for node := range activeCount {
		m.scheduleNode(node)
	}
	return m
}

func (m *relayModel) scheduleNode(node int) {
	m.pacer.ScheduleWrite(m.now, &m.nodes[node])
	m.queue = append(m.queue, node)
}

// runRounds lets the relay wake wakeDelay after each due time, and restarts the counts.
func (m *relayModel) runRounds(duration, wakeDelay time.Duration) {
	m.epochTimes, m.writeCounts = make([][]time.Duration, len(m.nodes)), make([]int, len(m.nodes))
	for endTime := m.now + duration; m.now < endTime; {
		dueTime := m.nodes[m.queue[0]].WriteTime
		m.now = max(m.now, dueTime)
		m.pacer.RecordWakeDelay(m.now, m.now-wakeDelay)
		var written []int
		for _, node := range m.queue {
			if m.nodes[node].WriteTime > m.now {
				break
			}
			if m.pacer.StartWrite(&m.nodes[node], len(m.queue)).StartsEpoch {
				m.epochTimes[node] = append(m.epochTimes[node], m.now)
			}
			m.writeCounts[node]++
			written = append(written, node)
		}
		m.queue = slices.Delete(m.queue, 0, len(written))
		for _, node := range written {
			m.scheduleNode(node)
		}
	}
}

func (m *relayModel) expectEpochs(t *testing.T, expectedDuration time.Duration, expectedWriteCount int) {
	t.Helper()
	for node, times := range m.epochTimes {
		duration := (times[len(times)-1] - times[0]) / time.Duration(len(times)-1)
		writeCount := (m.writeCounts[node] + len(times)/2) / len(times)
		if (duration-expectedDuration).Abs() > expectedDuration/20 || writeCount != expectedWriteCount {
			t.Errorf("node %d has epochs of %v with %d writes, expected %v and %d", node, duration, writeCount, expectedDuration, expectedWriteCount)
		}
	}
}

func TestEpochGrowsWithActiveLeaders(t *testing.T) {
	for _, activeCount := range []int{1, 4, testLeaderCount, 2 * testLeaderCount} {
		m := newRelayModel(activeCount)
		m.runRounds(time.Second, 0)
		m.expectEpochs(t, maxWakesPerEpoch*testWakeInterval*time.Duration(activeCount)/testLeaderCount, maxWakesPerEpoch)
	}
}

func TestFirstRoundOfBurstHasFullPace(t *testing.T) {
	m := newRelayModel(testLeaderCount)
	if first, last := m.nodes[0].WriteTime, m.nodes[testLeaderCount-1].WriteTime; first != m.now || last-first < testWakeInterval/2 {
		t.Errorf("writes from %v to %v after a burst at %v, expected them to start at once and to be staggered", first, last, m.now)
	}
	expected := Pace{WriteInterval: testWakeInterval, EpochDuration: maxWakesPerEpoch * testWakeInterval, StartsEpoch: true}
	if actual := m.pacer.StartWrite(&m.nodes[0], testLeaderCount); actual != expected {
		t.Errorf("first pace %+v, expected %+v", actual, expected)
	}
}

func TestBusyHostHasLongerEpochsWithOneWrite(t *testing.T) {
	const idleEpoch = maxWakesPerEpoch * testWakeInterval
	m := newRelayModel(testLeaderCount)
	for _, step := range []struct {
		wakeDelay, expectedEpoch time.Duration
		expectedWriteCount       int
	}{
		{idleWakeDelay * 9 / 4, idleEpoch * 3 / 2, 2},
		{4 * idleWakeDelay, 2 * idleEpoch, 1},
		{time.Hour, idleEpoch + maxEpochExtension, 1},
		{0, idleEpoch, maxWakesPerEpoch},
	} {
		m.runRounds(10*time.Second, step.wakeDelay)
		m.runRounds(2*time.Second, step.wakeDelay)
		m.expectEpochs(t, step.expectedEpoch, step.expectedWriteCount)
	}
}

func TestHostWithFewLeadersKeepsItsWritesDespiteStealTime(t *testing.T) {
	const leaderCount, coreCount = 4, 8
	m := newRelayModel(leaderCount)
	m.pacer.wakeInterval, m.pacer.leaderCount = GetWakeInterval(leaderCount, coreCount), leaderCount
	m.runRounds(time.Second, 4*idleWakeDelay)
	m.runRounds(time.Second, 4*idleWakeDelay)
	m.expectEpochs(t, 2*maxWakesPerEpoch*m.pacer.wakeInterval, maxWakesPerEpoch)
}

func TestEpochsOfBusyHostAreStaggered(t *testing.T) {
	m := newRelayModel(testLeaderCount)
	m.runRounds(2*time.Second, time.Millisecond)
	startCounts := map[time.Duration]int{}
	for _, startTime := range slices.Concat(m.epochTimes...) {
		if startTime > m.now-time.Second {
			if startCounts[startTime]++; startCounts[startTime] > testLeaderCount/4 {
				t.Fatalf("%d epochs start at %v, expected at most %d", startCounts[startTime], startTime, testLeaderCount/4)
			}
		}
	}
}

func TestStallAndPastShortageHardlyChangeThePace(t *testing.T) {
	const maxExpected = maxWakesPerEpoch * testWakeInterval * 5 / 4
	m := newRelayModel(testLeaderCount)
	m.runRounds(time.Second, 0)
	m.now += time.Second
	m.pacer.RecordWakeDelay(m.now, m.now-time.Second)
	if pace := m.pacer.StartWrite(&m.nodes[0], testLeaderCount); pace.EpochDuration > maxExpected {
		t.Errorf("pace %+v after one stall, expected an epoch of at most %v", pace, maxExpected)
	}
	m.runRounds(10*time.Second, time.Hour)
	m.now += 5 * time.Second
	m.pacer.ScheduleWrite(m.now, &NodeSchedule{})
	if pace := m.pacer.StartWrite(&m.nodes[0], testLeaderCount); pace.EpochDuration > maxExpected {
		t.Errorf("pace %+v after an idle period, expected an epoch of at most %v", pace, maxExpected)
	}
}

func TestRemoteWaitGrowsWithPeersWritten(t *testing.T) {
	for peerCount, expected := range map[int]time.Duration{1: packetCost, 9: 3 * packetCost} {
		pacer := NewPacer(testWakeInterval, testLeaderCount)
		pacer.RecordRemoteWrites(time.Second, peerCount)
		if wait := pacer.GetRemoteWriteTime() - time.Second; wait != expected || pacer.GetIdleTime() != 0 {
			t.Errorf("remote wait %v and local idle time %v after %d peers, expected %v and 0", wait, pacer.GetIdleTime(), peerCount, expected)
		}
	}
}

func TestEpochAllowsOneProposalUntilItIsOverdue(t *testing.T) {
	const proposalTime, duration = time.Second, 8 * time.Millisecond
	var node NodePace
	node.RecordPace(proposalTime, Pace{WriteInterval: duration / 2, EpochDuration: duration, StartsEpoch: true})
	usedNumber := node.GetEpoch(proposalTime).Number
	for _, startsEpoch := range []bool{false, true} {
		node.RecordPace(proposalTime, Pace{WriteInterval: duration / 2, EpochDuration: duration, StartsEpoch: startsEpoch})
		wait := node.GetEpoch(proposalTime).GetProposalTime(usedNumber, proposalTime) - proposalTime
		if startsEpoch != (wait == 0) || wait > 2*duration {
			t.Errorf("wait of %v after a write with StartsEpoch %t, expected 0 only in a new epoch, and at most %v", wait, startsEpoch, 2*duration)
		}
	}
}

func TestNodePaceEndsWhenRelayFallsSilent(t *testing.T) {
	var node NodePace
	pace := Pace{WriteInterval: 9 * time.Millisecond, EpochDuration: 9 * time.Millisecond}
	node.RecordPace(time.Second, pace)
	node.RecordClientFlush(time.Second)
	if node.MayFlushClients(time.Second) || node.GetEpoch(time.Second).Duration != pace.EpochDuration {
		t.Errorf("the node is not paced right after %+v", pace)
	}
	if flushTime := node.GetPauseEnd(true); !node.MayFlushClients(flushTime) || flushTime > time.Second+pace.EpochDuration/2 {
		t.Errorf("deferred responses wait until %v, expected at most half an epoch", flushTime)
	}
	if later := time.Second + 3*pace.EpochDuration; node.GetPauseEnd(false) > later || node.GetEpoch(later).Duration != 0 {
		t.Errorf("the node is still paced at %v, expected no pace", later)
	}
}
