package transact

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/kv"
)

// A retry reads again, so its request differs from the one that its ID may have recorded. The recorded outcome is
// still that of the transaction, a rerun, in three cases. Any other outcome is a mismatch. See journal/client-outcomes.md.
//
//   - Both have the same fingerprint.
//   - Neither has one, and their operations are equal.
//   - The transaction has sent the recorded request itself.

// maxSentHashCount bounds ReadSet.sentHashes. The outcome of an earlier request is a mismatch, which still carries that outcome.
const maxSentHashCount = 256

// SetFingerprint sets the transaction's fingerprint, unless it has one or fingerprint is empty.
func (r *ReadSet) SetFingerprint(fingerprint string) {
	if r.fingerprint == 0 && fingerprint != "" {
		r.fingerprint = format.HashFingerprint(fingerprint)
	}
}

// addSentHash omits a request with a fingerprint. That identifies its outcome, whereas another transaction may have its hash.
func (r *ReadSet) addSentHash(requestHash uint64) {
	if r.fingerprint == 0 {
		r.sentHashes = append(r.sentHashes[max(len(r.sentHashes)+1-maxSentHashCount, 0):], requestHash)
	}
}

// requestIdentity is what a recorded outcome is compared with. Without a commit request, requestHash is 0.
type requestIdentity struct{ requestHash, fingerprint uint64 }

func (r *Runner) identifyRequest(reads *ReadSet, operations []kv.Operation) requestIdentity {
	identity := requestIdentity{fingerprint: reads.fingerprint}
	identity.requestHash, r.hashBuffer = format.HashRequest(r.hashBuffer, operations, reads.stamps)
	if identity.fingerprint == 0 {
		identity.fingerprint, r.hashBuffer = format.HashRequest(r.hashBuffer, operations, nil)
	}
	return identity
}

// matchOutcome returns the result of the transaction if its ID has the final outcome recorded.
func (r *ReadSet) matchOutcome(recorded kv.Outcome, identity requestIdentity) attemptResult {
	recorded.IsDuplicate, recorded.Hold = true, nil
	isOwnRequest := slices.Contains(r.sentHashes, recorded.RequestHash) && !mutation.IsActive("own-attempt-is-a-mismatch")
	switch {
	case recorded.Status == kv.StatusAborted, format.IsRepeat(&recorded, identity.requestHash, identity.fingerprint):
	case isOwnRequest, format.IsRerun(&recorded, identity.fingerprint):
		recorded.IsRerun = true
	default:
		return attemptResult{err: &exchange.MismatchError{Outcome: recorded}}
	}
	return attemptResult{outcome: recorded}
}
