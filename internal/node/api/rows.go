package api

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

func (s *Service) serveCommit(ctx context.Context, encoded *apiwire.Encoded[*puckettv1.CommitRequest]) (*puckettv1.Outcome, error) {
	const typicalOperationCount = 6
	request := apiwire.CommitRequest{Operations: make([]kv.Operation, 0, typicalOperationCount)}
	if err := request.Decode(encoded.Data); err != nil {
		return nil, err
	}
	store, err := s.GetClient()
	if err != nil {
		return nil, err
	}
	if call, found := connect.CallInfoForHandlerContext(ctx); found && request.Traceparent == "" {
		request.Traceparent = call.RequestHeader().Get("Traceparent")
	}
	if store = store.WithOptions(getCommitOptions(computeCallTimeout(ctx), &request)); len(request.Token) == 0 {
		outcome, err := store.Commit(ctx, request.TransactionID, request.Operations...)
		return encodeOutcome(&outcome, nil), selectWriteError(&outcome, err)
	}
	outcome, retryToken, err := store.CommitFetched(ctx, request.Token, request.TransactionID, request.Operations...)
	return encodeOutcome(&outcome, retryToken), selectWriteError(&outcome, err)
}

func serveRead(ctx context.Context, store *client.Client, request *puckettv1.ReadRequest) (*puckettv1.ReadResponse, error) {
	reader, err := store.SelectReader(request.Snapshot)
	if err != nil {
		return nil, err
	}
	result, err := reader.Read(ctx, request.Keys...)
	if err != nil {
		return nil, err
	}
	messages, err := encodeRows(admission.GetCall(ctx), request.Keys, result.Rows)
	return &puckettv1.ReadResponse{Rows: messages, Timestamp: result.Timestamp}, err
}

func serveGetBounds(ctx context.Context, store *client.Client, request *puckettv1.GetBoundsRequest) (*puckettv1.GetBoundsResponse, error) {
	allBounds, err := store.GetBounds(ctx, request.Keys...)
	return &puckettv1.GetBoundsResponse{Bounds: encodeAllBounds(request.Keys, allBounds)}, err
}

func serveScan(ctx context.Context, store *client.Client, request *puckettv1.ScanRequest) (*puckettv1.ScanResponse, error) {
	reader, err := store.SelectReader(request.Snapshot)
	if err != nil {
		return nil, err
	}
	scan := scanIdentity{clusterID: store.GetClusterID(), prefix: request.Prefix, snapshotID: request.Snapshot, isReverse: request.Reverse}
	lastKey, err := scan.decodePageToken(request.PageToken)
	if err != nil {
		return nil, err
	}
	selection := client.ScanRequest{Prefix: request.Prefix, StartAfter: request.StartAfter, EndBefore: request.EndBefore, IsReverse: request.Reverse, Limit: int(request.Limit)}
	selection, _ = selection.ContinueAfter(lastKey)
	page, err := reader.Scan(ctx, selection)
	response := &puckettv1.ScanResponse{Rows: make([]*puckettv1.Row, len(page.Entries))}
	for index := range page.Entries {
		response.Rows[index] = encodeRow(page.Entries[index].Key, &page.Entries[index].Row)
	}
	response.Rows, lastKey = truncatePage(response.Rows, page.GetLastKey(), (*puckettv1.Row).GetKey)
	response.NextPageToken = scan.encodePageToken(lastKey)
	return response, err
}

func serveGetOutcome(ctx context.Context, store *client.Client, request *puckettv1.OutcomeRequest) (*puckettv1.Outcome, error) {
	outcome, err := store.GetOutcome(ctx, request.TransactionId)
	return encodeOutcome(&outcome, nil), err
}

func serveResolveOutcome(ctx context.Context, store *client.Client, request *puckettv1.OutcomeRequest) (*puckettv1.Outcome, error) {
	outcome, err := store.ResolveOutcome(ctx, request.TransactionId)
	return encodeOutcome(&outcome, nil), selectWriteError(&outcome, err)
}

func serveFetch(ctx context.Context, store *client.Client, request *puckettv1.FetchRequest) (*puckettv1.FetchResponse, error) {
	token := request.Token
	if len(token) == 0 && request.Fingerprint != "" {
		token = store.NewToken(request.Fingerprint)
	}
	rows, token, err := store.Fetch(ctx, token, request.Keys...)
	if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		return &puckettv1.FetchResponse{Token: token, Refusal: new(puckettv1.RefusalReason(refused.Reason)), RetryAfter: encodeRetryDelay(refused.RetryAfter)}, nil
	}
	if err != nil {
		return nil, err
	}
	messages, err := encodeRows(admission.GetCall(ctx), request.Keys, rows)
	return &puckettv1.FetchResponse{Rows: messages, Token: token}, err
}

var errMissingToken = fmt.Errorf("%w: token is empty, expected the token of the last Fetch", kv.ErrInvalid)

func serveValidate(ctx context.Context, store *client.Client, request *puckettv1.ValidateRequest) (*puckettv1.ValidateResponse, error) {
	if len(request.Token) == 0 {
		return nil, errMissingToken
	}
	outcome, retryToken, err := store.Validate(ctx, request.Token, request.TransactionId)
	if outcome.Status == kv.StatusNotFound {
		return &puckettv1.ValidateResponse{Valid: true}, err
	}
	return &puckettv1.ValidateResponse{Outcome: encodeOutcome(&outcome, retryToken)}, selectWriteError(&outcome, err)
}

func serveRelease(_ context.Context, store *client.Client, request *puckettv1.ReleaseRequest) (*puckettv1.ReleaseResponse, error) {
	if len(request.Token) == 0 {
		return nil, errMissingToken
	}
	return &puckettv1.ReleaseResponse{}, store.Release(request.Token)
}
