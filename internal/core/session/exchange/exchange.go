package exchange

import (
	"cmp"
	"fmt"
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxResponseMargin limits the fraction of a timeout that is reserved for the response, so that
	// the server's refusal of an expired commit arrives before the client must report it as unknown.
	maxResponseMargin   = 100 * time.Millisecond
	minBackoff          = 8 * time.Millisecond
	maxBackoffDoublings = 5
	maxBackoff          = minBackoff << maxBackoffDoublings
	// The resend delay of a commit is at least minResendDelay, and resendLatencyFactor times the latency of its leader.
	minResendDelay, resendLatencyFactor = 500 * time.Millisecond, 8
	// Each exchange adds 1 to the retry budget, and each retry takes retryCost. Without budget a retry
	// has the longest backoff, so quick retries add at most a tenth to the load.
	retryCost, maxRetryBudget = 10, 10_000
)

type exchangeState uint8

const (
	stateFree exchangeState = iota
	// stateQueued waits in its route's sendQueue for a leader or for capacity in the in-flight window.
	stateQueued
	// stateInFlight waits in route.inFlight for a response.
	stateInFlight
	// stateBackoff waits for its due time, and is in no list.
	stateBackoff
)

// Handler receives the last response of an exchange, which is valid during the call. A
// failure without a response has wire.CodeRefused. For a commit or resolve, wasUnknown says that a
// copy of the request may have had an effect that response does not report.
type Handler interface {
	HandleResponse(groupIndex int, response *wire.Response, wasUnknown bool)
}

// HandlerFunc adapts a function to Handler.
type HandlerFunc func(groupIndex int, response *wire.Response, wasUnknown bool)

// HandleResponse calls f.
func (f HandlerFunc) HandleResponse(groupIndex int, response *wire.Response, wasUnknown bool) {
	f(groupIndex, response, wasUnknown)
}

// Spec describes an exchange to start.
type Spec struct {
	Scope
	Shard   keyspace.ShardID
	Handler Handler
	// StartTime, if it is in the future, delays the first send.
	StartTime time.Duration
	// GroupIndex is passed to Handler.
	GroupIndex int32
	// IsContinuation marks a later round of a call that may hold advisory locks. It is exempt from
	// the memory limit and the in-flight window, which may be full of requests waiting for those locks.
	IsContinuation bool
	// RerunsConflicts makes kv.RefusalConflict end the exchange, because the call must read again.
	RerunsConflicts bool
	// IsDirect sends the request once, to the replica that GroupIndex names, whether or not it leads.
	IsDirect bool
	// EndsHold exempts a commit from the window. Its refusal would waste the hold, and add the work of an expiry.
	EndsHold bool
	// IsTransaction marks a whole call of Commit, which the call report includes.
	IsTransaction bool
	// IsRetry is Options.WasUnknown of that call. A resend can set Scope.WasUnknown too.
	IsRetry bool
}

// exchange is one request to a shard's leader, through all its resends, retries and redirects.
type exchange struct {
	Spec
	previous, next *exchange
	generation     uint64
	// timeout is the time from the start of the exchange to its deadline.
	timeout time.Duration
	// sendTime is that of the latest copy.
	sendTime time.Duration
	// blockingKeyHash is that of the last key that this bulk commit has waited for, or 0.
	blockingKeyHash uint64
	// payload is the encoded request. It can be sent unchanged only in StartExchange.
	payload   []byte
	slotIndex int32
	// size is the memory that the exchange counts against limits.
	size int32
	// attemptCount is the sum of the executions that servers have reported.
	attemptCount int32
	// unansweredSends has bit n set while the copy with send number n may have an effect.
	unansweredSends uint16
	// sendNumber belongs to the latest copy.
	sendNumber              uint8
	resendCount, retryCount uint8
	state                   exchangeState
	method                  wire.Method
	lastRefusal             kv.RefusalReason
	// isRedirected pins a commit. With isRerouted, it replaces the IsPinned of payload.
	isRedirected, isRerouted bool
	// wrongShardCount counts the answers with wire.CodeWrongShard, up to quickRetryCount.
	wrongShardCount uint8
	// holdsWindow is true while the exchange counts against its route's window.
	holdsWindow bool
	// needsClockCheck is true while the exchange waits to repeat the check of its MinTimestamp.
	needsClockCheck bool
	// isBulkWaiter is true while the exchange is in route.bulkWaiters.
	isBulkWaiter bool
	// hasBulkCost is true for a commit whose cost, without its rows, reaches flow.BulkBytes.
	hasBulkCost bool
}

// isUnknown reports whether the exchange writes and cannot be reported as refused.
func (e *exchange) isUnknown() bool {
	return e.method.GetDescriptor().MayDecide && (e.WasUnknown || e.unansweredSends != 0 && !mutation.IsActive("report-unknown-as-refused"))
}

// isLateCommit reports whether e commits a call whose reads have left less than half of its response margin. The response
// could then miss the deadline, which would make the call unknown instead of refused. A fetch waits only until the margin begins.
func (e *exchange) isLateCommit() bool {
	return e.method == wire.MethodCommit && e.IsContinuation && !e.WasUnknown &&
		e.timeout < getResponseMargin(e.Deadline-e.SubmitTime)/2 && !mutation.IsActive("commit-is-sent-just-before-deadline")
}

// StartExchange copies request, after setting its ID, Timeout and ClusterID. It trusts request.MinTimestamp, and checks spec.MinTimestamp.
func (r *Router) StartExchange(spec Spec, request *wire.Request) {
	now, route := r.config.Clock(), r.routes[spec.Shard]
	e := r.exchanges.allocateExchange()
	e.Spec, e.method, e.state, e.timeout = spec, request.GetMethod(), stateBackoff, spec.Deadline-now
	r.retryBudget = min(r.retryBudget+1, maxRetryBudget)
	request.ID, request.Timeout = e.getRequestID(0), route.getServerTimeout(spec.Deadline-now)
	trustedTimestamp := request.MinTimestamp
	r.timestamps.recordTimestamp(trustedTimestamp)
	request.MinTimestamp, request.ClusterID = max(trustedTimestamp, spec.MinTimestamp), r.config.ClusterID
	if spec.Explain && e.method == wire.MethodCommit {
		request.Body.(*wire.CommitRequest).NeedsStages = true
	}
	r.buffer = request.Append(r.buffer[:0])
	// A call on several shards passes request again.
	if !mutation.IsActive("second-shard-trusts-min-timestamp") {
		request.MinTimestamp = trustedTimestamp
	}
	e.payload = append(e.payload, r.buffer...)
	e.size = int32(len(e.payload)) + int32(unsafe.Sizeof(*e))
	e.hasBulkCost = hasBulkCost(request, int(e.size))
	r.countQueuedBytes(e, int(e.size))
	route.lastUseTime = now
	switch {
	case r.isClosed:
		r.failExchange(e, kv.RefusalUnavailable)
	case now >= spec.Deadline, e.isLateCommit():
		r.failExchange(e, kv.RefusalTimeout)
	case !spec.IsContinuation && e.method != wire.MethodResolve && e.method != wire.MethodGetOutcome && r.isFull(route, e):
		r.failExchange(e, kv.RefusalOverloaded)
	case !r.timestamps.isReached(spec.MinTimestamp) && !mutation.IsActive("min-timestamp-is-not-checked"):
		r.checkMinTimestamp(e)
	case now < spec.StartTime:
		r.exchanges.setDueTime(e, spec.StartTime)
	case spec.IsDirect:
		r.sendDirect(e)
	case route.canSendNow(e):
		r.sendPayload(route, e, e.payload)
	default:
		r.enqueueNewExchange(route, e)
		r.sendQueuedBulk(route)
	}
}

// AddQueuedBytes counts memory of unfinished calls outside their exchanges against Config.MaxQueuedBytes.
func (r *Router) AddQueuedBytes(change int) { r.queuedBytes += change }

// GetQueuedBytes returns the memory that counts against Config.MaxQueuedBytes.
func (r *Router) GetQueuedBytes() int { return r.queuedBytes }

func (r *Router) countQueuedBytes(e *exchange, change int) {
	if r.queuedBytes += change; e.isBulk() {
		r.bulkBytes += change
	}
}

func (r *Router) sendDirect(e *exchange) {
	r.exchanges.setDueTime(e, Never)
	r.config.Sender.Send(wire.GetNodeAddress(e.Shard, int(e.GroupIndex)), e.payload)
}

func getResponseMargin(timeout time.Duration) time.Duration { return min(timeout/8, maxResponseMargin) }

// getServerTimeout reserves a part of remaining for the response.
func (r *route) getServerTimeout(remaining time.Duration) time.Duration {
	margin := max(getResponseMargin(remaining), min(r.window.GetResponseMargin(), remaining/3))
	return max(remaining-margin, time.Millisecond)
}

// detachExchange removes e from its list.
func (r *Router) detachExchange(e *exchange) {
	switch route := r.routes[e.Shard]; e.state {
	case stateQueued:
		route.dequeueExchange(r.config.Clock(), e, false)
	case stateInFlight:
		route.removeInFlight(e)
	default:
	}
	r.releaseWindow(e)
	e.state = stateBackoff
}

func (r *Router) releaseWindow(e *exchange) {
	if e.holdsWindow {
		e.holdsWindow = false
		r.routes[e.Shard].window.EndRequest()
	}
}

// requeueExchange sends e again as soon as its shard has a leader.
func (r *Router) requeueExchange(e *exchange) {
	r.detachExchange(e)
	if route := r.routes[e.Shard]; route.canSendNow(e) {
		r.resendExchange(route, e)
	} else {
		r.enqueueExchange(route, e)
	}
}

// resendExchange sends a detached exchange with a new send number and its remaining timeout.
func (r *Router) resendExchange(route *route, e *exchange) {
	remaining := e.Deadline - r.config.Clock()
	if remaining <= 0 {
		r.expireExchange(e)
		return
	}
	if err := r.request.Decode(e.payload); err != nil {
		r.finishExchange(e, &wire.Response{Code: wire.CodeInvalid, Message: fmt.Sprintf("request exceeds a protocol limit: %v", err)})
		return
	}
	e.sendNumber = (e.sendNumber + 1) % sendNumberCount
	if e.unansweredSends&(1<<e.sendNumber) != 0 {
		// The answers to two copies with one send number are indistinguishable.
		e.WasUnknown = true
	}
	r.request.ID, r.request.Timeout = e.getRequestID(e.sendNumber), route.getServerTimeout(remaining)
	if commit, isCommit := r.request.Body.(*wire.CommitRequest); isCommit && (e.isRedirected || e.isRerouted) {
		commit.IsPinned = e.isRedirected
	}
	r.buffer = r.request.Append(r.buffer[:0])
	r.sendPayload(route, e, r.buffer)
}

func (r *Router) sendPayload(route *route, e *exchange, payload []byte) {
	now := r.config.Clock()
	e.state, e.sendTime = stateInFlight, now
	e.unansweredSends |= 1 << e.sendNumber
	route.getInFlightList(e).pushExchange(e)
	if route.takeWindow(e); e.holdsWindow {
		route.backlog.Throughput.AddEvent(now)
	}
	r.exchanges.setDueTime(e, now+r.getResendDelay(route, e)<<e.resendCount)
	r.expectResponse(route, now)
	r.config.Sender.Send(wire.GetNodeAddress(route.shard, route.leader), payload)
}

// getResendDelay lets a commit be repeated within its timeout, unless its leader confirms that it has arrived. After a short
// loss of messages the leader answers later requests, so no probe reveals that. Its latency may also explain the wait.
func (r *Router) getResendDelay(route *route, e *exchange) time.Duration {
	if e.method == wire.MethodRestorePoint {
		// Each copy would start another barrier, which defers the decisions of all shards.
		return e.timeout
	}
	if e.method != wire.MethodCommit || e.isBulk() || mutation.IsActive("lost-commit-waits-beyond-its-timeout") {
		return r.config.ResendDelay
	}
	return min(r.config.ResendDelay, max(e.timeout/2, resendLatencyFactor*route.window.GetLatency(), minResendDelay))
}

func (r *Router) handleDueExchange(e *exchange) {
	route := r.routes[e.Shard]
	switch {
	case r.config.Clock() >= e.Deadline:
		r.expireExchange(e)
	case e.needsClockCheck:
		e.needsClockCheck = false
		r.checkMinTimestamp(e)
	case e.IsDirect:
		r.sendDirect(e)
	default:
		if e.state == stateInFlight {
			e.resendCount = min(e.resendCount+1, maxBackoffDoublings)
		}
		r.requeueExchange(e)
	}
	r.sendQueued(route)
}

// handleWaitNotice handles wire.CodeLoading for the latest copy of e.
func (r *Router) handleWaitNotice(route *route, e *exchange, blockingKeyHash uint64) {
	if e.isBulk() {
		route.beginBulkWait(e, blockingKeyHash)
		return
	}
	r.exchanges.setDueTime(e, e.sendTime+r.config.ResendDelay<<e.resendCount)
	if blockingKeyHash != wire.UndecidedKeyHash {
		r.releaseWindow(e)
	}
}

func (r *Router) handleResponse(route *route, replica int, response *wire.Response) {
	e, sendNumber := r.exchanges.findExchange(response.ID)
	if e == nil || e.method != response.Method {
		return
	}
	isLatestCopy := e.state == stateInFlight && sendNumber == e.sendNumber
	if response.Code == wire.CodeLoading {
		if isLatestCopy {
			r.handleWaitNotice(route, e, response.BlockingKeyHash)
		}
		return
	}
	e.attemptCount += int32(response.Outcome.AttemptCount)
	if response.Code != wire.CodeUnknown && response.Code != wire.CodeEarlyRedirect {
		e.unansweredSends &^= 1 << sendNumber
	}
	// Another shard may have decided a pending attempt, and answered its client. So a lookup is repeated until the decision arrives.
	isPending := response.Outcome.Status == kv.StatusPending && (e.IsContinuation || !mutation.IsActive("lookup-returns-pending"))
	// A quick refusal is no sign of spare capacity.
	if isLatestCopy && e.holdsWindow && (response.Code == wire.CodeOK || response.IsCongested) {
		route.recordResponse(r.config.Clock(), e, response.IsCongested)
	} else if !isLatestCopy && e.isNewCommit() && response.Code == wire.CodeOK && !response.IsCongested {
		route.window.RecordLateResponse()
	}
	switch {
	case e.IsDirect, response.Code == wire.CodeMismatch, response.Code == wire.CodeOK && !isPending:
		r.finishExchange(e, response)
	case !isLatestCopy:
	case response.Code == wire.CodeNotLeader, response.Code == wire.CodeUnknown:
		r.handleLeaderLoss(route, replica)
		r.requeueExchange(e)
	case response.Code == wire.CodeWrongShard:
		r.handleWrongShard(e)
	case (response.Code == wire.CodeRedirect || response.Code == wire.CodeEarlyRedirect) && !r.config.Keyspace.HasShard(response.Shard):
		// The coordinator has a later map.
		r.sendMapRequest(wire.GetNodeAddress(route.shard, replica))
		r.handleWrongShard(e)
	case response.Code == wire.CodeRedirect, response.Code == wire.CodeEarlyRedirect:
		if response.AdditionHash != 0 {
			r.redirects.addRedirect(response.AdditionHash, r.config.Clock())
		}
		r.redirectExchange(e, response.Shard)
	case isPending, response.Code == wire.CodeRefused && e.isRetriable(response.Outcome.Refusal):
		e.lastRefusal = response.Outcome.Refusal
		r.delayExchange(e)
	default:
		r.finishExchange(e, response)
	}
}

// isRetriable reports whether the same request should be sent again after a refusal. A write that
// is already unknown retries until its deadline, since only a final outcome improves its result.
func (e *exchange) isRetriable(reason kv.RefusalReason) bool {
	if reason == kv.RefusalConflict {
		return !e.RerunsConflicts
	}
	return reason == kv.RefusalUnavailable || e.isUnknown()
}

func (r *Router) redirectExchange(e *exchange, shard keyspace.ShardID) {
	r.detachExchange(e)
	e.Shard, e.isRedirected = shard, true
	r.routes[shard].lastUseTime = r.config.Clock()
	r.requeueExchange(e)
}

// delayExchange retries e after an exponential backoff with jitter.
func (r *Router) delayExchange(e *exchange) {
	r.detachExchange(e)
	// Under overload, every free position in the window would admit another commit that must be retried.
	if route := r.routes[e.Shard]; route.backlog.IsRefusing(r.config.Clock()) {
		route.takeWindow(e)
	}
	if r.retryBudget < retryCost {
		e.retryCount = maxBackoffDoublings
	}
	r.retryBudget = max(r.retryBudget-retryCost, 0)
	backoff := minBackoff << e.retryCount
	e.retryCount = min(e.retryCount+1, maxBackoffDoublings)
	r.exchanges.setDueTime(e, r.config.Clock()+backoff/2+time.Duration(r.random.Int64N(int64(backoff/2))))
}

func (r *Router) expireExchange(e *exchange) {
	switch {
	case !r.routes[e.Shard].isServing:
		r.failExchange(e, kv.RefusalUnavailable)
	case e.state == stateInFlight && r.config.Clock()-e.sendTime > maxBackoff:
		// The leader has accepted the retry, which has waited in a queue since. So lastRefusal is out of date.
		r.failExchange(e, kv.RefusalTimeout)
	default:
		r.failExchange(e, cmp.Or(e.lastRefusal, kv.RefusalTimeout))
	}
}

func (r *Router) failExchange(e *exchange, reason kv.RefusalReason) {
	r.finishExchange(e, &wire.Response{Code: wire.CodeRefused, Outcome: kv.Outcome{Refusal: reason}})
}

func (r *Router) finishExchange(e *exchange, response *wire.Response) {
	r.detachExchange(e)
	r.countQueuedBytes(e, -int(e.size))
	r.timestamps.recordResponse(response)
	response.Outcome.AttemptCount = int(e.attemptCount)
	if response.Code == wire.CodeRefused && response.Outcome.Refusal != kv.RefusalConflict && !e.IsDirect && r.routes[e.Shard].isBlockedByFullDisks() {
		// A full queue or a timeout is then only a consequence.
		response.Outcome.Refusal, response.Outcome.RetryAfter = kv.RefusalDiskFull, 0
	}
	if response.Outcome.Refusal == kv.RefusalOverloaded {
		response.Outcome.RetryAfter = max(response.Outcome.RetryAfter, flow.MinRetryDelay)
	}
	if response.Outcome.MayDifferInSource() {
		response.Outcome.RestorePoint = r.config.RestorePoint
	}
	wasUnknown := e.isUnknown()
	if e.method == wire.MethodCommit {
		r.explainCommit(e, response, wasUnknown)
	}
	if e.IsTransaction {
		status := getCommitStatus(response, wasUnknown)
		if r.RecordCall(e.Shard, &e.Scope, status); !status.IsFinal() {
			r.wrapFailedCommit(e)
		}
		if response.Code == wire.CodeRefused && !wasUnknown && NeedsIDCheck(response.Outcome.Refusal) {
			e.Handler = r.newIDCheckHandler(e)
		}
	}
	handler, groupIndex := e.Handler, int(e.GroupIndex)
	r.exchanges.freeExchange(e)
	handler.HandleResponse(groupIndex, response, wasUnknown)
}
