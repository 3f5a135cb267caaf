package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxCallTimeout caps the deadline that a caller asks for.
	maxCallTimeout = time.Minute
	// responseTimeDivisor reserves a tenth of the caller's deadline for the response, so that the
	// caller sees refused or unknown instead of its own timeout.
	responseTimeDivisor = 10
	// maxForwardedBytes limits the memory of the calls that the SDK client has not finished. The requests
	// of a full large pool take half of it at most, so they cannot cause the refusal of small ones.
	maxForwardedBytes = 3 * largePoolBytes / messageCopyCount
)

// storeService implements the public API by forwarding each call through the Go SDK.
type storeService struct {
	// monitor has the last valid content of the cluster file.
	monitor *monitor.Monitor
	// refreshTime is when ListNodes last asked the nodes for moves, in Unix milliseconds.
	refreshTime atomic.Int64
	credentials *pki.Credentials
	loopCount   int
	isGateway   bool
	metrics     *callMetrics
	// draining ends when the server shuts down.
	draining      context.Context
	subscriptions subscriptionTable

	mutex sync.Mutex
	// client is nil until it has been opened.
	client   *client.Client
	isClosed bool
}

// workTimeoutHeader limits the time until a call's response begins, in milliseconds. The deadline also covers its transfer.
const workTimeoutHeader = "Puckett-Timeout-Ms"

// computeCallTimeout returns the SDK's timeout for the deadline of ctx, or 0 if there is none.
func computeCallTimeout(ctx context.Context) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return 0
	}
	remaining := time.Until(deadline)
	if call, found := connect.CallInfoForHandlerContext(ctx); found && call.RequestHeader().Get(workTimeoutHeader) != "" {
		if milliseconds, err := strconv.ParseUint(call.RequestHeader().Get(workTimeoutHeader), 10, 32); err == nil {
			remaining = min(remaining, time.Duration(milliseconds)*time.Millisecond)
		}
	}
	return cmp.Or(min(remaining-remaining/responseTimeDivisor, maxCallTimeout), -1)
}

func (s *storeService) getClient() (*client.Client, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, client.ErrClosed
	}
	if s.client == nil {
		config := client.Config{TokenFile: s.credentials.TokenPath, LoopCount: s.loopCount, MaxQueuedBytes: maxForwardedBytes, IsGateway: true}
		if s.credentials.DialTLS != nil {
			config.GetNodeCertificate = s.credentials.DialTLS.GetClientCertificate
		}
		var err error
		if s.client, err = client.Open(s.monitor.GetConfig().Path, config); err != nil {
			return nil, err
		}
	}
	return s.client, nil
}

func (s *storeService) closeClient() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.client != nil && !s.isClosed {
		s.client.Close()
	}
	s.isClosed = true
}

// forwardCall runs call with the SDK client, and gives its error a Connect code.
func forwardCall[Response any](ctx context.Context, s *storeService, minTimestamp uint64, call func(*client.Client) (*Response, error)) (*Response, error) {
	store, err := s.getClient()
	if err != nil {
		return nil, convertError(err)
	}
	response, err := call(store.WithOptions(client.CallOptions{Timeout: computeCallTimeout(ctx), MinTimestamp: minTimestamp}))
	if err != nil {
		return nil, convertError(err)
	}
	return response, nil
}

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

func (s *storeService) Commit(ctx context.Context, encoded *apiwire.Encoded[*puckettv1.CommitRequest]) (*puckettv1.Outcome, error) {
	const typicalOperationCount = 6
	request := apiwire.CommitRequest{Operations: make([]kv.Operation, 0, typicalOperationCount)}
	if err := request.Decode(encoded.Data); err != nil {
		return nil, convertError(err)
	}
	return forwardCall(ctx, s, request.MinTimestamp, func(store *client.Client) (*puckettv1.Outcome, error) {
		if len(request.Token) == 0 {
			outcome, err := store.Commit(ctx, request.TransactionID, request.Operations...)
			return encodeOutcome(&outcome, nil), selectWriteError(&outcome, err)
		}
		outcome, retryToken, err := store.CommitFetched(ctx, request.Token, request.TransactionID, request.Operations...)
		return encodeOutcome(&outcome, retryToken), selectWriteError(&outcome, err)
	})
}

func (s *storeService) Read(ctx context.Context, request *puckettv1.ReadRequest) (*puckettv1.ReadResponse, error) {
	return forwardCall(ctx, s, request.MinTimestamp, func(store *client.Client) (*puckettv1.ReadResponse, error) {
		reader, err := store.SelectReader(request.Snapshot)
		if err != nil {
			return nil, err
		}
		result, err := reader.Read(ctx, request.Keys...)
		if err != nil {
			return nil, err
		}
		messages, err := encodeRows(getMeteredCall(ctx), request.Keys, result.Rows)
		return &puckettv1.ReadResponse{Rows: messages, Timestamp: result.Timestamp}, err
	})
}

func (s *storeService) GetBounds(ctx context.Context, request *puckettv1.GetBoundsRequest) (*puckettv1.GetBoundsResponse, error) {
	return forwardCall(ctx, s, request.MinTimestamp, func(store *client.Client) (*puckettv1.GetBoundsResponse, error) {
		allBounds, err := store.GetBounds(ctx, request.Keys...)
		return &puckettv1.GetBoundsResponse{Bounds: encodeAllBounds(request.Keys, allBounds)}, err
	})
}

func (s *storeService) Scan(ctx context.Context, request *puckettv1.ScanRequest) (*puckettv1.ScanResponse, error) {
	return forwardCall(ctx, s, 0, func(store *client.Client) (*puckettv1.ScanResponse, error) {
		reader, err := store.SelectReader(request.Snapshot)
		if err != nil {
			return nil, err
		}
		scan := scanIdentity{clusterID: store.GetClusterID(), prefix: request.Prefix, snapshotID: request.Snapshot}
		startAfter, err := scan.decodePageToken(request.PageToken)
		if err != nil {
			return nil, err
		}
		page, err := reader.Scan(ctx, client.ScanRequest{Prefix: request.Prefix, StartAfter: startAfter, Limit: int(request.Limit)})
		response := &puckettv1.ScanResponse{Rows: make([]*puckettv1.Row, len(page.Entries))}
		for index := range page.Entries {
			response.Rows[index] = encodeRow(page.Entries[index].Key, &page.Entries[index].Row)
		}
		response.Rows, startAfter = truncatePage(response.Rows, page.NextStartAfter, (*puckettv1.Row).GetKey)
		response.NextPageToken = scan.encodePageToken(startAfter)
		return response, err
	})
}

func (s *storeService) GetOutcome(ctx context.Context, request *puckettv1.OutcomeRequest) (*puckettv1.Outcome, error) {
	return forwardCall(ctx, s, request.MinTimestamp, func(store *client.Client) (*puckettv1.Outcome, error) {
		outcome, err := store.GetOutcome(ctx, request.TransactionId)
		return encodeOutcome(&outcome, nil), err
	})
}

func (s *storeService) ResolveOutcome(ctx context.Context, request *puckettv1.OutcomeRequest) (*puckettv1.Outcome, error) {
	return forwardCall(ctx, s, request.MinTimestamp, func(store *client.Client) (*puckettv1.Outcome, error) {
		outcome, err := store.ResolveOutcome(ctx, request.TransactionId)
		return encodeOutcome(&outcome, nil), selectWriteError(&outcome, err)
	})
}

func (s *storeService) Fetch(ctx context.Context, request *puckettv1.FetchRequest) (*puckettv1.FetchResponse, error) {
	return forwardCall(ctx, s, 0, func(store *client.Client) (*puckettv1.FetchResponse, error) {
		token := request.Token
		if len(token) == 0 {
			token = store.NewToken(request.Fingerprint)
			if len(request.Keys) == 0 && request.Fingerprint != "" {
				return &puckettv1.FetchResponse{Token: token}, nil
			}
		}
		rows, token, err := store.Fetch(ctx, token, request.Keys...)
		if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
			return &puckettv1.FetchResponse{Token: token, Refusal: new(puckettv1.RefusalReason(refused.Reason)), RetryAfter: encodeRetryDelay(refused.RetryAfter)}, nil
		}
		if err != nil {
			return nil, err
		}
		messages, err := encodeRows(getMeteredCall(ctx), request.Keys, rows)
		return &puckettv1.FetchResponse{Rows: messages, Token: token}, err
	})
}

var errMissingToken = fmt.Errorf("%w: token is empty, expected the token of the last Fetch", kv.ErrInvalid)

func (s *storeService) Validate(ctx context.Context, request *puckettv1.ValidateRequest) (*puckettv1.ValidateResponse, error) {
	return forwardCall(ctx, s, 0, func(store *client.Client) (*puckettv1.ValidateResponse, error) {
		if len(request.Token) == 0 {
			return nil, errMissingToken
		}
		outcome, retryToken, err := store.Validate(ctx, request.Token, request.TransactionId)
		if outcome.Status == kv.StatusNotFound {
			return &puckettv1.ValidateResponse{Valid: true}, err
		}
		return &puckettv1.ValidateResponse{Outcome: encodeOutcome(&outcome, retryToken)}, selectWriteError(&outcome, err)
	})
}

func (s *storeService) Release(ctx context.Context, request *puckettv1.ReleaseRequest) (*puckettv1.ReleaseResponse, error) {
	return forwardCall(ctx, s, 0, func(store *client.Client) (*puckettv1.ReleaseResponse, error) {
		if len(request.Token) == 0 {
			return nil, errMissingToken
		}
		return &puckettv1.ReleaseResponse{}, store.Release(request.Token)
	})
}
