package lock

import (
	"cmp"
	"iter"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// Verdict is the result of evaluating a request.
type Verdict uint8

// The verdicts. A request holds locks only after Granted.
const (
	// Granted means that the request holds all its locks. Its guards hold unless Failure is set.
	Granted Verdict = iota
	// Waiting means that the request is queued, and that its Handler receives a later verdict.
	Waiting
	// InDoubt means that the request needs an in-doubt holder to finish. It sets Refusal.
	InDoubt
	// Conflict means that a read is no longer current.
	Conflict
	// Failed means that a guard fails in every outcome of the undecided transactions. It sets Failure.
	Failed
	// Duplicate means that the outcome row exists.
	Duplicate
)

// Handler receives the events of a request. Its methods may call the table.
type Handler interface {
	// HandleVerdict ends a wait. A holder with a predecessor receives one more verdict: Granted when
	// its last predecessor has committed, or Conflict when one has not.
	HandleVerdict(verdict Verdict)
	// HandleWound reports, once, that an older request is waiting for this holder.
	HandleWound()
	// HandleWaiter reports, once, that a request of any age waits for these prepared locks, or is likely to. It must not call the table.
	HandleWaiter()
	// HandleLoaded ends the wait that Table.BeginLoads began.
	HandleLoaded()
}

// Step is an operation with its index in the whole transaction.
type Step struct {
	kv.Operation
	Index int
	// next is the following step on the same key, or noStep.
	next int32
	// claimIndex is that of the step's key in Request.claims. A choice has none.
	claimIndex uint16
	Role       StepRole
}

const noStep = -1

type requestState uint8

const (
	stateIdle requestState = iota
	stateLoading
	// stateDeferred waits for ResumeRequest outside the queues.
	stateDeferred
	// stateParked waits outside the queues, in a backlog.
	stateParked
	stateWaiting
	stateHolding
)

// Keys are the rows that a transaction needs on one shard.
type Keys struct {
	// OutcomeKey, if not empty, is locked exclusively and must be absent.
	OutcomeKey string
	Steps      []Step
	Reads      []ReadStamp
}

// Request is the set of locks that one transaction attempt or read needs on this shard. It gets
// all of them at once or none. It must not be copied or changed between BuildClaims and ReleaseRequest.
type Request struct {
	Handler Handler
	// Owner, and then Tiebreak, order all waits in the same way on every shard.
	Owner    Owner
	Tiebreak [2]uint64

	Keys
	// RevocationTime, if it is not 0, is when younger waiters too may revoke the advisory locks.
	RevocationTime time.Duration
	// ValueBudget is the bytes of large values that the request may still load. With a budget it also
	// loads the rows that it overwrites blindly.
	ValueBudget int32
	Policy      Policy
	Purpose     Purpose

	// The table sets the remaining fields.

	Refusal kv.RefusalReason
	state   requestState
	// doubt is the refusal that this holder causes, or RefusalNone if it is not in doubt.
	doubt kv.RefusalReason
	// isWounded and hasWaiter are true once the Handler has been told so.
	isWounded, hasWaiter bool
	// isInvalidated is true if a predecessor in a hand-off chain did not commit.
	isInvalidated bool
	// readsValues is true if a step may need the whole value of its row.
	readsValues bool
	// pendingLoadCount is the number of rows that a loading request waits for.
	pendingLoadCount int32

	Failure kv.Failure
	// Failures has the failed guard of each key on which one is certain, without its Key.
	Failures []kv.Failure

	// id is unique within the table, and 0 after ReleaseRequest.
	id     uint64
	claims []claim
	// selector is nil until the request has had a choice.
	selector     *selector
	waitingSince time.Duration
	// evaluatedChangeNumber is Table.changeNumber at the last evaluation of the waiting request, or 0.
	evaluatedChangeNumber uint64
	// scheduledID equals id while the request is in Table.successors.
	scheduledID uint64

	// firstStep and firstClaim are the memory of Steps and claims until they need more.
	firstStep  [1]Step
	firstClaim [1]claim
}

// claim is what a request needs of one key.
type claim struct {
	request *Request
	entry   *Entry
	// read is nil if the transaction did not read the key.
	read *ReadSetToken
	// delta sums the additions of a delta claim, modulo 2^64.
	delta               int64
	firstStep, lastStep int32
	holderIndex         int32
	mode                Mode
	isDecrease          bool
	hasWrite            bool
	checksVersion       bool
	// isMixed is true if the additions of a delta claim have both signs, or if hasCondition: one has result bounds.
	isMixed, hasCondition bool
	// hasBits is true if a step or a choice is a bit operation. The direction of one that sets bits is isDecrease.
	hasBits bool
	// isCandidate is true if a choice lists the key.
	isCandidate    bool
	candidateState candidateState
	// needsUnits is true while the claim waits for escrow.
	needsUnits bool
	precedence precedence
	// isBlockedByOrder is true if every younger waiter of this mode is blocked as well.
	isBlockedByOrder bool
	// bypassesQueue is true if the owner held an advisory lock on the key when the claim was queued.
	bypassesQueue bool
}

// Reset clears a released request and keeps its buffers.
func (r *Request) Reset() {
	steps, reads, claims := r.Steps, r.Reads, r.claims
	if *r = (Request{selector: r.selector}); steps == nil {
		steps, claims = r.firstStep[:], r.firstClaim[:]
	}
	r.Steps, r.Reads, r.claims = steps[:0], reads[:0], claims[:0]
	if r.selector != nil {
		r.selector.resetSelector()
	}
}

// HasFailed reports whether a guard failed.
func (r *Request) HasFailed() bool { return r.Failure.Reason != kv.FailureNone }

// IsHolding reports whether the request holds its locks.
func (r *Request) IsHolding() bool { return r.state == stateHolding }

// IsLoading reports whether the request waits for its rows.
func (r *Request) IsLoading() bool { return r.state == stateLoading }

// IsWaiting reports whether the request is queued or parked.
func (r *Request) IsWaiting() bool { return r.state == stateWaiting || r.state == stateParked }

// IsWounded reports whether an older request has waited for this one.
func (r *Request) IsWounded() bool { return r.isWounded }

// GetDoubt returns the value of the last Table.SetDoubt.
func (r *Request) GetDoubt() kv.RefusalReason { return r.doubt }

// HasPredecessor reports whether the holder has read the result of a request that has not committed.
func (r *Request) HasPredecessor() bool {
	if !r.Policy.AllowsHandoff || len(r.Reads) == 0 {
		return false
	}
	for index := range r.claims {
		if c := &r.claims[index]; c.mode == ModeExclusive && c.entry.holders[0] != c {
			return true
		}
	}
	return r.isInvalidated
}

// NeedsHotKey reports whether the request needs a shared or exclusive lock on a hot key, or waits
// for its units.
func (r *Request) NeedsHotKey() bool {
	for index := range r.claims {
		if c := &r.claims[index]; c.entry.isHot && (c.mode != ModeDelta || c.needsUnits) {
			return true
		}
	}
	return false
}

// FindBlockingKey returns a key of the waiting request's steps whose lock or units it lacks, or "" if there is none.
func (r *Request) FindBlockingKey() string {
	for index := range r.claims {
		if c := &r.claims[index]; (c.firstStep != noStep || c.isCandidate) && (c.isBlockedByOrder || c.needsUnits) {
			return c.entry.Key
		}
	}
	return ""
}

// GetLastDecisionBatch returns the highest Entry.DecisionBatch of the request's keys.
func (r *Request) GetLastDecisionBatch() (batch uint64) {
	for index := range r.claims {
		batch = max(batch, r.claims[index].entry.DecisionBatch)
	}
	return batch
}

// GetOutcomeEntry returns the entry of OutcomeKey.
func (r *Request) GetOutcomeEntry() *Entry { return r.claims[0].entry }

func compareAge(a, b *Request) int {
	return cmp.Or(a.Owner.CompareAge(b.Owner), cmp.Compare(a.Tiebreak[0], b.Tiebreak[0]), cmp.Compare(a.Tiebreak[1], b.Tiebreak[1]), cmp.Compare(a.id, b.id))
}

func (r *Request) isOlderThan(other *Request) bool { return compareAge(r, other) < 0 }

// addStep appends a step to the claim and raises the claim's mode to cover it.
func (c *claim) addStep(stepIndex int32) {
	step := &c.request.Steps[stepIndex]
	if isDelta := step.Kind.GetAccess() == kv.AccessDelta; step.Kind.IsWrite() && (step.Role != StepSkipped || c.read == nil) {
		c.raiseMode(isDelta || mutation.IsActive("set-bounds-takes-delta-lock") && step.Kind == kv.OperationSetBounds, step.Kind.HasField(kv.FieldBits))
	} else if c.mode == ModeDelta {
		c.mode = ModeExclusive
	}
	if step.StoresSelections && !mutation.IsActive("handoff-omits-selections") {
		// Only the decision completes the value.
		c.request.Policy.AllowsHandoff = false
	}
	c.linkStep(stepIndex)
}

// raiseMode covers one more write. A delta lock needs only additions, or only bit operations.
func (c *claim) raiseMode(isDelta, isBitOperation bool) {
	isFirst := c.firstStep == noStep && !c.isCandidate
	if isDelta && c.read == nil && (isFirst || c.mode == ModeDelta && c.hasBits == isBitOperation) {
		c.mode = ModeDelta
	} else {
		c.mode = ModeExclusive
	}
	c.hasBits = c.hasBits || isBitOperation
}

// linkStep appends a step that the claim's mode covers.
func (c *claim) linkStep(stepIndex int32) {
	step := &c.request.Steps[stepIndex]
	step.next = noStep
	isFirst := c.firstStep == noStep
	if isFirst {
		c.firstStep = stepIndex
	} else {
		c.request.Steps[c.lastStep].next = stepIndex
	}
	c.lastStep = stepIndex
	c.hasWrite = c.hasWrite || step.Kind.IsWrite() && step.Role != StepSkipped
	c.checksVersion = c.checksVersion || step.Kind == kv.OperationCheckVersion
	switch isDecrease := step.Number < 0; {
	case c.mode != ModeDelta:
	case c.hasBits:
		c.isDecrease = !isFirst && c.isDecrease || step.Kind == kv.OperationClaimBits
	default:
		c.hasCondition = c.hasCondition || len(step.Value) > 0
		c.isMixed = c.isMixed || c.hasCondition || !isFirst && c.isDecrease != isDecrease
		c.isDecrease = isDecrease
		c.delta += step.Number
	}
}

func (c *claim) listSteps() iter.Seq[*Step] {
	return func(yield func(*Step) bool) {
		for index := c.firstStep; index != noStep && yield(&c.request.Steps[index]); {
			index = c.request.Steps[index].next
		}
	}
}

// isBlind reports whether the result of the claim's steps is independent of the existing row.
func (c *claim) isBlind() bool {
	return c.firstStep != noStep && c.request.Steps[c.firstStep].IsBlind()
}

// applySteps runs the claim's steps on row, up to the first that fails.
func (c *claim) applySteps(row *kv.Row, timestamp uint64) kv.Failure {
	return c.applyStepsFrom(c.firstStep, row, timestamp)
}

func (c *claim) applyStepsFrom(firstStep int32, row *kv.Row, timestamp uint64) kv.Failure {
	for index := firstStep; index != noStep; {
		step := &c.request.Steps[index]
		if reason := row.Apply(&step.Operation, timestamp); reason != kv.FailureNone {
			return step.newFailure(reason)
		}
		if step.Role == StepSkipped {
			row.Version.DeltaCount--
		}
		index = step.next
	}
	return kv.Failure{}
}
