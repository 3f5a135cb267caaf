package replica

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// never is the deadline of a timer that is not armed.
const never = time.Duration(math.MaxInt64)

// environment is what all components of a replica share. It holds no protocol state.
type environment struct {
	address wire.Address
	// self is the replica number of address.
	self       int
	generation Generation
	options    Options
	random     *rand.Rand
	logger     *slog.Logger
	// now is the time passed to the call of Replica that is in progress.
	now      time.Duration
	delay    schedulingDelay
	history  health.History
	formats  formatGate
	counters Counters
	damage   Damage
	// transferCounts has the transfers of leadership for each element of health.Reasons.
	transferCounts     [len(health.Reasons)]uint64
	lastTransferReason health.Reason
}

func (e *environment) isPeer(address wire.Address) bool {
	return !address.IsClient() && address.GetShard() == e.address.GetShard() && address != e.address
}

// getPeers returns the other two replicas, in the order in which they follow this one.
func (e *environment) getPeers() [2]int {
	return [2]int{(e.self + 1) % keyspace.ReplicaCount, (e.self + 2) % keyspace.ReplicaCount}
}

// getThirdReplica returns the replica that is neither this one nor peer.
func (e *environment) getThirdReplica(peer int) int { return 0 + 1 + 2 - e.self - peer }

func (e *environment) getPeerAddress(peer int) wire.Address {
	return wire.GetNodeAddress(e.address.GetShard(), peer)
}

func (e *environment) getPreferredLeader() int {
	return e.options.GetPreferredLeader(e.address.GetShard())
}

// drawDuration returns a random duration in [0, limit].
func (e *environment) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(e.random.Int64N(int64(limit) + 1))
}
