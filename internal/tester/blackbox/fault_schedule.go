package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

// scope reports whether a fault that targets the node drawn also affects node.
type scope func(drawn, node nodeNumber) bool

func isSameNode(drawn, node nodeNumber) bool  { return node == drawn }
func isSameZone(drawn, node nodeNumber) bool  { return node.getZone() == drawn.getZone() }
func isSameShard(drawn, node nodeNumber) bool { return node.getShard() == drawn.getShard() }
func isInFirstZone(_, node nodeNumber) bool   { return node.getZone() == 0 }
func isAnyNode(_, _ nodeNumber) bool          { return true }

type faultKind struct {
	verify.Fault
	scope       scope
	minDuration time.Duration
	// inject returns once the fault has ended, except that nodes may still need a start.
	inject func(*injector, context.Context, []nodeNumber) error
}

// faultKinds has only faults that docs/guarantees.md lists as tolerated.
var faultKinds = []faultKind{
	{verify.Fault{Name: "kill-leader", KeepsMajorities: true}, isSameNode, time.Second, (*injector).killNodes},
	{verify.Fault{Name: "kill-zone", KeepsMajorities: true}, isSameZone, time.Second, (*injector).killNodes},
	{verify.Fault{Name: "kill-shard"}, isSameShard, time.Second, (*injector).killNodes},
	{verify.Fault{Name: "power-loss"}, isAnyNode, time.Second, (*injector).cutPower},
	{verify.Fault{Name: "exclusion"}, isSameZone, 10 * time.Second, (*injector).excludeNodes},
	{verify.Fault{Name: "pause-zone", KeepsMajorities: true}, isSameZone, time.Second, (*injector).pauseNodes},
	{verify.Fault{Name: "pause-shard"}, isSameShard, time.Second, (*injector).pauseNodes},
	{verify.Fault{Name: "partition-zone", KeepsMajorities: true}, isSameZone, time.Second, (*injector).isolateNodes},
	{verify.Fault{Name: "partition-shard", IsolatesOneShard: true}, isSameShard, 4 * time.Second, (*injector).isolateNodesFromClients},
	{verify.Fault{Name: "partition-one-way", KeepsMajorities: true}, isSameNode, time.Second, (*injector).dropInbound},
	{verify.Fault{Name: "empty-disk", KeepsMajorities: true}, isSameZone, time.Second, (*injector).wipeDisks},
	{verify.Fault{Name: "old-disk", KeepsMajorities: true}, isSameNode, time.Second, (*injector).rollBackDisk},
	{verify.Fault{Name: "slow-disk", KeepsMajorities: true}, isSameNode, time.Second, (*injector).delaySyncs},
	{verify.Fault{Name: "clock-skew", KeepsMajorities: true}, isSameZone, time.Second, (*injector).skewClocks},
	{verify.Fault{Name: "rolling-restart", KeepsMajorities: true}, isAnyNode, time.Second, (*injector).restartNodes},
	{verify.Fault{Name: "move", KeepsMajorities: true}, isInFirstZone, time.Second, (*injector).moveZone},
}

// runFaults injects one fault at a time, until each selected kind has occurred and settings.duration has passed.
func (i *injector) runFaults(ctx context.Context) error {
	pattern, err := regexp.Compile(i.settings.faults)
	if err != nil {
		return fmt.Errorf("-faults: %w", err)
	}
	kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return !pattern.MatchString(kind.Name) })
	if len(kinds) == 0 {
		return fmt.Errorf("-faults is %q, which matches no fault of docs/tester.md", i.settings.faults)
	}
	i.recorder.record.ShardCount = i.settings.shardCount
	i.random = rand.New(rand.NewPCG(i.settings.seed, 1))
	i.random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
	for index := 0; sleepFor(ctx, 2*time.Second) && (index < len(kinds) || i.recorder.getElapsed() < i.settings.duration); index++ {
		kind := kinds[index%len(kinds)]
		if counts := i.settings.shardCounts; len(counts) > 0 {
			err = i.reshardDuringFault(ctx, counts[index%len(counts)], kind)
		} else {
			err = i.runFault(ctx, kind)
		}
		if err != nil {
			return fmt.Errorf("fault %s: %w", kind.Name, err)
		}
	}
	return ctx.Err()
}

// runFault returns once all nodes are ready again, so that no two replicas of a shard lack data at once.
func (i *injector) runFault(ctx context.Context, kind faultKind) error {
	shard := i.random.IntN(i.shardCount)
	preferredLeader := nodeNumber(shard*replicaCount + shard%replicaCount)
	targets := i.selectNodes(func(node nodeNumber) bool { return kind.scope(preferredLeader, node) })
	i.faultDuration = kind.minDuration + time.Duration(i.random.IntN(2500))*time.Millisecond
	// The verifier knows the shard of a key only in the initial slot map.
	if len(i.settings.shardCounts) == 0 && !slices.ContainsFunc(targets, func(node nodeNumber) bool { return !isSameShard(preferredLeader, node) }) {
		kind.Shard = &shard
	}
	i.faultStart = i.recorder.getElapsed()
	log.Printf("%.1fs: %s of %v", i.faultStart.Seconds(), kind.Name, targets)
	err := kind.inject(i, ctx, targets)
	i.recordFault(kind.Fault)
	if err := errors.Join(err, i.startStoppedNodes(ctx)); err != nil {
		return err
	}
	allNodes := i.selectNodes(func(nodeNumber) bool { return true })
	return retryStep(ctx, func() error { return i.sendAdminRequests(ctx, allNodes, http.MethodGet, "/readyz", "") })
}

// recordFault records fault as lasting from faultStart until now, which becomes the next faultStart.
func (i *injector) recordFault(fault verify.Fault) {
	fault.Interval = i.recorder.getIntervalSince(i.faultStart)
	i.recorder.record.Faults, i.faultStart = append(i.recorder.record.Faults, fault), fault.End
}
