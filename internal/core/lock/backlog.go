package lock

import (
	"container/heap"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
)

// A queued request with choices is in the queues of all its candidates, and each decision on one of them evaluates it again. So only
// maxQueuedChoiceCount of the requests that wait for the same thing are queued, and start the drains and wounds that all of them need. The
// others are parked: they are in no queue, and cost nothing until a queued one leaves. A parked request is younger than some queued one
// of its backlog, so its wait obeys the order of all waits. See journal/return-groups.md.
const (
	maxQueuedChoiceCount = 2
	// maxUnparkedCount limits the parked requests that are evaluated for one batch of events. A long iteration of the event
	// loop would delay its votes and heartbeats.
	maxUnparkedCount = 256
)

// backlog has the requests with choices that wait for one key, or for the candidates of a choice that begins with it.
type backlog struct {
	entry  *Entry
	queued []*Request
	parked requestHeap
	// isChanged is true while the backlog is in Table.changedBacklogs.
	isChanged bool
	// changeNumber is Table.changeNumber when the last queued request left.
	changeNumber uint64
}

// backlogs separates the requests with Policy.DecidesAtOnce, so that they are never parked behind the others.
type backlogs struct{ deciding, preparing backlog }

// requestHeap has the oldest request first.
type requestHeap []*Request

func (h requestHeap) Len() int { return len(h) }

func (h requestHeap) Less(i, j int) bool { return h[i].isOlderThan(h[j]) }

func (h requestHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].selector.heapIndex, h[j].selector.heapIndex = i, j
}

func (h *requestHeap) Push(element any) {
	r := element.(*Request)
	r.selector.heapIndex, *h = len(*h), append(*h, r)
}

func (h *requestHeap) Pop() any { return pool.TakeLast((*[]*Request)(h)) }

// selectBacklog follows an evaluation of r with the verdict Waiting.
func (r *Request) selectBacklog() *backlog {
	entry := r.findFirstCandidate(&r.claims[r.selector.blockedClaimIndex])
	if entry.backlogs == nil {
		entry.backlogs = &backlogs{deciding: backlog{entry: entry}, preparing: backlog{entry: entry}}
	}
	if r.Policy.DecidesAtOnce {
		return &entry.backlogs.deciding
	}
	return &entry.backlogs.preparing
}

func (b *backlog) mustPark(r *Request) bool {
	return len(b.queued) >= maxQueuedChoiceCount && !mutation.IsActive("no-choice-is-parked") &&
		(slices.ContainsFunc(b.queued, func(other *Request) bool { return other.isOlderThan(r) }) || mutation.IsActive("oldest-choice-is-parked"))
}

// countParked accepts a nil receiver.
func (b *backlogs) countParked() int {
	if b == nil {
		return 0
	}
	return len(b.deciding.parked) + len(b.preparing.parked)
}

// beginChoiceWait defers, parks or queues a request with choices and the verdict Waiting.
func (t *Table) beginChoiceWait(r *Request) {
	if r.needsOnlyVotes() {
		r.state = stateDeferred
		return
	}
	b := r.selectBacklog()
	if b.mustPark(r) && r.allowsParking() {
		t.parkRequest(r, b)
	} else {
		r.selector.backlog, b.queued = b, append(b.queued, r)
		t.enqueueRequest(r)
	}
	t.groupReturns(r)
}

// allowsParking is false if older waiters may wait for the advisory locks of the request's owner.
func (r *Request) allowsParking() bool {
	for index := range r.claims {
		if r.claims[index].hasAdvisoryLock() {
			return false
		}
	}
	return true
}

func (t *Table) parkRequest(r *Request, b *backlog) {
	r.state, r.selector.backlog = stateParked, b
	t.countParked(r, 1)
	heap.Push(&b.parked, r)
}

func (t *Table) countParked(r *Request, change int32) {
	if t.waiterCount += int(change); r.OutcomeKey != "" && !mutation.IsActive("lookup-misses-parked-branch") {
		r.GetOutcomeEntry().parkedAttemptCount += change
	}
}

// isSurplus reports whether b has maxQueuedChoiceCount queued requests that are older than r.
func (b *backlog) isSurplus(r *Request) bool {
	olderCount := 0
	for _, other := range b.queued {
		if other.isOlderThan(r) {
			olderCount++
		}
	}
	return olderCount >= maxQueuedChoiceCount
}

// awaitsBatch reports whether only DispatchLongQueues evaluates the queued request r. In a burst, every event changes one of its candidates.
func (r *Request) awaitsBatch() bool { return r.HasChoices() && len(r.selector.backlog.parked) > 0 }

// continueChoiceWait follows another verdict of Waiting for a queued request with choices. awaited is the result of
// findAwaitedCandidate before that evaluation.
func (t *Table) continueChoiceWait(r *Request, awaited *Entry) {
	previous := r.selector.backlog
	if r.needsOnlyVotes() {
		t.dequeueRequest(r)
		r.state = stateDeferred
	} else if b := r.selectBacklog(); b.isSurplus(r) && r.allowsParking() {
		t.dequeueRequest(r)
		t.parkRequest(r, b)
	} else if b != previous {
		t.leaveBacklog(r)
		r.selector.backlog, b.queued = b, append(b.queued, r)
	} else if r.Policy.DecidesAtOnce && r.findAwaitedCandidate() != awaited {
		// Others may have yielded to r.
		t.markChanged(b.entry)
	}
}

// needsOnlyVotes reports whether a waiting request can do without a queue until ResumeRequest. One with reads must validate them at once.
func (r *Request) needsOnlyVotes() bool {
	return r.IsDeferred() && !r.NeedsUnits() && !r.keepsLocksOnFailure()
}

// leaveBacklog removes the queued request r from its backlog.
func (t *Table) leaveBacklog(r *Request) {
	b := r.selector.backlog
	index := slices.Index(b.queued, r)
	b.queued, r.selector.backlog = slices.Delete(b.queued, index, index+1), nil
	t.markChanged(b.entry)
	if b.changeNumber = t.changeNumber; len(b.parked) > 0 && !b.isChanged && !mutation.IsActive("parked-choice-is-forgotten") {
		b.isChanged, t.changedBacklogs = true, append(t.changedBacklogs, b)
	}
}

func (t *Table) unparkRequest(r *Request) {
	heap.Remove(&r.selector.backlog.parked, r.selector.heapIndex)
	r.state, r.selector.backlog = stateIdle, nil
	t.countParked(r, -1)
}

// dispatchParked evaluates parked requests, oldest first, until the queued ones of each backlog represent the rest again.
func (t *Table) dispatchParked() {
	for len(t.changedBacklogs) > 0 && t.unparkedCount < maxUnparkedCount {
		b := t.changedBacklogs[len(t.changedBacklogs)-1]
		if len(b.parked) == 0 || b.mustPark(b.parked[0]) {
			pool.TakeLast(&t.changedBacklogs).isChanged = false
			continue
		}
		r := b.findNextRequest()
		if t.unparkedCount++; t.unparkedCount == maxUnparkedCount {
			// The next batch begins with another backlog.
			t.changedBacklogs = slices.Insert(t.changedBacklogs[:len(t.changedBacklogs)-1], 0, b)
		}
		var verdict Verdict
		if r.state == stateWaiting {
			verdict = t.evaluateWaiter(r)
		} else {
			verdict = t.evaluateParked(r)
		}
		if verdict == Waiting {
			r.reportFreeUnits()
		} else {
			r.Handler.HandleVerdict(verdict)
		}
	}
}

// findNextRequest returns the oldest request that has not been evaluated since a queued one left. b must have a parked one.
func (b *backlog) findNextRequest() *Request {
	next := b.parked[0]
	for _, r := range b.queued {
		if r.evaluatedChangeNumber < b.changeNumber && r.isOlderThan(next) {
			next = r
		}
	}
	return next
}

func (t *Table) evaluateParked(r *Request) Verdict {
	t.unparkRequest(r)
	verdict := t.evaluateRequest(r)
	switch verdict {
	case Granted:
		t.grantLocks(r)
	case Waiting:
		t.beginChoiceWait(r)
		r.evaluatedChangeNumber = t.changeNumber
	default:
	}
	return verdict
}

// yieldsUnits reports whether r must leave the units of an add_first to a request with Policy.DecidesAtOnce, which reserves nothing. A
// reservation of r would keep every later choice undecided for a commit, and for longer if r then waits on another shard. That
// request waits for the holders of one of the candidates, so r is in the same queue, and wounds them as if it waited for them itself.
func (r *Request) yieldsUnits(candidates []candidate) bool {
	waiters := r.claims[candidates[0].claimIndex].entry.backlogs
	if waiters == nil || r.Policy.DecidesAtOnce || mutation.IsActive("branch-reserves-contended-fare") {
		return false
	}
	for _, other := range waiters.deciding.queued {
		awaited := other.findAwaitedCandidate()
		if slices.ContainsFunc(candidates, func(option candidate) bool { return r.claims[option.claimIndex].entry == awaited }) {
			return true
		}
	}
	return false
}

// findAwaitedCandidate returns the first candidate whose units r waits for, or nil.
func (r *Request) findAwaitedCandidate() *Entry {
	for c := range r.listCandidateClaims() {
		if c.needsUnits {
			return c.entry
		}
	}
	return nil
}

// checkInvariants verifies that no parked request is forgotten, and that no queued one has an outdated search. The receiver may be nil.
func (b *backlogs) checkInvariants() error {
	if b == nil {
		return nil
	}
	for _, list := range [...]*backlog{&b.deciding, &b.preparing} {
		if len(list.parked) > 0 && !list.isChanged && !list.mustPark(list.parked[0]) {
			return fmt.Errorf("%d requests are parked behind %d queued ones, expected %d queued and an older one", len(list.parked), len(list.queued), maxQueuedChoiceCount)
		}
		for _, r := range list.queued {
			if err := r.checkFailedSearches(); err != nil {
				return err
			}
		}
	}
	return nil
}
