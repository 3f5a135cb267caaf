// Package exchange delivers a client's requests to the leaders of their shards. It knows no kind of call
// except that a commit may have an effect without an answer.
//
//   - route.go finds each shard's leader with probes.
//   - exchange.go sends one request, and resends, retries and redirects it until its deadline.
//   - send_queue.go limits the commits in flight to each leader, and refuses those that would wait too long.
//   - rerouting.go follows the slots that migrate, and the changes of the shard count.
//
// A Handler runs exactly once, possibly before StartExchange returns, and may start further exchanges.
// A commit is reported as refused only if every copy that was sent is known to have had no effect.
// The network may lose and reorder copies, but must never duplicate one: a refusal would not cover the duplicate.
package exchange

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/core/forward"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// Never is the due time of an idle Router.
	Never time.Duration = math.MaxInt64
	// DefaultTimeout applies to a call whose Options.Timeout is 0.
	DefaultTimeout = 10 * time.Second
	// DefaultMaxQueuedBytes holds about 1,000,000 purchases, or half as many with assigned seats, which list their coaches.
	DefaultMaxQueuedBytes = 384 << 20
	// DefaultResendDelay exceeds the time that a request spends in a server queue during a burst.
	DefaultResendDelay = 3 * time.Second
	// nonceMask keeps an Owner's nonce within three varint bytes.
	nonceMask = 1<<21 - 1
)

// SourceCluster is a cluster from whose backup this one descends. The two have the same transactions up to Timestamp.
type SourceCluster struct{ ClusterID, Timestamp uint64 }

// Config configures a Router.
type Config struct {
	// ClusterID is added to the version of each row that is read, and required in a version check.
	ClusterID uint64
	// Keyspace is the first map. ObserveKeyspace, which may be nil, receives each later one.
	Keyspace        keyspace.Map
	ObserveKeyspace func(keyspace.Map)
	// RestorePoint is zero unless the cluster was restored from a backup. See kv.Outcome.RestorePoint.
	RestorePoint time.Time
	// Sources are the clusters whose feed cursors a restored cluster accepts.
	Sources []SourceCluster
	Sender  wire.Sender
	// Clock returns the monotonic time.
	Clock func() time.Duration
	// WallClockOrigin is the wall clock at Clock time 0, in Unix microseconds. It affects only fairness.
	WallClockOrigin int64
	// Seed determines nonces and backoff jitter. It should differ between sessions.
	Seed uint64
	// MaxQueuedBytes limits the memory of unfinished requests. Further calls are refused with
	// kv.RefusalOverloaded. 0 means DefaultMaxQueuedBytes.
	MaxQueuedBytes int
	// ResendDelay is the time after which a request is sent again to a leader that answers other
	// requests. An unconfirmed commit waits half of its timeout if that is less. It doubles with each resend. 0 means DefaultResendDelay.
	ResendDelay time.Duration
	// WrapFailedCommit, if set, is called just before a commit ends without a final status. The other
	// commits, which are nearly all, thus need no state besides their exchange.
	WrapFailedCommit CallbackWrapper
	SlowCommits      SlowCommitLog
}

// Router runs the exchanges of one client with one cluster.
type Router struct {
	// config.Sender is paths.
	config   Config
	paths    *forward.Paths
	random   *rand.Rand
	nonce    uint64
	isClosed bool

	// routes includes the removed shards.
	routes []*route
	// routesDueTime is at most the earliest dueTime of routes.
	routesDueTime time.Duration
	exchanges     exchangeTable
	reporter      callReporter
	timestamps    timestampChecker
	redirects     redirectCache
	mapRequests   mapRequester
	// queuedBytes is the sum of the sizes of all exchanges, and bulkBytes that of the bulk commits.
	queuedBytes, bulkBytes int
	retryBudget            int

	request  wire.Request
	response wire.Response
	buffer   []byte
}

// NewRouter returns an idle Router.
func NewRouter(config Config) *Router {
	config.MaxQueuedBytes = cmp.Or(config.MaxQueuedBytes, DefaultMaxQueuedBytes)
	config.ResendDelay = cmp.Or(config.ResendDelay, DefaultResendDelay)
	paths := forward.NewPaths(config.Sender, config.Keyspace.GetShardCount(), config.Clock)
	config.Sender = paths
	r := &Router{
		config:        config,
		paths:         paths,
		random:        rand.New(rand.NewPCG(config.Seed, 0)),
		routesDueTime: Never,
		exchanges:     exchangeTable{sweepTime: Never},
	}
	r.retryBudget = maxRetryBudget
	r.reporter = callReporter{responder: noResponder}
	r.nonce = r.random.Uint64()
	r.addRoutes()
	return r
}

// PrefetchExchange starts to load the exchange that payload answers into the CPU cache. That is cold, because thousands of
// others have started since. A caller with several messages passes all of them here before any to HandleMessage.
func (r *Router) PrefetchExchange(payload []byte) {
	r.exchanges.prefetchExchange(wire.PeekResponseID(payload))
}

// HandleMessage processes a message from a node. It ignores malformed and obsolete messages, and
// does not retain payload.
func (r *Router) HandleMessage(from wire.Address, payload []byte) {
	from, payload = r.paths.Receive(from, payload)
	if from.IsClient() || int(from.GetShard()) >= len(r.routes) || r.response.Decode(payload) != nil {
		return
	}
	// Results share the decoded buffer, and callers keep them.
	if hasRetainedResults(&r.response) && r.response.Decode(bytes.Clone(payload)) != nil {
		return
	}
	r.tagVersions(&r.response)
	r.reporter.responder = min(r.reporter.responder, from)
	route := r.routes[from.GetShard()]
	if len(r.response.ShardMap) > 0 {
		r.mergeResponseMap(route, r.response.ShardMap)
	}
	if r.response.Method != wire.MethodProbe {
		r.probeAfterSilence(route, from.GetReplica())
	}
	r.recordResponse(route, from.GetReplica())
	if r.response.Method == wire.MethodProbe {
		r.handleProbeResponse(route, from.GetReplica(), &r.response)
	} else {
		r.handleResponse(route, from.GetReplica(), &r.response)
	}
	r.sendQueued(route)
}

// tagVersions sets the cluster ID in the version of each committed row of response.
func (r *Router) tagVersions(response *wire.Response) {
	for index := range response.Fetched {
		if version := &response.Fetched[index].Row.Version; *version != (kv.Version{}) {
			version.ClusterID = r.config.ClusterID
		}
	}
}

func hasRetainedResults(response *wire.Response) bool {
	return len(response.Fetched)+len(response.StoredRows) > 0 ||
		response.Outcome.Failure.Key != "" || response.NextKey != "" || response.Feed != nil
}

// AdvanceExchanges processes the deadlines and retries that are due.
func (r *Router) AdvanceExchanges(now time.Duration) { r.exchanges.visitDue(now, r.handleDueExchange) }

// GetDueTime returns the time at which AdvanceExchanges and AdvanceRoutes must run again, or Never.
func (r *Router) GetDueTime() time.Duration { return min(r.exchanges.sweepTime, r.routesDueTime) }

// Close ends every unfinished exchange as refused or unknown. Later ones are refused.
func (r *Router) Close() {
	r.isClosed = true
	r.exchanges.visitAll(func(e *exchange) { r.failExchange(e, kv.RefusalUnavailable) })
}

// IsClosed reports whether Close has been called.
func (r *Router) IsClosed() bool { return r.isClosed }

// GetClusterID returns Config.ClusterID.
func (r *Router) GetClusterID() uint64 { return r.config.ClusterID }

// GetSources returns Config.Sources.
func (r *Router) GetSources() []SourceCluster { return r.config.Sources }

// GetKeyspace returns the latest known map.
func (r *Router) GetKeyspace() keyspace.Map { return r.config.Keyspace }

// GetShardCount returns that of GetKeyspace.
func (r *Router) GetShardCount() int { return r.config.Keyspace.GetShardCount() }

// GetTime returns the time of Config.Clock.
func (r *Router) GetTime() time.Duration { return r.config.Clock() }

// GetRandom returns the random source of Config.Seed.
func (r *Router) GetRandom() *rand.Rand { return r.random }

// NewOwner returns a lock owner whose priority is the current time.
func (r *Router) NewOwner() lock.Owner {
	r.nonce++
	return lock.Owner{Priority: r.GetWallClock(), Nonce: r.nonce & nonceMask}
}

// GetWallClock returns Unix microseconds.
func (r *Router) GetWallClock() int64 {
	return r.config.WallClockOrigin + r.config.Clock().Microseconds()
}

// GetBoundaryDelay returns the time until the next multiple of interval on the wall clock.
func (r *Router) GetBoundaryDelay(interval time.Duration) time.Duration {
	return interval - time.Duration(r.GetWallClock()%interval.Microseconds())*time.Microsecond
}

// SendRelease asks the leader of shard to release the advisory locks or the barrier of owner. It is not retried.
func (r *Router) SendRelease(shard keyspace.ShardID, owner lock.Owner) {
	r.sendRequest(wire.GetNodeAddress(shard, r.routes[shard].leader), &wire.Request{Owner: owner, Body: &wire.ReleaseRequest{}})
}

// BroadcastRelease is SendRelease to every replica of shard, for locks that another router has taken. Followers ignore it.
func (r *Router) BroadcastRelease(shard keyspace.ShardID, owner lock.Owner) {
	for replica := range keyspace.ReplicaCount {
		r.sendRequest(wire.GetNodeAddress(shard, replica), &wire.Request{Owner: owner, Body: &wire.ReleaseRequest{}})
	}
}

// sendRequest sends a request that is neither tracked nor retried.
func (r *Router) sendRequest(to wire.Address, request *wire.Request) {
	r.buffer = request.Append(r.buffer[:0])
	r.config.Sender.Send(to, r.buffer)
}
