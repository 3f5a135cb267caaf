package lock

import (
	"iter"
	"math"
	"slices"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// A choice is a claim_bits without exact units, or an add_first. Its request has a claim on each candidate key, and waits in all
// their queues. Every evaluation of the request first resolves its choices: it replaces them with steps on single keys, which are
// then evaluated like any others. A grant makes the last resolution final. So a holder has no choices, and its steps restore the
// same locks under a later leader. See journal/assigned-seats.md.

// StepRole says where a step comes from.
type StepRole uint8

// The step roles.
const (
	// StepRequested is an operation of the transaction.
	StepRequested StepRole = iota
	// StepSelected is the addition that an add_first has resolved to.
	StepSelected
	// StepSkipped is an addition of 0 that writes nothing. Its result bounds keep a key exhausted that an add_first has skipped.
	StepSkipped
	// StepUnused has no operation.
	StepUnused
)

// HasSelection reports whether the step of a holder is the result of a claim_bits or add_first.
func (s *Step) HasSelection() bool { return s.Kind == kv.OperationClaimBits || s.Role == StepSelected }

func (s *Step) isChoice() bool {
	if s.Kind != kv.OperationClaimBits {
		return s.Kind == kv.OperationAddFirst
	}
	bits := s.GetBits()
	return !bits.HasUnits()
}

func (s *Step) newFailure(reason kv.FailureReason) kv.Failure {
	if reason == kv.FailureNone {
		return kv.Failure{}
	}
	return kv.Failure{Reason: reason, OperationIndex: s.Index, Key: s.Key}
}

// selector has the choices of a request. Request.Reset keeps its memory.
type selector struct {
	choices    []choice
	candidates []candidate
	// keys is the memory of the candidates' keys, and values that of the resolved steps' values.
	keys, values []byte
	// isExact is true while a claim_bits may not pass over units that could be free.
	isExact bool
	// blockedClaimIndex is that of the first claim for which the last evaluation had to wait, or 0.
	blockedClaimIndex int
	isBlocked         bool
	// backlog is nil unless the request is queued or parked. heapIndex is the position of a parked one.
	backlog   *backlog
	heapIndex int
}

type choice struct {
	operation kv.Operation
	// stepIndex is that of the choice's only step, or for an add_first of the first of one for each candidate.
	stepIndex, stepCount           int32
	firstCandidate, candidateCount int32
}

type candidate struct {
	// key is in the memory of the request, which outlasts the entry.
	key        string
	claimIndex int
	lastSearch failedSearch
}

// candidateState is what the last resolution found for a claim.
type candidateState uint8

const (
	// candidateOpen needs a lock only for the steps and the read that it has.
	candidateOpen candidateState = iota
	// candidateKept is locked for the rejection of a request with FailureKeepsLocks.
	candidateKept
	// candidateUndecided may be chosen by a choice that waits, so its later steps are not evaluated.
	candidateUndecided
	// candidateLocked and candidateReserved are undecided too, and are what the choice waits for: the lock, or units.
	candidateLocked
	candidateReserved
)

// HasChoices reports whether the steps of a holder differ from those that it was built with.
func (r *Request) HasChoices() bool { return r.selector != nil && len(r.selector.choices) > 0 }

// beginEvaluation keeps the failed searches only if the request is queued, because an entry without a queue counts no freed bits.
// It precedes every verdict: a request that waits for its outcome row is queued without a search.
func (s *selector) beginEvaluation(isQueued bool) {
	s.isBlocked, s.blockedClaimIndex = false, 0
	for index := 0; index < len(s.candidates) && !isQueued; index++ {
		s.candidates[index].lastSearch = failedSearch{}
	}
}

func (s *selector) resetSelector() {
	clear(s.choices)
	clear(s.candidates)
	s.choices, s.candidates = s.choices[:0], s.candidates[:0]
	if s.keys = s.keys[:0]; cap(s.keys) > maxPooledKeyBytes {
		s.keys = nil
	}
}

// maxPooledKeyBytes limits selector.keys in a pool. A short request can have long keys, because they share a prefix.
const maxPooledKeyBytes = 2 << 10

// appendKey returns a key that is valid until the appended part of buffer is overwritten.
func appendKey(buffer *[]byte, prefix, suffix string) string {
	start := len(*buffer)
	*buffer = append(append(*buffer, prefix...), suffix...)
	return unsafe.String(unsafe.SliceData((*buffer)[start:]), len(*buffer)-start)
}

func (s *selector) listCandidates(ch *choice) []candidate {
	return s.candidates[ch.firstCandidate:][:ch.candidateCount]
}

// addChoice is the part of BuildClaims for the choice at stepIndex. It returns the number of steps that now stand for it.
func (t *Table) addChoice(r *Request, stepIndex int) (stepCount int) {
	if r.selector == nil {
		r.selector = new(selector)
	}
	s, step := r.selector, r.Steps[stepIndex]
	ch := choice{operation: step.Operation, stepIndex: int32(stepIndex), stepCount: 1, firstCandidate: int32(len(s.candidates))}
	keys := ch.operation.GetKeyList()
	for suffix := range keys.ListSuffixes() {
		key := appendKey(&s.keys, keys.Prefix, suffix)
		c := t.getClaim(r, key)
		s.candidates = append(s.candidates, candidate{key: key, claimIndex: c.entry.builderIndex})
		if step.Kind == kv.OperationClaimBits {
			c.raiseMode(true, true)
			c.hasWrite, c.isDecrease = true, true
			c.requestValue(false)
		} else {
			position := stepIndex + int(ch.candidateCount)
			if ch.stepCount = ch.candidateCount + 1; position > stepIndex {
				r.Steps = slices.Insert(r.Steps, position, step)
			}
			r.Steps[position].Operation = kv.Add(key, step.Number)
			c.addStep(int32(position))
			c.isMixed = true
		}
		c.isCandidate = true
		ch.candidateCount++
	}
	s.choices = append(s.choices, ch)
	return int(ch.stepCount)
}

func (r *Request) listCandidateClaims() iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		for index := range r.claims {
			if c := &r.claims[index]; c.isCandidate && !yield(c) {
				return
			}
		}
	}
}

// isPassedOver reports whether the claim is a candidate that evaluateClaim must skip: it needs no lock, or resolveChoices has its verdict.
func (c *claim) isPassedOver() bool {
	return c.isCandidate && c.read == nil && c.candidateState != candidateKept && (c.candidateState != candidateOpen || c.firstStep == noStep)
}

// resolveChoices returns Granted if all choices of r are resolved, or if one fails and r keeps its locks.
func (t *Table) resolveChoices(r *Request) Verdict {
	s := r.selector
	if r.claims[s.candidates[0].claimIndex].mode == ModeNone { // ResumeRequest has reported a rejection.
		return Granted
	}
	s.isExact = false
	failure, hasSelected := t.resolveSteps(r)
	if failure.Reason != kv.FailureNone && hasSelected && !mutation.IsActive("preferred-units-cause-rejection") {
		// The failure may follow from an earlier choice that has passed over reserved units.
		s.isExact = true
		failure, _ = t.resolveSteps(r)
	}
	if r.Failure = failure; !r.HasFailed() {
		return t.evaluateCandidates(r)
	}
	if !r.keepsLocksOnFailure() {
		return Failed
	}
	for c := range r.listCandidateClaims() {
		if mutation.IsActive("rejection-locks-only-the-first-candidate") && c.entry.Key != failure.Key {
			c.candidateState = candidateUndecided
		} else if c.candidateState = candidateKept; c.mode == ModeDelta {
			t.changeMode(c, ModeExclusive)
			t.invalidateWaiterVerdicts(c)
		}
	}
	return Granted
}

func (t *Table) invalidateWaiterVerdicts(c *claim) {
	if c.request.state == stateWaiting {
		t.invalidateVerdicts(c.entry.queue)
	}
}

// evaluateCandidates returns the verdict of the choices that wait. It is InDoubt only if nothing else can end their wait.
func (t *Table) evaluateCandidates(r *Request) Verdict {
	isWaiting, verdict := false, InDoubt
	for c := range r.listCandidateClaims() {
		if needsUnits := c.candidateState == candidateReserved; c.isPassedOver() && c.needsUnits != needsUnits {
			t.setNeedsUnits(c, needsUnits)
			t.invalidateWaiterVerdicts(c)
		}
		if c.candidateState == candidateReserved && (c.isDecrease || !c.hasBits) {
			c.markScarce()
		}
		if c.candidateState >= candidateLocked {
			c.markBlocked()
			isWaiting, verdict = true, min(verdict, max(c.evaluateWait(false), Waiting))
		}
	}
	if !isWaiting {
		return Granted
	}
	return verdict
}

// resolveSteps gives each candidate its steps, in the order of the transaction, up to a failure that holds in every outcome.
// hasSelected is true if a claim_bits was resolved before that.
func (t *Table) resolveSteps(r *Request) (failure kv.Failure, hasSelected bool) {
	s, hasOtherSteps := r.selector, false
	s.values = s.values[:0]
	for c := range r.listCandidateClaims() {
		c.firstStep, c.candidateState, c.delta = noStep, candidateOpen, 0
		c.hasWrite, c.isMixed, c.hasCondition = false, false, false
	}
	for stepIndex, choices := int32(0), s.choices; int(stepIndex) < len(r.Steps) && failure.Reason == kv.FailureNone; stepIndex++ {
		if len(choices) == 0 || choices[0].stepIndex != stepIndex {
			if c := &r.claims[r.Steps[stepIndex].claimIndex]; c.isCandidate && c.candidateState == candidateOpen {
				c.linkStep(stepIndex)
				hasOtherSteps = true
			}
			continue
		}
		if ch := &choices[0]; ch.operation.Kind == kv.OperationClaimBits {
			failure = t.selectUnits(r, ch)
			hasSelected = hasSelected || failure.Reason == kv.FailureNone
		} else {
			failure = t.selectCounter(r, ch)
		}
		stepIndex, choices = stepIndex+choices[0].stepCount-1, choices[1:]
	}
	for c := range r.listCandidateClaims() {
		if c.isMixed && c.mode == ModeDelta && c.candidateState == candidateOpen {
			c.classifyMixedDelta()
		}
		if hasOtherSteps && failure.Reason == kv.FailureNone && c.firstStep != noStep {
			var lowest, highest kv.Row
			failure, _ = t.projectCandidate(c, &lowest, &highest)
		}
	}
	if len(t.projections) > 0 {
		t.projections = map[*claim]projection{}
	}
	return failure, hasSelected
}

// projectCandidate sets lowest and highest to the row after the steps that c has so far, in the extreme outcomes of its undecided
// additions. They are valid if it returns no failure and candidateOpen.
func (t *Table) projectCandidate(c *claim, lowest, highest *kv.Row) (failure kv.Failure, state candidateState) {
	entry, isCertain := c.entry, true
	*lowest = *t.GetRow(entry)
	switch holderMode := entry.getHolderMode(); {
	case holderMode == ModeExclusive && c.canJoinChain():
		failure, _ = t.projectSteps(c, lowest, true)
		*highest = *lowest
	case holderMode == ModeExclusive && !mutation.IsActive("choice-ignores-prepared-put"), holderMode == ModeDelta && c.mode != ModeDelta:
		return failure, candidateLocked
	case c.hasBits:
		failure, isCertain = t.projectSteps(c, lowest, false)
		*highest = *lowest
	default:
		*highest = *lowest
		lowest.Counter, highest.Counter = t.getCheckedRange(entry)
		failure, isCertain = c.evaluateMixedDelta(lowest, highest)
	}
	if !isCertain {
		return kv.Failure{}, candidateReserved
	}
	return failure, candidateOpen
}

// selectUnits resolves a claim_bits to units that are free in every outcome, fails it if it fits in none, or leaves it undecided.
func (t *Table) selectUnits(r *Request, ch *choice) kv.Failure {
	s, step, bits, isWaiting := r.selector, &r.Steps[ch.stepIndex], ch.operation.GetBits(), false
	candidates := s.listCandidates(ch)
	if r.hasUndecidedCandidate(candidates) {
		return r.markUndecided(candidates)
	}
	var row, unused kv.Row
	for index := range candidates {
		option := &candidates[index]
		c := &r.claims[option.claimIndex]
		failure, state := t.projectCandidate(c, &row, &unused)
		if failure.Reason != kv.FailureNone {
			return failure
		}
		if state == candidateOpen {
			if reason := row.CheckBitRow(&ch.operation); reason != kv.FailureNone && isWaiting {
				break
			} else if reason != kv.FailureNone {
				return kv.Failure{Reason: reason, OperationIndex: step.Index, Key: option.key}
			}
			var firstUnit int
			if firstUnit, state = t.searchCandidate(c, &option.lastSearch, &bits, row.Value); firstUnit != noUnit {
				for _, passed := range candidates[:index] {
					r.claims[passed.claimIndex].candidateState = candidateOpen
				}
				step.Operation = kv.Operation{Kind: kv.OperationClaimBits, Key: option.key, Value: s.takeAppendedValue(appendConsecutiveUnits(s.values, &t.unitScratch, &bits, firstUnit))}
				c.linkStep(ch.stepIndex)
				return kv.Failure{}
			}
		}
		if c.candidateState, isWaiting = state, isWaiting || state != candidateOpen; isWaiting && s.isExact {
			break
		}
	}
	if isWaiting {
		return r.markUndecided(candidates)
	}
	return kv.Failure{Reason: kv.FailureNoCandidate, OperationIndex: step.Index, Key: ch.operation.Key}
}

// appendConsecutiveUnits appends the Value of a claim of bits.Count units from firstUnit. It overwrites scratch.
func appendConsecutiveUnits(buffer []byte, scratch *[]int, bits *kv.Bits, firstUnit int) []byte {
	*scratch = (*scratch)[:0]
	for offset := range bits.Count {
		*scratch = append(*scratch, firstUnit+offset)
	}
	return kv.AppendExactBits(buffer, bits.UnitBits, bits.Mask, *scratch)
}

func (s *selector) takeAppendedValue(extended []byte) []byte {
	value := slices.Clip(extended[len(s.values):])
	s.values = extended
	return value
}

// selectCounter resolves an add_first once each key up to the chosen one has the same result in every outcome.
func (t *Table) selectCounter(r *Request, ch *choice) kv.Failure {
	s, delta := r.selector, ch.operation.Number
	candidates, steps := s.listCandidates(ch), r.Steps[ch.stepIndex:][:ch.stepCount]
	for index := range steps {
		steps[index].Operation, steps[index].Role = kv.Operation{}, StepUnused
	}
	for index, option := range candidates {
		c, step := &r.claims[option.claimIndex], &steps[index]
		if c.candidateState != candidateOpen {
			return r.markUndecided(candidates[index:])
		}
		var lowest, highest kv.Row
		failure, state := t.projectCandidate(c, &lowest, &highest)
		if failure.Reason != kv.FailureNone {
			return failure
		}
		addition := kv.Add(option.key, delta)
		reason := lowest.Apply(&addition, kv.UndecidedTimestamp)
		if state == candidateOpen && reason != highest.Apply(&addition, kv.UndecidedTimestamp) {
			if mutation.IsActive("add-first-skips-key-that-may-fit") {
				continue
			}
			c.isDecrease, state = delta < 0, candidateReserved
		}
		switch {
		case state != candidateOpen:
			c.candidateState = state
			return r.markUndecided(candidates[index:])
		case reason == kv.FailureNone && index < len(candidates)-1 && r.yieldsUnits(candidates):
			c.candidateState = candidateLocked
			return r.markUndecided(candidates[index:])
		case reason == kv.FailureNone:
			step.Operation, step.Role = addition, StepSelected
			c.linkStep(ch.stepIndex + int32(index))
			return kv.Failure{}
		case reason != kv.FailureBelowMinimum && reason != kv.FailureAboveMaximum:
			return kv.Failure{Reason: reason, OperationIndex: step.Index, Key: option.key}
		case !mutation.IsActive("add-first-unlocks-skipped-key"):
			step.Operation, step.Role = kv.Operation{Kind: kv.OperationAdd, Key: option.key, Value: s.encodeExhaustion(&lowest, delta)}, StepSkipped
			c.linkStep(ch.stepIndex + int32(index))
		}
	}
	return kv.Failure{Reason: kv.FailureNoCandidate, OperationIndex: steps[0].Index, Key: ch.operation.Key}
}

// encodeExhaustion returns the result bounds of the values of counter to which delta cannot be added.
func (s *selector) encodeExhaustion(counter *kv.Row, delta int64) []byte {
	minimum, maximum := int64(math.MinInt64), int64(math.MaxInt64)
	if delta < 0 {
		maximum = addSaturating(counter.Min, GetMagnitude(delta)-1)
	} else {
		minimum = subtractSaturating(counter.Max, uint64(delta)-1)
	}
	return s.takeAppendedValue(kv.AppendResultBounds(s.values, minimum, maximum))
}

func (r *Request) hasUndecidedCandidate(candidates []candidate) bool {
	return len(r.selector.choices) > 1 && slices.ContainsFunc(candidates, func(option candidate) bool { return r.claims[option.claimIndex].candidateState != candidateOpen })
}

// markUndecided returns no failure.
func (r *Request) markUndecided(candidates []candidate) kv.Failure {
	for _, option := range candidates {
		c := &r.claims[option.claimIndex]
		c.candidateState = max(c.candidateState, candidateUndecided)
	}
	return kv.Failure{}
}

// finishChoices precedes the grant of r. A request that has failed gets back its unresolved steps, from which a later leader
// derives the candidates that the rejection locks.
func (r *Request) finishChoices() {
	for c := range r.listCandidateClaims() {
		if r.HasFailed() {
			c.firstStep = noStep
		} else if c.isPassedOver() {
			c.mode = ModeNone
		}
	}
	for index := 0; r.HasFailed() && index < len(r.selector.choices); index++ {
		ch := &r.selector.choices[index]
		steps := r.Steps[ch.stepIndex:][:ch.stepCount]
		for position := range steps {
			steps[position].Operation, steps[position].Role = kv.Operation{}, StepUnused
		}
		steps[0].Operation, steps[0].Role = ch.operation, StepRequested
	}
}

// hasFailedOnCandidate reports whether the failure of r may depend on any of its candidates.
func (r *Request) hasFailedOnCandidate() bool {
	return r.HasChoices() && !mutation.IsActive("rejection-locks-only-the-first-candidate") &&
		slices.ContainsFunc(r.selector.candidates, func(option candidate) bool { return option.key == r.Failure.Key })
}

// findFirstCandidate returns the first candidate of a choice that has the candidate c, or else the entry of c.
func (r *Request) findFirstCandidate(c *claim) *Entry {
	s := r.selector
	for index := range s.choices {
		if slices.ContainsFunc(s.listCandidates(&s.choices[index]), func(option candidate) bool { return &r.claims[option.claimIndex] == c }) {
			return r.claims[s.candidates[s.choices[index].firstCandidate].claimIndex].entry
		}
	}
	return c.entry
}

// markBlocked records that the current evaluation of a request has to wait for c.
func (c *claim) markBlocked() {
	r := c.request
	if s := r.selector; s != nil && !s.isBlocked {
		s.isBlocked = true
		for &r.claims[s.blockedClaimIndex] != c {
			s.blockedClaimIndex++
		}
	}
}
