package commit

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// A client resends a commit that has waited for some seconds. If the commit has reads, the resent copy could get a conflict
// while the first is still undecided: it fails validation against the first's own locks, or it is evaluated on arrival
// whereas the first waits for its turn. The client would then rerun the transaction without the result of the first,
// and could no longer report a refusal. So a resent copy does not run, and is refused after the first has been answered.

// commitIdentity is equal for all copies of one commit request. It omits the priority, which a return group changes.
type commitIdentity struct {
	client      wire.Address
	ownerNonce  uint64
	outcomeKey  string
	requestHash uint64
}

func (t *transaction) getIdentity() commitIdentity {
	return commitIdentity{t.replyTo.Client, t.owner.Nonce, t.outcomeKey, t.requestHash}
}

// attachToFirstCopy returns true if an earlier copy of t is running, which then answers t. Otherwise it registers t as the first copy.
func (t *transaction) attachToFirstCopy() (isAttached bool) {
	if !t.hasReads() || mutation.IsActive("resent-commit-overtakes-first-copy") {
		return false
	}
	identity := t.getIdentity()
	first := t.coordinator.firstCopies[identity]
	if first == nil {
		t.coordinator.firstCopies[identity], t.isFirstCopy = t, true
		return false
	}
	// The client ignores the refusal of a copy that is not its latest.
	first.refuseResentCopy(kv.RefusalTimeout)
	first.resentCopy = new(t.replyTo)
	return true
}

// takeResentCopy returns nil if no copy waits for t. The caller must answer the copy.
func (t *transaction) takeResentCopy() (replyTo *env.ReplyAddress) {
	replyTo, t.resentCopy = t.resentCopy, nil
	return replyTo
}

func (t *transaction) refuseResentCopy(reason kv.RefusalReason) {
	if replyTo := t.takeResentCopy(); replyTo != nil {
		t.coordinator.SendRefusal(*replyTo, reason, 0)
	}
}

// unregisterFirstCopy follows every end of a transaction. Unless that was a refusal, the client is asked
// to repeat its resent copy, because it ignores a redirect of an earlier copy, and an outcome can be lost.
func (t *transaction) unregisterFirstCopy() {
	if !t.isFirstCopy {
		return
	}
	t.isFirstCopy = false
	delete(t.coordinator.firstCopies, t.getIdentity())
	if replyTo := t.takeResentCopy(); replyTo != nil {
		refusal := kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalUnavailable}
		t.coordinator.log.RespondAfterBatch(*replyTo, &wire.Response{Code: wire.CodeRefused, Outcome: refusal})
	}
}

// sendNotLeaderToResentCopy is part of a step-down.
func (t *transaction) sendNotLeaderToResentCopy() {
	if replyTo := t.takeResentCopy(); replyTo != nil {
		t.coordinator.SendNotLeader(*replyTo)
	}
}
