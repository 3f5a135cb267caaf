package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/kv"
)

func convertError(err error) *connect.Error {
	if mismatch, isMismatch := errors.AsType[*client.MismatchError](err); isMismatch {
		return newDetailedError(connect.CodeAlreadyExists, err, encodeOutcome(&mismatch.Outcome, nil))
	}
	refused, isRefused := errors.AsType[*client.RefusedError](err)
	switch {
	case errors.Is(err, kv.ErrInvalid):
		return connect.NewError(connect.CodeInvalidArgument, err)
	case errors.Is(err, client.ErrSnapshotExpired), errors.Is(err, client.ErrIDExpired):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, kv.ErrFeedNotFound):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, kv.ErrBackupFeed):
		return connect.NewError(connect.CodePermissionDenied, err)
	case errors.Is(err, kv.ErrFeedExpired):
		return connect.NewError(connect.CodeOutOfRange, err)
	case isRefused && refused.RetryAfter > 0:
		converted := newDetailedError(connect.CodeUnavailable, err, encodeRetryDelay(refused.RetryAfter))
		converted.Meta().Set("Retry-After", strconv.Itoa(int(math.Ceil(refused.RetryAfter.Seconds()))))
		return converted
	case isRefused, errors.Is(err, client.ErrClosed):
		return connect.NewError(connect.CodeUnavailable, err)
	case errors.Is(err, session.ErrRoleTooLow):
		return connect.NewError(connect.CodePermissionDenied,
			fmt.Errorf("this gateway forwards calls with its own token: %w; send the call to a node, or give the gateway a token with a higher role", err))
	case errors.Is(err, client.ErrDenied):
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the nodes refuse this server's own credentials: %w", err))
	case errors.Is(err, context.DeadlineExceeded): // Connect calls no method once the deadline has passed.
		return connect.NewError(connect.CodeDeadlineExceeded, err)
	case errors.Is(err, context.Canceled):
		return connect.NewError(connect.CodeCanceled, err)
	default:
		return connect.NewError(connect.CodeInternal, err)
	}
}

// selectWriteError returns the error that the API reports for a write. A response has a status or an error, and
// most errors mean "no effect", so the status unknown takes precedence. A retry then gets the error.
func selectWriteError(outcome *kv.Outcome, err error) error {
	if outcome.Status == kv.StatusUnknown {
		return nil
	}
	return err
}

func newDetailedError(code connect.Code, err error, message proto.Message) *connect.Error {
	converted := connect.NewError(code, err)
	if detail, err := connect.NewErrorDetail(message); err == nil {
		converted.AddDetail(detail)
	}
	return converted
}

// errorWriter answers in the protocol of the request: gRPC, or else JSON.
var errorWriter = connect.NewErrorWriter()

// pageStatuses has the errors that a browser's user can reach by opening a URL. They are plain text there.
var pageStatuses = map[connect.Code]int{
	connect.CodeUnauthenticated: http.StatusUnauthorized, connect.CodePermissionDenied: http.StatusForbidden, connect.CodeNotFound: http.StatusNotFound,
}

// signInText is what a browser shows once its user has dismissed the password prompt.
const signInText = "Sign in to Puckett: reload this page, and enter a valid token as the password, with any user name."

// WriteError answers a request that reaches no handler.
func WriteError(writer http.ResponseWriter, request *http.Request, code connect.Code, err error) {
	if status, found := pageStatuses[code]; found && request.Method == http.MethodGet && strings.Contains(request.Header.Get("Accept"), "text/html") {
		text := fmt.Sprintf("%s: %v.", http.StatusText(status), err)
		if code == connect.CodeUnauthenticated {
			text = signInText
		}
		http.Error(writer, text, status)
		return
	}
	_ = errorWriter.Write(writer, request, connect.NewError(code, err)) // It fails only if the client has disconnected.
}

// convertReceiveError gives a Connect code to an error of admission.Call.
func convertReceiveError(err error) error {
	switch {
	case errors.Is(err, errTokenRevoked):
		return connect.NewError(connect.CodeUnauthenticated, errTokenRevoked)
	case errors.Is(err, admission.ErrRequestTooLarge):
		return connect.NewError(connect.CodeResourceExhausted, err)
	case isRefusal(err):
		return convertError(err)
	default:
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("read the request: %w", err))
	}
}

func isRefusal(err error) bool {
	_, isRefused := errors.AsType[*client.RefusedError](err)
	return isRefused
}
