package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

const maxZoneLossLatency = 420 * time.Millisecond

func isRelayed(message *simcluster.Message) bool {
	return wire.Kind(message.Payload[0]) >= wire.FirstShardKind
}

// Each hop through a relay of the zone has the delay too.
func TestPeakSurvivesADelayInOneZone(t *testing.T) {
	p := startPeakLoad(t)
	startTime, zone := p.GetTime(), p.ListZone(0)
	for _, node := range zone {
		node.SetLinkDelay(30 * time.Millisecond)
	}
	addresses := getAddresses(zone...)
	p.DelayMessages(180*time.Millisecond, isRelayed, simcluster.MatchFrom(addresses...), simcluster.MatchTo(addresses...))
	p.DelayMessages(90*time.Millisecond, isRelayed, simcluster.MatchFrom(addresses...))
	p.DelayMessages(90*time.Millisecond, isRelayed, simcluster.MatchTo(addresses...))
	p.finishLoad(1500 * time.Millisecond)
	p.expectLatency(startTime+1100*time.Millisecond, 40*time.Millisecond)
}

// No leader can avoid it, and the windows carry a fraction of the rate meanwhile.
func TestPeakOutlastsAShortDelayOfAllLinks(t *testing.T) {
	p := startPeakLoad(t)
	delay := p.DelayMessages(150*time.Millisecond, isRelayed)
	p.RunFor(1500 * time.Millisecond)
	delay.Remove()
	p.finishLoad(500 * time.Millisecond)
}

// On hosts without spare CPU time the followers wait 100 ms longer.
func TestPeakSurvivesTheSilentLossOfAZone(t *testing.T) {
	p := startPeakLoad(t)
	for _, node := range p.GetNodes() {
		node.Replica.SetHostLoad(node.GetClock(), health.HostLoad{SparePercent: 5, UsedCores: 0.3, CoreCount: 8})
	}
	p.RunFor(100 * time.Millisecond)
	for _, node := range p.ListZone(0) {
		node.Pause()
	}
	p.finishLoad(time.Second)
	p.expectLatency(0, maxZoneLossLatency)
}

func TestPeakHardlyNoticesAHandOver(t *testing.T) {
	p := startPeakLoad(t)
	startTime := p.GetTime()
	for _, node := range p.ListZone(0) {
		node.Replica.BeginHandOver()
		node.Wake()
	}
	p.finishLoad(time.Second)
	p.expectLatency(startTime-100*time.Millisecond, 45*time.Millisecond)
}

// Each process runs for a quarter of every 10 ms, which adds only 3 ms to a probe's round trip.
func TestPeakLeavesAThrottledZone(t *testing.T) {
	p := startPeakLoad(t)
	startTime := p.GetTime()
	for _, node := range p.ListZone(1) {
		node.StartStalls(2500*time.Microsecond, 7500*time.Microsecond)
	}
	p.finishLoad(3 * time.Second)
	p.expectLatency(startTime+2700*time.Millisecond, 40*time.Millisecond)
}

// The limits must grow to twenty times their use, which takes seconds. Their first slow samples look like queueing.
func TestPeakRecoversFromALastingDelayOfAllLinks(t *testing.T) {
	p := startPeakLoad(t)
	p.DelayMessages(75 * time.Millisecond)
	p.RunFor(6500 * time.Millisecond)
	p.firstCheckedIndex = len(p.purchases)
	p.finishLoad(500 * time.Millisecond)
}

// The host has one leader and two followers, as one of twelve does. Its link carries half of what they sent before.
func TestPeakSurvivesANarrowLinkAtOneHost(t *testing.T) {
	p := startPeakLoad(t)
	host := []*simcluster.Node{p.GetGroup(0)[0], p.GetGroup(1)[0], p.GetGroup(2)[0]}
	const sampleDuration = 200 * time.Millisecond
	sent, byteCount := p.ObserveMessages(simcluster.MatchFrom(getAddresses(host...)...)), 0
	p.RunFor(sampleDuration)
	sent.Remove()
	for _, message := range sent.Messages {
		byteCount += len(message.Payload)
	}
	startTime := p.GetTime()
	simcluster.LimitBandwidth(byteCount*int(time.Second/sampleDuration)/2, host...)
	p.finishLoad(3 * time.Second)
	p.expectLatency(startTime+2500*time.Millisecond, 40*time.Millisecond)
	var violation error
	if slowest := p.findSlowest(startTime, p.GetTime()); slowest.latency > maxZoneLossLatency {
		violation = fmt.Errorf("a purchase took %v, expected at most the %v after the silent loss of a zone", slowest.latency, maxZoneLossLatency)
	}
	knownbug.ExpectFailure(t, "Slow machines can cause refusals at peak", violation)
}

// The shards have been silent for longer than a client remembers their rate, and stall once more after their first answers.
func TestPeakIsNotRefusedAsOverloadedAfterAPowerLoss(t *testing.T) {
	const outageDuration, stallDuration, discoveryDuration = 3500 * time.Millisecond, 1200 * time.Millisecond, 200 * time.Millisecond
	p := startPeakLoad(t)
	for _, node := range p.GetNodes() {
		node.LosePower()
	}
	p.RunFor(outageDuration)
	for _, node := range p.GetNodes() {
		node.Start()
	}
	responses := p.ObserveMessages(simcluster.MatchName("commit-response"))
	if !p.RunUntil(peakTimeout, func() bool { return len(responses.Messages) > 100 }) {
		t.Fatalf("%d commits were answered within %v of the start, expected more than 100", len(responses.Messages), peakTimeout)
	}
	responses.Remove()
	slowResponses := p.DeferMessages(simcluster.MatchName("commit-response"))
	// A shard is unreachable until the client's next probe.
	p.RunFor(discoveryDuration)
	p.firstCheckedIndex = len(p.purchases)
	p.RunFor(stallDuration - discoveryDuration)
	slowResponses.Release()
	p.finishLoad(500 * time.Millisecond)
}
