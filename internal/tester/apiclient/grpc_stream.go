package apiclient

import (
	"context"
	"fmt"
	"iter"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// The messages of both stream methods have the same encoding.
type (
	encodedRequests = apiwire.Encoded[*puckettv1.CommitBatchRequest]
	encodedResults  = apiwire.Encoded[*puckettv1.CommitBatchResponse]
)

// runCommitStream reuses its messages, so that a result allocates only its transaction ID.
func runCommitStream(ctx context.Context, s *sender[commitCall], group *errgroup.Group) error {
	var result puckettv1.CommitResult
	var outcome puckettv1.Outcome
	return runStream(ctx, s, group, puckettv1connect.StoreServiceCommitStreamProcedure, func(encoded []byte) error {
		result, outcome = puckettv1.CommitResult{Outcome: &outcome}, puckettv1.Outcome{}
		err := proto.UnmarshalOptions{Merge: true, AllowPartial: true}.Unmarshal(encoded, &result)
		if err == nil {
			s.finishRequest(result.Index, func(call commitCall, wasResent bool) {
				call.finishCall(&outcome, decodeResultError(result.Error), wasResent)
			})
		}
		return err
	})
}

func runBoundsStream(ctx context.Context, s *sender[boundsCall], group *errgroup.Group) error {
	var result puckettv1.GetBoundsResult
	var bounds []kv.Bounds
	return runStream(ctx, s, group, puckettv1connect.StoreServiceGetBoundsStreamProcedure, func(encoded []byte) error {
		err := proto.Unmarshal(encoded, &result)
		if bounds = appendBounds(bounds[:0], result.Bounds); err == nil {
			s.finishRequest(result.Index, func(call boundsCall, _ bool) { call(bounds, decodeResultError(result.Error)) })
		}
		return err
	})
}

// runStream is a linkFunction for one call of procedure, through Connect's gRPC client.
func runStream[Call callback](ctx context.Context, s *sender[Call], group *errgroup.Group, procedure string, handleResult func(encoded []byte) error) error {
	var protocols http.Protocols
	if protocols.SetHTTP2(true); s.server.credentials.DialTLS == nil {
		protocols.SetUnencryptedHTTP2(true)
	}
	dial := func(context.Context, string, string) (net.Conn, error) {
		return s.server.openConnection(ctx, http2.NextProtoTLS)
	}
	httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols, DialContext: dial, DialTLSContext: dial}}
	call := connect.NewClient[encodedRequests, encodedResults](httpClient, s.server.getScheme()+"://"+s.server.address+procedure,
		connect.WithGRPC(), connect.WithCodec(apiwire.Codec{}), connect.WithAcceptCompression("gzip", nil, nil)).CallBidiStream(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+s.server.credentials.Token)
	if call.Send(nil) == nil && call.ResponseHeader().Get("Content-Type") != "" {
		group.Go(func() error {
			_ = s.sendBatches(ctx, newMessageSender(call)) // Receive reports why the stream has ended.
			return call.CloseRequest()
		})
	}
	var results apiwire.Batch
	for {
		response, err := call.Receive()
		if connect.IsWireError(err) {
			return decodeError(connect.CodeOf(err).String(), err.Error(), 0)
		} else if err != nil {
			return err
		}
		err = results.Decode(response.Data)
		for index := 0; err == nil && index < len(results.Elements); index++ {
			err = handleResult(results.Elements[index])
		}
		if err != nil {
			return fmt.Errorf("%w with an invalid response: %w", errPermanent, err)
		}
	}
}

func newMessageSender(call *connect.BidiStreamForClient[encodedRequests, encodedResults]) func(iter.Seq[[]byte], uint64, time.Duration) error {
	// The server answers refused or unknown before the deadline, as it does for a unary call.
	const responseTimeDivisor = 10
	var message encodedRequests
	return func(requests iter.Seq[[]byte], _ uint64, timeout time.Duration) error {
		message.Data = apiwire.AppendTimeout(message.Data[:0], timeout-timeout/responseTimeDivisor)
		for request := range requests {
			message.Data = apiwire.AppendElement(message.Data, request)
		}
		return call.Send(&message)
	}
}
