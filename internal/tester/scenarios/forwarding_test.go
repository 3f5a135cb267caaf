package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// matchEnvelopes selects the messages on their way to or from a forwarder, except the probes of paths.
func matchEnvelopes(m *simcluster.Message) bool {
	return wire.Kind(m.Payload[0]).IsForwarding() && m.GetName() != "forwarding"
}

// linkFailures has the filters that drop the messages between two addresses, in one direction or both.
var linkFailures = map[string]func(a, b wire.Address) []simcluster.Filter{
	"both directions": func(a, b wire.Address) []simcluster.Filter {
		return []simcluster.Filter{simcluster.MatchBetween([]wire.Address{a}, []wire.Address{b})}
	},
	"outbound": func(a, b wire.Address) []simcluster.Filter {
		return []simcluster.Filter{simcluster.MatchFrom(a), simcluster.MatchTo(b)}
	},
	"inbound": func(a, b wire.Address) []simcluster.Filter {
		return []simcluster.Filter{simcluster.MatchFrom(b), simcluster.MatchTo(a)}
	},
}

// runLinkFailure cuts the link from the address that getSource returns to the leader of shard 1, under load.
func runLinkFailure(t *testing.T, maxLatency time.Duration, getSource func(*fixture) wire.Address) {
	for name, getFilters := range linkFailures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, newDefaultConfig(2), func(f *fixture) {
				f.client.Timeout = time.Second
				l := f.startUncontendedCommits(2, 200)
				f.requireOnlyCommits(l, 500*time.Millisecond)
				cut := f.DropMessages(getFilters(getSource(f), f.FindLeader(1).Address)...)
				f.requireOnlyCommits(l, 3*time.Second)
				f.requireTrue(l.maxLatency <= maxLatency, "a commit took %v, expected at most %v", l.maxLatency, maxLatency)
				cut.Remove()
				f.requireOnlyCommits(l, 2*time.Second)
				forwarded := f.ObserveMessages(matchEnvelopes)
				f.requireOnlyCommits(l, time.Second)
				f.requireTrue(len(forwarded.Messages) == 0, "%d messages were forwarded 2 s after the link had returned", len(forwarded.Messages))
				l.stopCalls()
			})
		})
	}
}

func TestForwardingForClientThatCannotReachLeader(t *testing.T) {
	runLinkFailure(t, 400*time.Millisecond, func(f *fixture) wire.Address { return f.client.Address })
}

func TestForwardingForCoordinatorThatCannotReachParticipant(t *testing.T) {
	runLinkFailure(t, 400*time.Millisecond, func(f *fixture) wire.Address { return f.FindLeader(0).Address })
}

func TestForwardingForNewClient(t *testing.T) {
	runScenario(t, newDefaultConfig(1), func(f *fixture) {
		f.DropMessages(simcluster.MatchBetween([]wire.Address{f.client.Address}, getAddresses(f.FindLeader(0))))
		f.client.Timeout = time.Second
		stockKey := f.createStock(0, 5)
		f.requireStatus(newPurchase(f.NewTransactionID(0), f.createWallet(0), stockKey).startInteractive(f.client, 0, false), kv.StatusCommitted)
		f.requireBounds(stockKey, 4, 4)
	})
}

func TestForwardingContinuesThroughOtherFollower(t *testing.T) {
	runScenario(t, newDefaultConfig(1), func(f *fixture) {
		leader := f.FindLeader(0)
		f.DropMessages(simcluster.MatchBetween([]wire.Address{f.client.Address}, getAddresses(leader)))
		f.client.Timeout = 2 * time.Second
		l := f.startUncontendedCommits(1, 200)
		forwarded := f.ObserveMessages(simcluster.MatchFrom(f.client.Address), matchEnvelopes)
		f.requireOnlyCommits(l, time.Second)
		followers := f.getPeers(leader)
		followers[slices.Index(getAddresses(followers...), forwarded.Messages[0].To)].LosePower()
		f.requireOnlyCommits(l, 3*time.Second)
		l.stopCalls()
	})
}

// A leader that resumes answers all probes at once, through any path first.
func TestForwardingIgnoresStalledLeader(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		l := f.startUncontendedCommits(2, 200)
		f.requireOnlyCommits(l, 500*time.Millisecond)
		probes, forwarded := f.ObserveMessages(simcluster.MatchName("forwarding")), f.ObserveMessages(matchEnvelopes)
		for range 5 {
			leader := f.FindLeader(1)
			leader.Pause()
			f.ScheduleAction(250*time.Millisecond, leader.Resume)
			f.requireOnlyCommits(l, time.Second)
		}
		f.requireTrue(len(probes.Messages) > 0 && len(forwarded.Messages) == 0, "%d probes of paths and %d forwarded messages, expected only probes", len(probes.Messages), len(forwarded.Messages))
		l.stopCalls()
	})
}

// The participant has nothing to wait for, so only the coordinator notices the failure.
func TestForwardingCarriesRepliesOfIdleParticipant(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		leaders := getAddresses(f.FindLeader(0), f.FindLeader(1))
		f.DropMessages(simcluster.MatchBetween(leaders[:1], leaders[1:]))
		f.client.Timeout = time.Second
		f.commitOperations(0, kv.Put(f.NewKey("row/", 1), nil))
		actual := getAddresses(f.FindLeader(0), f.FindLeader(1))
		f.requireTrue(slices.Equal(actual, leaders), "the leaders are %v, expected %v", actual, leaders)
	})
}
