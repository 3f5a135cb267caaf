package nemesis

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

const testShardCount = 4

// newTestNemesis returns a nemesis without processes, whose nodes all count as running.
func newTestNemesis(t *testing.T) *Nemesis {
	t.Helper()
	parsed, err := workload.Parse([]byte("name: test\nstreams: [{name: a, kind: purchase, count: 1}]"))
	if err != nil {
		t.Fatal(err)
	}
	n := &Nemesis{Timeline: NewTimeline(testShardCount)}
	if n.Plan, err = workload.NewPlan(parsed, testShardCount); err != nil {
		t.Fatal(err)
	}
	for address := range wire.Address(testShardCount * keyspace.ReplicaCount) {
		n.nodes = append(n.nodes, &nodeController{address: address})
	}
	return n
}

// newTestInjection draws the target of the fault with the given fields.
func newTestInjection(t *testing.T, n *Nemesis, fields string) *injection {
	t.Helper()
	parsed, err := workload.Parse([]byte("name: test\nstreams: [{name: a, kind: purchase, count: 1}]\nfaults: [{" + fields + "}]"))
	if err != nil {
		t.Fatal(err)
	}
	drawn := &injection{Fault: &parsed.Faults[0], nemesis: n, random: rand.New(rand.NewPCG(1, 1))}
	drawn.setNodes(n.drawTarget(t.Context(), drawn.Target, drawn.random))
	return drawn
}

func TestReachabilityUnderFaults(t *testing.T) {
	// The expected results are for shard 0 alone, shards 0 and 1, and shards 1 and 2.
	for _, testCase := range []struct {
		faults   []string
		expected [3]bool
	}{
		{[]string{`kind: kill, target: "zone:0"`}, [3]bool{true, true, true}},
		{[]string{`kind: kill, target: "zone:0"`, `kind: full_disk, target: "node:0.1"`}, [3]bool{false, false, true}},
		{[]string{`kind: kill, target: "zone:0"`, `kind: pause, target: "node:0.0"`}, [3]bool{true, true, true}},
		{[]string{`kind: slow_disk, target: all, delay: 1s`}, [3]bool{true, true, true}},
		{[]string{`kind: partition, target: "shard:0"`}, [3]bool{true, false, true}},
		{[]string{`kind: partition, target: "shard:0", direction: inbound`}, [3]bool{true, false, true}},
		{[]string{`kind: partition, target: "shard:0", clients: true`}, [3]bool{false, false, true}},
		{[]string{`kind: partition, target: "shard:0", scope: own_shard`}, [3]bool{false, false, true}},
		{[]string{`kind: partition, target: "node:0.0", scope: other_shards`}, [3]bool{true, true, true}},
		{[]string{`kind: partition, target: "zone:1"`}, [3]bool{true, true, true}},
		{[]string{`kind: partition, target: "zone:1"`, `kind: kill, target: "node:1.0"`}, [3]bool{true, false, false}},
		{[]string{`kind: partition, target: all, scope: other_shards`}, [3]bool{true, false, false}},
	} {
		n := newTestNemesis(t)
		for _, fields := range testCase.faults {
			n.Timeline.addInjection(newTestInjection(t, n, fields), func() time.Duration { return 0 })
		}
		var actual [3]bool
		for index, shards := range [][]keyspace.ShardID{{0}, {0, 1}, {1, 2}} {
			actual[index] = n.Timeline.IsReachable(shards, 1, 2)
		}
		if actual != testCase.expected {
			t.Errorf("%q: reachability is %v, expected %v", testCase.faults, actual, testCase.expected)
		}
	}
}

func TestRequestThatOverlapsFaultIsUnreachable(t *testing.T) {
	n := newTestNemesis(t)
	outage := newTestInjection(t, n, "kind: kill, target: all")
	n.Timeline.addInjection(outage, func() time.Duration { return 10 })
	n.Timeline.removeInjection(outage, func() time.Duration { return 20 })
	for interval, expected := range map[[2]time.Duration]bool{
		{0, 9}: true, {5, 10}: false, {12, 15}: false, {5, 25}: false, {19, 25}: false, {20, 25}: true,
	} {
		if actual := n.Timeline.IsReachable([]keyspace.ShardID{0}, interval[0], interval[1]); actual != expected {
			t.Errorf("interval %v: reachable is %t, expected %t", interval, actual, expected)
		}
	}
}

func TestOverlappingFaultsCompose(t *testing.T) {
	n := newTestNemesis(t)
	var actual admin.Faults
	for _, fields := range []string{
		`kind: partition, target: "node:0.0", scope: own_shard, direction: inbound`,
		`kind: partition, target: "zone:0", scope: other_shards, direction: outbound, clients: true`,
		"kind: clock_skew, target: all, offset: 1h", "kind: clock_skew, target: all, offset: -10m",
		"kind: delay, target: all, delay: 1ms, jitter: 2ms", "kind: delay, target: all, delay: 3ms",
	} {
		newTestInjection(t, n, fields).addFaults(0, &actual)
	}
	expected := admin.Faults{ClockOffset: 50 * time.Minute}
	expected.Network.DropInbound, expected.Network.DropOutbound = []wire.Address{1, 2}, []wire.Address{3, 4, 5, 6, 7, 8, 9, 10, 11}
	expected.Network.DropClientOutbound, expected.Network.Delay, expected.Network.DelayJitter = true, 4*time.Millisecond, 2*time.Millisecond
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("faults are %+v, expected %+v", actual, expected)
	}
}

func TestRandomTargets(t *testing.T) {
	n := newTestNemesis(t)
	for _, stopped := range []wire.Address{0, 1, 2, 3, 4} {
		n.nodes[stopped].isStopped.Store(true)
	}
	nodes := newTestInjection(t, n, `kind: kill, target: "random_nodes:99"`).nodes
	if len(nodes) != 3 || nodes[0].address != 5 || nodes[1].address.GetShard() != 2 || nodes[2].address.GetShard() != 3 {
		t.Errorf("random_nodes drew %d nodes, expected 1.2 and one each of shards 2 and 3", len(nodes))
	}

	n = newTestNemesis(t)
	stockShard, routeShard := n.Plan.GetHottestShards()
	excludedShards := slices.Compact([]keyspace.ShardID{stockShard, routeShard})
	nodes = newTestInjection(t, n, `kind: kill, target: "random_shards:99"`).nodes
	isExcluded := func(node *nodeController) bool { return slices.Contains(excludedShards, node.address.GetShard()) }
	if len(nodes) != (testShardCount-len(excludedShards))*keyspace.ReplicaCount || slices.ContainsFunc(nodes, isExcluded) {
		t.Errorf("random_shards drew %d nodes, expected all but those of shards %v", len(nodes), excludedShards)
	}
}
