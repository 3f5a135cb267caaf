package exchange

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// ErrDenied reports that the nodes do not accept the client's credentials or cluster ID, or that
// its token does not permit the call.
var ErrDenied = errors.New("access denied")

// ErrRoleTooLow is the ErrDenied of a call that a valid token's role does not permit.
var ErrRoleTooLow = fmt.Errorf("%w: the token's role is too low for this method", ErrDenied)

// ErrIDExpired reports a transaction ID that is older than the cluster's outcome retention.
var ErrIDExpired = errors.New("transaction ID expired: it may have committed earlier, and can never commit again; " +
	"the outcome of a UUIDv7 older than outcome_retention is not recorded")

// HoldIDExpiredError is the ErrIDExpired of a hold that a request extends or ends.
type HoldIDExpiredError struct{ HoldID string }

// Error names the hold.
func (e *HoldIDExpiredError) Error() string {
	return fmt.Sprintf("transaction ID expired: hold %q is not active, and may have been confirmed, released or expired earlier; "+
		"the state of a UUIDv7 older than outcome_retention is not recorded", e.HoldID)
}

// Unwrap returns ErrIDExpired.
func (*HoldIDExpiredError) Unwrap() error { return ErrIDExpired }

// ErrSnapshotExpired reports a read of a snapshot that no longer exists.
var ErrSnapshotExpired = errors.New("snapshot expired: it was closed, was not read for " + kv.SnapshotIdleTimeout.String() + ", is older than " +
	kv.MaxSnapshotAge.String() + ", or all replicas of a shard have restarted or missed its opening; open a new snapshot and repeat all its reads")

var errResultCount = errors.New("response does not have one result for each requested key")

// errWrongShard ends a request that its caller must build again from Router.GetKeyspace. To any other caller it is a refusal.
var errWrongShard = &RefusedError{Reason: kv.RefusalUnavailable}

// IsWrongShard reports whether err wraps the error of wire.CodeWrongShard.
func IsWrongShard(err error) bool { return errors.Is(err, errWrongShard) }

// ErrOverloaded is the refusal of a call that does not fit in a full queue.
var ErrOverloaded = &RefusedError{Reason: kv.RefusalOverloaded, RetryAfter: flow.MinRetryDelay}

// RefusedError reports that a call without a kv.Outcome had no result. The call can be retried.
type RefusedError struct {
	Reason kv.RefusalReason
	// RetryAfter has the meaning of kv.Outcome.RetryAfter.
	RetryAfter time.Duration
}

// Error names the reason.
func (e *RefusedError) Error() string { return "request refused: " + e.Reason.String() }

// MismatchError reports that a transaction ID has an outcome for other operations, or for another fingerprint.
type MismatchError struct{ Outcome kv.Outcome }

// Error names the recorded status.
func (e *MismatchError) Error() string {
	message := fmt.Sprintf("transaction ID was already used with other operations (recorded status: %v)", e.Outcome.Status)
	if e.Outcome.IsInteractive {
		message += "; calls that repeat one read-then-write transaction need the same fingerprint"
	}
	return message
}

// NewRefusedError returns the refusal that outcome reports.
func NewRefusedError(outcome *kv.Outcome) RefusedError {
	return RefusedError{Reason: outcome.Refusal, RetryAfter: outcome.RetryAfter}
}

// GetError returns the error that response encodes, or nil for wire.CodeOK.
func GetError(response *wire.Response) error {
	switch response.Code {
	case wire.CodeOK:
		return nil
	case wire.CodeRefused, wire.CodeUnknown:
		return new(NewRefusedError(&response.Outcome))
	case wire.CodeWrongShard:
		return errWrongShard
	case wire.CodeMismatch:
		return &MismatchError{Outcome: response.Outcome}
	case wire.CodeIDExpired:
		if response.HoldID != "" {
			return &HoldIDExpiredError{HoldID: strings.Clone(response.HoldID)}
		}
		return ErrIDExpired
	case wire.CodeCutClosed:
		return ErrSnapshotExpired
	case wire.CodeDenied:
		// A node's denial has no message. That of HandleDenial says why the connection was refused.
		if response.Message == "" {
			return ErrRoleTooLow
		}
		return fmt.Errorf("%w: %s", ErrDenied, response.Message)
	case wire.CodeInvalid:
		return fmt.Errorf("%w: %s", kv.ErrInvalid, strings.Replace(response.Message, kv.ErrInvalid.Error()+": ", "", 1))
	default:
		return fmt.Errorf("response has the unexpected code %d", response.Code)
	}
}

// GetRefusal returns the reason if err is a RefusedError, and otherwise kv.RefusalNone.
func GetRefusal(err error) kv.RefusalReason {
	if refused, isRefused := errors.AsType[*RefusedError](err); isRefused {
		return refused.Reason
	}
	return kv.RefusalNone
}

// IsConflict reports whether err is a refusal after which the call must read again.
func IsConflict(err error) bool { return GetRefusal(err) == kv.RefusalConflict }
