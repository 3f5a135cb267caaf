package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// newUnaryHandler serves a method with one request and one response. Its errors are those of the SDK.
func newUnaryHandler[Request, Response any](method func(context.Context, *Request) (*Response, error)) handlerFactory {
	return func(s *Service, procedure string) http.Handler {
		return connect.NewUnaryHandlerSimple(procedure, method, codecOptions, connect.WithRequestGate(receiveRequest),
			connect.WithInterceptors(connect.UnaryInterceptorFunc(s.metrics.observeCalls), connect.UnaryInterceptorFunc(s.limitResponse)))
	}
}

// newForwardingHandler serves a method that needs only the SDK client, with the call's timeout and the request's min_timestamp.
func newForwardingHandler[Request, Response any](method func(context.Context, *client.Client, *Request) (*Response, error)) handlerFactory {
	return func(s *Service, procedure string) http.Handler {
		return newUnaryHandler(func(ctx context.Context, request *Request) (*Response, error) {
			var minTimestamp uint64
			if message, hasField := any(request).(interface{ GetMinTimestamp() uint64 }); hasField {
				minTimestamp = message.GetMinTimestamp()
			}
			store, err := s.getCallClient(ctx, minTimestamp)
			if err != nil {
				return nil, err
			}
			return method(ctx, store, request)
		})(s, procedure)
	}
}

// newBatchHandler serves a method that answers one message of requests with all their results.
func newBatchHandler[Request, Response proto.Message](kind itemKind) handlerFactory {
	return func(s *Service, procedure string) http.Handler {
		return newUnaryHandler(newBatchMethod[Request, Response](s, kind, procedure))(s, procedure)
	}
}

// refusalKey has the *client.RefusedError in the context of a Commit whose request was discarded.
type refusalKey struct{}

// receiveRequest is a gate. Connect has already started the call's deadline, which therefore includes the upload and the queue.
func receiveRequest(ctx context.Context, spec connect.Spec, _ connect.Peer, header http.Header) (context.Context, error) {
	ctx = attachWorkDeadline(ctx, header)
	call := admission.GetCall(ctx)
	err := call.ReceiveRequest(func() time.Duration { return cmp.Or(computeCallTimeout(ctx), session.DefaultTimeout) / 2 })
	if err == nil {
		return ctx, nil
	}
	if refusal, isRefused := errors.AsType[*client.RefusedError](err); isRefused && spec.Procedure == puckettv1connect.StoreServiceCommitProcedure {
		// A gate can return only an error, which for a write means unknown. An empty request takes the
		// call to limitResponse, which returns the status refused.
		call.ReplaceBody(encodeEmptyRequest(header.Get("Content-Type")))
		return context.WithValue(ctx, refusalKey{}, refusal), nil
	}
	return nil, convertReceiveError(err)
}

func encodeEmptyRequest(contentType string) (message []byte) {
	if strings.Contains(contentType, "json") {
		message = []byte("{}")
	}
	if strings.HasPrefix(contentType, "application/grpc") {
		return append([]byte{admission.GRPCPrefixBytes - 1: byte(len(message))}, message...)
	}
	return message
}

// limitResponse reserves the memory of a response before Connect encodes it. It never refuses a small
// Outcome or that of a new commit, nor the results of a batch, which are reserved already.
func (s *Service) limitResponse(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		call := admission.GetCall(ctx)
		call.FinishDecoding()
		switch refusal, isRefused := ctx.Value(refusalKey{}).(*client.RefusedError); {
		case isRefused:
			return s.refuseCommit(ctx, refusal), nil
		case ctx.Err() != nil && request.Spec().Procedure == puckettv1connect.StoreServiceCommitProcedure:
			return s.refuseCommit(ctx, &client.RefusedError{Reason: kv.RefusalTimeout}), nil
		}
		response, err := next(ctx, request)
		if err != nil {
			return nil, convertError(err)
		}
		isNewCommit := false
		switch message := response.Any().(type) {
		case apiwire.EncodedMessage:
			return response, nil
		case *puckettv1.Outcome:
			if len(message.Selections) == 0 || proto.Size(message) < admission.CallOverheadBytes/2 {
				return response, nil
			}
			isNewCommit = !message.Duplicate && request.Spec().Procedure == puckettv1connect.StoreServiceCommitProcedure
		}
		if err := call.ReserveResponse(proto.Size(response.Any().(proto.Message))); err != nil && !isNewCommit {
			return nil, convertError(err)
		}
		return response, nil
	}
}

// refuseCommit answers a commit that does not reach the SDK. If its deadline has passed, its timeout is
// unknown, and the metrics use the default.
func (s *Service) refuseCommit(ctx context.Context, refusal *client.RefusedError) connect.AnyResponse {
	s.reportRefusal(max(computeCallTimeout(ctx), 0))
	return connect.NewResponse(encodeOutcome(new(session.NewRefusedOutcome(*refusal, false)), nil))
}

func (s *Service) reportRefusal(timeout time.Duration) {
	if store, err := s.GetClient(); err == nil {
		store.ReportRefusals(client.CallOptions{Timeout: timeout}, 1)
	}
}
