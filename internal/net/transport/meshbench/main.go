//go:build linux

// Meshbench measures the transport alone. It starts one process per node on loopback. Each leader
// replicates a batch to its followers and exchanges messages with all other leaders, in a paced loop.
package main

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

const (
	messagesPerPurchase   = 10
	messageBytes          = 60
	batchBytesPerPurchase = 500
	warmUpDuration        = 2 * time.Second
)

var (
	shardCount    = flag.Int("shards", 48, "number of shards")
	hostCount     = flag.Int("hosts", 1, "number of loopback IP addresses to spread the nodes over")
	purchaseRate  = flag.Float64("rate", 250_000, "purchases a second")
	pace          = flag.Duration("pace", 2*time.Millisecond, "interval of a leader's loop")
	roundTrip     = flag.Duration("round-trip", time.Millisecond, "injected round trip")
	duration      = flag.Duration("duration", 3*time.Second, "measured time")
	useGoroutines = flag.Bool("goroutines", false, "use the goroutine poller")
	disableRelays = flag.Bool("direct", false, "disable relays")
	relayCount    = flag.Int("relays", 0, "relays per host")
	relayInterval = flag.Duration("relay-interval", 0, "cycle time of a relay")

	self          = flag.Int("node", -1, "internal: the node to run")
	nodeAddresses = flag.String("addresses", "", "internal: all addresses")
	startTime     = flag.Int64("start", 0, "internal: start of the measured time, in Unix nanoseconds")
)

// result is a node's cumulative cost at one moment.
type result struct {
	CPUTime     time.Duration
	SwitchCount int64
	Statistics  transport.Statistics
}

type report struct {
	Before, After result
	Latencies     []time.Duration
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	flag.Parse()
	if *self >= 0 {
		requireNoError(json.NewEncoder(os.Stdout).Encode(runNode()))
		return
	}
	printSummary(runCluster())
}

func runCluster() []report {
	var addresses []string
	var listeners []*os.File
	for node := range *shardCount * keyspace.ReplicaCount {
		// Runs of three shards share three hosts, so that each host has leaders.
		shardGroup := node / (keyspace.ReplicaCount * keyspace.ReplicaCount)
		host := (shardGroup*keyspace.ReplicaCount + node%keyspace.ReplicaCount) % *hostCount
		listener := requireValue(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+host))}))
		addresses, listeners = append(addresses, listener.Addr().String()), append(listeners, requireValue(listener.File()))
		requireNoError(listener.Close())
	}
	start := strconv.FormatInt(time.Now().Add(warmUpDuration).UnixNano(), 10)
	var decoders []*json.Decoder
	for node, listener := range listeners {
		command := exec.Command(os.Args[0], append(os.Args[1:],
			"-node", strconv.Itoa(node), "-addresses", strings.Join(addresses, ","), "-start", start)...)
		command.Env = append([]string{"GOMAXPROCS=2"}, os.Environ()...)
		command.ExtraFiles, command.Stderr = []*os.File{listener}, os.Stderr
		decoders = append(decoders, json.NewDecoder(requireValue(command.StdoutPipe())))
		requireNoError(command.Start())
	}
	reports := make([]report, len(decoders))
	for node, decoder := range decoders {
		requireNoError(decoder.Decode(&reports[node]))
	}
	return reports
}

func printSummary(reports []report) {
	var cpuTime time.Duration
	var switchCount int64
	var writeCount, fallbackCount uint64
	latencies := []time.Duration{0}
	for _, r := range reports {
		cpuTime += r.After.CPUTime - r.Before.CPUTime
		switchCount += r.After.SwitchCount - r.Before.SwitchCount
		writeCount += r.After.Statistics.Writes - r.Before.Statistics.Writes
		fallbackCount += r.After.Statistics.RelayFallbacks - r.Before.Statistics.RelayFallbacks
		latencies = append(latencies, r.Latencies...)
	}
	slices.Sort(latencies)
	seconds := duration.Seconds()
	fmt.Printf("cores %.2f  switches/s %.0f  writes/s %.0f  fallbacks %d  one-way p50 %v p99 %v\n",
		cpuTime.Seconds()/seconds, float64(switchCount)/seconds, float64(writeCount)/seconds, fallbackCount,
		latencies[len(latencies)/2].Round(10*time.Microsecond), latencies[len(latencies)*99/100].Round(10*time.Microsecond))
}

type node struct {
	address     wire.Address
	transport   *transport.Transport
	isLeader    bool
	isMeasuring bool
	report      report
}

func getLeader(shard keyspace.ShardID) wire.Address {
	return wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
}

func runNode() report {
	n := &node{address: wire.Address(*self)}
	n.isLeader = n.address == getLeader(n.address.GetShard())
	locations := requireValue(placement.ParseBinaryAddresses(strings.Split(*nodeAddresses, ",")))
	n.transport = requireValue(transport.New(transport.Config{
		Placement: placement.NewTable(locations), Self: n.address, EnableFaultInjection: true,
		Listener: requireValue(net.FileListener(os.NewFile(3, "listener"))),
		Options: transport.Options{
			UseGoroutinePoller: *useGoroutines, DisableRelays: *disableRelays,
			RelayCount: *relayCount, RelayInterval: *relayInterval,
		},
	}))
	requireNoError(n.transport.SetFaults(transport.Faults{RoundTrip: *roundTrip}))
	start := time.Unix(0, *startTime)
	n.runUntil(start)
	n.report.Before, n.isMeasuring = n.measureCost(), true
	n.runUntil(start.Add(*duration))
	n.report.After, n.isMeasuring = n.measureCost(), false
	n.runUntil(time.Now().Add(200 * time.Millisecond)) // until the others have measured
	return n.report
}

func (n *node) measureCost() result {
	var usage syscall.Rusage
	requireNoError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return result{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Nvcsw + usage.Nivcsw, n.transport.GetStatistics()}
}

func (n *node) runUntil(end time.Time) {
	purchasesPerIteration := *purchaseRate / float64(*shardCount) * pace.Seconds()
	batch := make([]byte, 1+int(purchasesPerIteration*batchBytesPerPurchase))
	batch[0] = byte(wire.FirstGroupKind)
	for time.Now().Before(end) {
		if !n.isLeader {
			n.transport.Poll(time.Until(end), n)
			n.transport.Flush()
			continue
		}
		nextIteration := time.Now().Add(*pace)
		n.transport.Poll(0, n)
		n.sendMessages(int(purchasesPerIteration*messagesPerPurchase+rand.Float64()), batch)
		for time.Now().Before(nextIteration) {
			n.transport.PollUrgent(time.Until(nextIteration), n)
		}
	}
}

func (n *node) sendMessages(messageCount int, batch []byte) {
	message := [messageBytes]byte{byte(wire.FirstShardKind)}
	binary.LittleEndian.PutUint64(message[1:], uint64(time.Now().UnixNano()))
	for range messageCount {
		if leader := getLeader(keyspace.ShardID(rand.IntN(*shardCount))); leader != n.address {
			n.transport.Send(leader, message[:])
		}
	}
	for replica := range keyspace.ReplicaCount {
		if follower := wire.GetNodeAddress(n.address.GetShard(), replica); follower != n.address {
			n.transport.Send(follower, batch)
		}
	}
	n.transport.Flush()
}

func (n *node) HandleMessage(from wire.Address, payload []byte) {
	switch {
	case !n.isLeader:
		n.transport.Send(from, payload[:1])
	case n.isMeasuring && wire.Kind(payload[0]) == wire.FirstShardKind && rand.IntN(64) == 0:
		sendTime := time.Unix(0, int64(binary.LittleEndian.Uint64(payload[1:])))
		n.report.Latencies = append(n.report.Latencies, time.Since(sendTime))
	}
}

func (n *node) HandleDisconnect(wire.Address) {}
