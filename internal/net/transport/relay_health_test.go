package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// slowLinkDelay is far above the jitter of a busy machine. A round trip of twice that is below the segment timeout.
const slowLinkDelay = 80 * time.Millisecond

// newSlowRelayTest has a segment timeout of 500 ms.
func newSlowRelayTest(t *testing.T, hosts ...string) *relayTest {
	return newRelayTest(t, Config{WakeInterval: maxRelayInterval}, hosts...)
}

// exchangeUntil is sendUntil with messages in both directions.
func (r *relayTest) exchangeUntil(description string, condition func() bool) {
	r.t.Helper()
	r.sendUntil(description, func() bool {
		for _, destination := range r.destinations {
			r.nodes[destination].Send(0, makeMessage(wire.FirstShardKind, 0))
		}
		return condition()
	})
}

func (r *relayTest) setLinkDelay(address wire.Address, delay time.Duration) {
	requireNoError(r.t, r.nodes[getNode(address)].SetFaults(Faults{Delay: delay}))
}

func TestSlowRelayIsLeft(t *testing.T) {
	for _, position := range []string{"only", "entry", "exit"} {
		t.Run(position, func(t *testing.T) {
			t.Parallel()
			hosts := []string{"127.0.0.1", "localhost", "localhost"}
			if position == "only" {
				hosts = hosts[:1]
			}
			r := newSlowRelayTest(t, hosts...)
			window := r.getWindow(r.destinations[0])
			slow := window.route.entry
			if position == "exit" {
				slow = window.route.exit
			}
			r.setLinkDelay(slow.address, slowLinkDelay)
			r.exchangeUntil("a substitute replaces the relay, which is not suspended", func() bool {
				return window.route.entry != slow && window.route.exit != slow && slow.suspendTime == 0
			})
			r.waitForAllMessages()
		})
	}
}

func TestAvoidedRelayReturnsIfItsSubstitutesAreSlower(t *testing.T) {
	r := newSlowRelayTest(t)
	window, candidates := r.getWindow(r.destinations[0]), r.source.router.routes.groups[0].candidates
	r.setLinkDelay(candidates[0].address, slowLinkDelay)
	r.setLinkDelay(candidates[1].address, slowLinkDelay)
	r.exchangeUntil("the last candidate is in use", func() bool { return window.route.exit == candidates[2] })
	r.setLinkDelay(candidates[0].address, 0)
	r.setLinkDelay(candidates[2].address, slowLinkDelay)
	r.exchangeUntil("the first candidate is in use", func() bool { return window.route.exit == candidates[0] })
	r.waitForAllMessages()
}

func TestAnswerToProbeSetsNoPace(t *testing.T) {
	r := newSlowRelayTest(t)
	prober := r.nodes[len(r.nodes)-1]
	relay := prober.router.routes.groups[0].candidates[1]
	r.waitUntil("the substitute is measured", func() bool {
		prober.router.sendRelayProbe(readClock(), relay, relay)
		return relay.health.meter.GetLatency(readClock()).IsKnown
	})
	if epoch := prober.GetEpoch(); epoch != (flow.Epoch{}) {
		t.Errorf("epoch %+v after answers to probes, expected none", epoch)
	}
}

func TestEquallySlowRelaysAreKept(t *testing.T) {
	r := newSlowRelayTest(t)
	candidates := r.source.router.routes.groups[0].candidates
	r.exchangeUntil("the relay in use is measured", func() bool { return candidates[0].health.meter.GetLatency(readClock()).IsKnown })
	for _, relay := range candidates {
		r.setLinkDelay(relay.address, slowLinkDelay)
	}
	// A busy machine may have caused a report before the delay.
	candidates[0].health.backoff, candidates[1].health.backoff = health.Backoff{}, health.Backoff{}
	r.exchangeUntil("all candidates are measured", func() bool {
		return !slices.ContainsFunc(candidates, func(relay *relayState) bool { return !relay.health.meter.GetLatency(readClock()).IsKnown })
	})
	candidates[0].slowReportEnd, candidates[1].slowReportEnd = 0, 0
	endTime := readClock() + 5*slowRelayDuration
	r.exchangeUntil("a report would be due", func() bool { return readClock() > endTime })
	if candidates[0].slowReportEnd != 0 || candidates[1].slowReportEnd != 0 {
		t.Errorf("the relays are avoided until %v and %v, expected no report", candidates[0].slowReportEnd, candidates[1].slowReportEnd)
	}
}

const simulatedDelayStart = 3 * time.Second

// simulateRelayDelay reports whether the source ever calls a relay slow, if the first slowCount get a delay at simulatedDelayStart.
// Before that the substitutes are measured until substituteEnd. It has its own clock, and sends nothing.
func (r *relayTest) simulateRelayDelay(slowCount int, substituteEnd time.Duration) (hasReport bool) {
	const probeInterval, fastRoundTrip = 75 * time.Millisecond, 200 * time.Microsecond
	router, startTime := r.source.router, readClock()
	group := &router.routes.groups[0]
	for _, relay := range group.candidates {
		relay.health = relayHealth{}
	}
	group.route.exit = group.candidates[0]
	for elapsed := time.Duration(0); elapsed < 3*simulatedDelayStart && !hasReport; elapsed += probeInterval {
		now := startTime + elapsed
		needsComparison := elapsed < substituteEnd || group.route.exit.health.meter.GetLatency(now).GetMean() >= slowRelayMargin
		for index, relay := range group.candidates {
			roundTrip := fastRoundTrip
			if elapsed >= simulatedDelayStart && index < slowCount {
				roundTrip += 2 * slowLinkDelay
			}
			if index == 0 || needsComparison {
				relay.health.meter.RecordSample(now-roundTrip, now)
			}
		}
		router.judgeRelays(now, group)
		hasReport = router.getSlowRelayFlags(now) != 0
	}
	return hasReport
}

// Unlike TestEquallySlowRelaysAreKept, this also rejects a report before all candidates are measured.
func TestNewDelayOfAllRelaysCausesNoReport(t *testing.T) {
	r := newSlowRelayTest(t)
	for _, substituteEnd := range []time.Duration{simulatedDelayStart, simulatedDelayStart - time.Second, 0} {
		for slowCount, expected := range map[int]bool{1: true, candidatesPerRelay: false} {
			if hasReport := r.simulateRelayDelay(slowCount, substituteEnd); hasReport != expected {
				t.Errorf("hasReport is %t with %d slow relays and substitutes measured until %v, expected %t", hasReport, slowCount, substituteEnd, expected)
			}
		}
	}
}

// A narrow link makes every segment late, although acknowledgements keep arriving.
func TestRelayThatDeliversItsQueueIsNotSuspended(t *testing.T) {
	r := newSlowRelayTest(t)
	router, l := r.source.router, r.source.getLink(r.destinations[0])
	r.waitUntil("all segments are acknowledged", func() bool { return router.nextScanTime == never })
	relay, now := l.outbound.route.exit, readClock()
	firstSequence := l.outbound.firstSequence
	for range 10 {
		now += time.Millisecond
		router.sendSegment(now, l, nil)
	}
	for index := range uint32(8) {
		now += minRemoteSegmentTimeout
		router.handleHeader(now, l, &frameHeader{flags: flagAcknowledgement, acknowledged: firstSequence + index})
		if router.scanLinks(now, now); relay.suspendTime != 0 || len(l.outbound.segments) != 9-int(index) {
			t.Fatalf("suspension at %v and %d retained segments after acknowledgement %d, expected none and %d", relay.suspendTime, len(l.outbound.segments), index, 9-index)
		}
	}
	now += maxSegmentTimeout
	if router.scanLinks(now, now); relay.suspendTime == 0 {
		t.Errorf("the relay is in use after %v of silence, expected its suspension", maxSegmentTimeout)
	}
}

// At the start of a cluster a relay's process may not listen yet, or its handshakes may be slow.
func TestRelayThatHasNeverDeliveredIsSuspendedBriefly(t *testing.T) {
	r := newRelayTest(t, Config{})
	candidates, now := r.source.router.routes.getGroup(0).candidates, readClock()
	candidates[0].progressTime, candidates[2].progressTime = now, 0
	for index, expected := range map[int]time.Duration{0: relayProbeInterval, 2: firstRelayProbeInterval} {
		relay := candidates[index]
		// The start of this test's own cluster may have suspended it.
		relay.suspendTime, relay.probeInterval = 0, 0
		r.source.router.suspendRelay(now, relay)
		if actual := relay.nextProbeTime - now; actual != expected {
			t.Errorf("candidate %d is probed after %v, expected %v", index, actual, expected)
		}
		r.source.router.handleRelayAnswer(now+expected+time.Millisecond, &frameHeader{source: getNode(relay.address), sequence: uint32(makeTimestamp(now + expected + time.Millisecond))})
		if relay.suspendTime != 0 {
			t.Errorf("candidate %d is suspended after its answer, expected it to resume", index)
		}
	}
}

// Only its leader hears a follower, so following its report would divide a group between two relays, which both start epochs.
func TestReportFromOwnShardIsIgnored(t *testing.T) {
	r := newSlowRelayTest(t)
	router := r.source.router
	relay := router.routes.groups[0].candidates[0]
	for reporter, isExpected := range map[wire.Address]bool{1: false, r.destinations[0]: true} {
		now := readClock()
		relay.slowReportEnd = 0
		router.handleHeader(now, router.getLink(reporter), &frameHeader{flags: flagFirstRelaySlow})
		if router.routes.updateAvoidedRelays(now); relay.isAvoided != isExpected {
			t.Errorf("isAvoided is %v on 0.0 after a report from %v, expected %v", relay.isAvoided, reporter, isExpected)
		}
	}
}
