package apiclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"sync"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
)

// reconnectDelay is the time between two streams to one server.
const reconnectDelay = 100 * time.Millisecond

// The messages of both stream methods have the same encoding.
type (
	encodedRequests = apiwire.Encoded[*puckettv1.CommitBatchRequest]
	encodedResults  = apiwire.Encoded[*puckettv1.CommitBatchResponse]
	grpcBidiStream  = connect.BidiStreamForClient[encodedRequests, encodedResults]
)

// resultDecoder holds one result at a time.
type resultDecoder[Call streamCall] interface {
	decodeResult(encoded []byte) (index uint64, err error)
	// finishCall passes the last decoded result to call.
	finishCall(call Call, wasResent bool)
}

// stream keeps one stream to one server open, and replaces it after a failure.
type stream[Call streamCall] struct {
	pipeline  *pipeline[Call]
	server    target
	procedure string
	decoder   resultDecoder[Call]

	mutex sync.Mutex
	// sent has the batches with unanswered requests, in the order of their indexes.
	sent []*batch[Call]
}

func (s *stream[Call]) runStreams(ctx context.Context) {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols, TLSClientConfig: s.server.credentials.DialTLS.Clone()}}
	defer httpClient.CloseIdleConnections()
	caller := connect.NewClient[encodedRequests, encodedResults](httpClient, s.server.getScheme()+"://"+s.server.address+s.procedure,
		connect.WithGRPC(), connect.WithCodec(apiwire.Codec{}), connect.WithAcceptCompression("gzip", nil, nil))
	for isRunning := true; isRunning; isRunning = retry.Sleep(ctx, reconnectDelay) == nil {
		err := s.runStream(ctx, caller)
		s.mutex.Lock()
		unanswered := s.sent
		s.sent = nil
		s.mutex.Unlock()
		if isPermanent(err) {
			// A stream that is refused at once has sent nothing, so the error ends the next queued requests.
			if b, _ := s.pipeline.takeDueBatch(); b != nil {
				unanswered = append(unanswered, b)
			}
			s.pipeline.failBatches(unanswered, fmt.Errorf("%w: %w", errPermanent, err), true)
			continue
		}
		for _, b := range unanswered {
			s.pipeline.resendBatch(b)
		}
	}
}

var errInvalidResponse = errors.New("invalid response")

func isPermanent(err error) bool {
	code := connect.CodeOf(err)
	return errors.Is(err, errInvalidResponse) || connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeCanceled
}

// runStream returns the error that ended the stream. It takes requests only once the server has responded.
func (s *stream[Call]) runStream(ctx context.Context, caller *connect.Client[encodedRequests, encodedResults]) error {
	ctx, cancel := context.WithCancel(ctx)
	call := caller.CallBidiStream(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+s.server.credentials.Token)
	// Closing the request also ends a blocked Receive.
	context.AfterFunc(ctx, func() { _ = errors.Join(call.CloseRequest(), call.CloseResponse()) }) // The stream has already failed.
	var sender sync.WaitGroup
	defer sender.Wait()
	defer cancel()
	if call.Send(nil) == nil && call.ResponseHeader().Get("Content-Type") != "" {
		sender.Go(func() { s.sendBatches(ctx, call) })
	}
	var results apiwire.Batch
	for {
		response, err := call.Receive()
		if err != nil {
			return err
		}
		if err := cmp.Or(results.Decode(response.Data), s.finishCalls(results.Elements)); err != nil {
			return fmt.Errorf("%w: %w", errInvalidResponse, err)
		}
	}
}

// sendBatches returns once ctx or the stream has ended. Receive reports why.
func (s *stream[Call]) sendBatches(ctx context.Context, call *grpcBidiStream) {
	// The server answers refused or unknown before the deadline, as it does for a unary call.
	const responseTimeDivisor = 10
	for nextIndex := uint64(0); ; {
		b := s.pipeline.takeBatch(ctx)
		if b == nil {
			return
		}
		remaining := time.Until(b.deadline)
		if remaining <= 0 {
			s.pipeline.failBatches([]*batch[Call]{b}, errTimeout, false)
			continue
		}
		b.message = apiwire.AppendTimeout(b.message, remaining-remaining/responseTimeDivisor)
		b.firstIndex, b.unansweredCount = nextIndex, len(b.calls)
		nextIndex += uint64(len(b.calls))
		message := &encodedRequests{Data: b.message}
		s.mutex.Lock()
		s.sent = append(s.sent, b)
		s.mutex.Unlock()
		if call.Send(message) != nil {
			return
		}
	}
}

// finishCalls ignores the results of requests that have expired.
func (s *stream[Call]) finishCalls(results [][]byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, encoded := range results {
		index, err := s.decoder.decodeResult(encoded)
		if err != nil {
			return err
		}
		position := sort.Search(len(s.sent), func(position int) bool { return s.sent[position].firstIndex > index }) - 1
		if position < 0 || index-s.sent[position].firstIndex >= uint64(len(s.sent[position].calls)) {
			continue
		}
		b := s.sent[position]
		call := &b.calls[index-b.firstIndex]
		if call.isAnswered {
			return fmt.Errorf("request %d has a second result", index)
		}
		call.isAnswered = true
		s.decoder.finishCall(call.call, b.wasResent)
		if b.unansweredCount--; b.unansweredCount == 0 {
			s.sent = slices.Delete(s.sent, position, position+1)
			s.pipeline.releaseBatch(b)
		}
	}
	return nil
}

func (s *stream[Call]) takeExpired() (expired []*batch[Call]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sent, expired = splitExpired(s.sent)
	return expired
}
