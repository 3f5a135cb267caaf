// Package session is the client's protocol: routing, leader discovery, retries, deadlines, and the
// rounds of reads, scans and interactive transactions. It is deterministic and has no I/O or
// goroutines, so the SDK and the simulator run the same code. A Session is not safe for concurrent use.
//
// Every call invokes its callback exactly once, possibly before the call returns. A callback may
// start further calls. A commit is reported as refused only if every copy that was sent is known to
// have had no effect.
package session

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// Never is the result of Advance for an idle session.
	Never time.Duration = math.MaxInt64
	// DefaultTimeout applies to a call whose Options.Timeout is 0.
	DefaultTimeout = 10 * time.Second
	// DefaultMaxQueuedBytes holds about 500,000 purchases.
	DefaultMaxQueuedBytes = 192 << 20
	// DefaultResendDelay exceeds the time that a request spends in a server queue during a burst.
	DefaultResendDelay = 3 * time.Second
	// nonceMask keeps an Owner's nonce within three varint bytes.
	nonceMask = 1<<21 - 1
)

// Config configures a Session.
type Config struct {
	// ClusterID is added to the version of each row that is read, and required in a version check.
	ClusterID uint64
	Keyspace  keyspace.Map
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
	// requests. It doubles with each resend. 0 means DefaultResendDelay.
	ResendDelay time.Duration
}

// Options are the settings of one call.
type Options struct {
	// Timeout limits the call, retries included. A negative value has already expired.
	Timeout time.Duration
	// MinTimestamp makes the timestamp of the result at least this high. One that the cluster has not returned may be invalid.
	MinTimestamp uint64
	// WasUnknown marks the retry of a call that ended with kv.StatusUnknown. The retry then ends
	// with a final status or kv.StatusUnknown, never with kv.StatusRefused.
	WasUnknown bool

	// snapshotTimestamp, unless it is 0, makes a read or scan use that snapshot. See AtSnapshot.
	snapshotTimestamp uint64
	// queueDelay is the time that the call has waited before it reached the session.
	queueDelay time.Duration
}

// callScope holds the settings that are common to all requests of one call.
type callScope struct {
	submitTime   time.Duration
	deadline     time.Duration
	minTimestamp uint64
	wasUnknown   bool
}

// Session executes calls against one cluster.
type Session struct {
	config   Config
	shardMap keyspace.Map
	random   *rand.Rand
	nonce    uint64
	isClosed bool

	routes []route
	// routesDueTime is at most the earliest dueTime of routes.
	routesDueTime time.Duration
	exchanges     exchangeTable
	barrierReads  barrierReadScheduler
	reporter      callReporter
	timestamps    timestampChecker
	cutRenewals   []cutRenewal
	// queuedBytes is the sum of the sizes of all exchanges, and bulkBytes that of the bulk commits.
	queuedBytes, bulkBytes int
	retryBudget            int
	lockQueueEnd           time.Duration

	boundsSharer   boundsSharer
	boundsCallPool pool.Pool[boundsCall]
	request        wire.Request
	response       wire.Response
	buffer         []byte
}

// New returns an idle Session.
func New(config Config) *Session {
	config.MaxQueuedBytes = cmp.Or(config.MaxQueuedBytes, DefaultMaxQueuedBytes)
	config.ResendDelay = cmp.Or(config.ResendDelay, DefaultResendDelay)
	s := &Session{
		config:        config,
		shardMap:      config.Keyspace,
		random:        rand.New(rand.NewPCG(config.Seed, 0)),
		routes:        make([]route, config.Keyspace.ShardCount),
		routesDueTime: Never,
		exchanges:     exchangeTable{sweepTime: Never},
	}
	s.retryBudget = maxRetryBudget
	s.barrierReads = barrierReadScheduler{session: s, dueTime: Never}
	s.reporter = callReporter{shards: make([]wire.CallStatistics, len(s.routes)), responder: noResponder}
	s.nonce = s.random.Uint64()
	for index := range s.routes {
		s.routes[index] = newRoute(keyspace.ShardID(index))
	}
	return s
}

// HandleMessage processes a message from a node. It ignores malformed and obsolete messages, and
// does not retain payload.
func (s *Session) HandleMessage(from wire.Address, payload []byte) {
	if from.IsClient() || int(from.GetShard()) >= len(s.routes) || s.response.Decode(payload) != nil {
		return
	}
	// Results share the decoded buffer, and callers keep them.
	if hasRetainedResults(&s.response) && s.response.Decode(bytes.Clone(payload)) != nil {
		return
	}
	s.tagVersions(&s.response)
	s.reporter.responder = min(s.reporter.responder, from)
	route := &s.routes[from.GetShard()]
	s.recordResponse(route, from.GetReplica())
	if s.response.Method == wire.MethodProbe {
		s.handleProbeResponse(route, from.GetReplica(), &s.response)
	} else {
		s.handleResponse(route, from.GetReplica(), &s.response)
	}
	s.sendParked(route)
}

// tagVersions sets the cluster ID in the version of each committed row of response.
func (s *Session) tagVersions(response *wire.Response) {
	for index := range response.Fetched {
		if version := &response.Fetched[index].Row.Version; *version != (kv.Version{}) {
			version.ClusterID = s.config.ClusterID
		}
	}
}

func hasRetainedResults(response *wire.Response) bool {
	return len(response.Fetched)+len(response.StoredRows) > 0 ||
		response.Outcome.Failure.Key != "" || response.NextKey != "" || response.Feed != nil
}

// Advance processes deadlines, retries and probes that are due, and returns the time at which it
// must run again. Call it after starting calls and after handling messages.
func (s *Session) Advance() (next time.Duration) {
	now := s.config.Clock()
	s.exchanges.visitDue(now, s.handleDueExchange)
	s.barrierReads.startDueReads(now)
	if now >= s.routesDueTime {
		s.advanceRoutes(now)
	}
	s.sendSharedBoundsRequests()
	return min(s.exchanges.sweepTime, s.routesDueTime, s.barrierReads.dueTime)
}

// Close ends every unfinished call as refused or unknown. Later calls are refused.
func (s *Session) Close() {
	s.isClosed = true
	s.sendSharedBoundsRequests()
	s.exchanges.visitAll(func(e *exchange) { s.failExchange(e, kv.RefusalUnavailable) })
	s.barrierReads.startDueReads(Never)
}

func (s *Session) newScope(options Options) callScope {
	now, timeout := s.config.Clock(), min(cmp.Or(options.Timeout, DefaultTimeout), wire.MaxTimeout)
	return callScope{submitTime: now - options.queueDelay, deadline: now + timeout, minTimestamp: options.MinTimestamp, wasUnknown: options.WasUnknown}
}

func (s *Session) newOwner() lock.Owner {
	s.nonce++
	return lock.Owner{Priority: s.getWallClock(), Nonce: s.nonce & nonceMask}
}

// getWallClock returns Unix microseconds.
func (s *Session) getWallClock() int64 {
	return s.config.WallClockOrigin + s.config.Clock().Microseconds()
}

// sendRequest sends a request that is neither tracked nor retried.
func (s *Session) sendRequest(to wire.Address, request *wire.Request) {
	s.buffer = request.Append(s.buffer[:0])
	s.config.Sender.Send(to, s.buffer)
}
