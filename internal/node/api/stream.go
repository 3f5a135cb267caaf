package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxResponseItemBytes limits the reservedBytes and excessBytes of the items in one response of a stream. The
	// encoding is smaller, and far below the 4 MiB that gRPC clients accept by default.
	maxResponseItemBytes = 1 << 20
	// A heavy stream sends one response each sendInterval.
	sendInterval = time.Millisecond
)

var errShuttingDown = errors.New("the server is shutting down; send the requests that have no result to another one")

// itemStream is one call of a stream method. One goroutine receives and starts the requests, and the
// handler's sends the results.
type itemStream[Request, Response proto.Message] struct {
	*batchRunner
	call       *admission.Call
	connection connect.StreamingHandlerConn
	window     streamWindow
}

// newStreamHandler serves a method that answers a stream of requests with a stream of results.
func newStreamHandler[Request, Response proto.Message](kind itemKind) handlerFactory {
	return func(service *Service, procedure string) http.Handler {
		streamCount := service.metrics.streamCount.WithLabelValues(path.Base(procedure))
		return requireHTTP2(connect.NewBidiStreamHandler(procedure, func(ctx context.Context, stream *connect.BidiStream[apiwire.Encoded[Request], apiwire.Encoded[Response]]) error {
			streamCount.Inc()
			defer streamCount.Dec()
			s := &itemStream[Request, Response]{
				batchRunner: newBatchRunner(service, kind, procedure), call: admission.GetCall(ctx), connection: stream.Conn(),
				window: streamWindow{changed: make(chan struct{}, 1)},
			}
			s.isStream = true
			return s.serveStream(ctx)
		}, codecOptions))
	}
}

func requireHTTP2(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor < 2 {
			WriteError(writer, request, connect.CodeInvalidArgument, fmt.Errorf("%s is a stream, which requires HTTP/2; the request uses %s", request.URL.Path, request.Proto))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// serveStream returns once every request that has started has finished, even if its result cannot be sent.
func (s *itemStream[Request, Response]) serveStream(ctx context.Context) error {
	defer httpserver.CountLongStream(ctx)()
	if err := s.call.OpenStream(s.streamClass); err != nil {
		return convertError(err)
	}
	receiving, stopReceiving := context.WithCancelCause(ctx)
	defer stopReceiving(nil)
	defer context.AfterFunc(s.service.draining, func() { stopReceiving(connect.NewError(connect.CodeUnavailable, errShuttingDown)) })()
	defer context.AfterFunc(GetCaller(ctx).Validity, func() { stopReceiving(convertReceiveError(errTokenRevoked)) })()
	context.AfterFunc(receiving, s.call.InterruptReceive)
	receiveResult := make(chan error, 1)
	go func() { receiveResult <- s.receiveRequests(receiving) }()

	sendErr := s.connection.Send(nil) // It sends the headers.
	var receiveErr error
	var nextSendTime time.Time
	var results []itemResult
	for receiveResult != nil || s.call.GetPendingBytes() > 0 {
		if sendErr != nil {
			stopReceiving(sendErr)
		}
		select {
		case receiveErr = <-receiveResult:
			receiveResult = nil
		case <-s.queue.changed:
			if s.call.GetPendingBytes() >= admission.HeavyStreamBytes {
				time.Sleep(time.Until(nextSendTime))
			}
			results, nextSendTime = s.queue.takeResults(results), time.Now().Add(sendInterval)
			s.window.removeItems(results)
			s.call.RecordRefusals(countRefusals(results))
			if sendErr = s.sendResults(results, sendErr); s.call.GetPendingBytes() == 0 {
				results = nil
				s.queue.releaseMemory()
			}
		}
	}
	return cmp.Or(sendErr, receiveErr)
}

// countRefusals includes unknown outcomes, which replace the refusals once the process is too slow even for those.
func countRefusals(results []itemResult) (count int) {
	for index := range results {
		if result := &results[index]; result.outcome.Status == kv.StatusRefused || result.outcome.Status == kv.StatusUnknown || isRefusal(result.err) {
			count++
		}
	}
	return count
}

// receiveRequests returns nil once the client has closed its side.
func (s *itemStream[Request, Response]) receiveRequests(ctx context.Context) error {
	maxItemCount := windowItemsPerShard * s.service.config.Monitor.GetConfig().ShardCount
	for {
		s.window.addItems(s.nextIndex)
		s.window.waitForCapacity(ctx, maxItemCount)
		s.call.PaceRefusals(ctx)
		var message apiwire.Encoded[Request]
		var decodeErr error
		err := s.call.ReceiveMessage(func() { decodeErr = s.connection.Receive(&message) })
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(cmp.Or(err, decodeErr), io.EOF):
			return nil
		case err != nil:
			return convertReceiveError(err)
		case decodeErr != nil:
			return decodeErr
		}
		err = s.startRequests(ctx, message.Data, session.DefaultTimeout, func(byteCount int64) error { return s.call.ReserveStreamItems(ctx, byteCount) })
		if err != nil {
			return cmp.Or[error](context.Cause(ctx), convertError(err))
		}
	}
}

// sendResults ends the reservations of results. It returns the first error of sending, after which it sends nothing.
func (s *itemStream[Request, Response]) sendResults(results []itemResult, sendErr error) error {
	for len(results) > 0 {
		resultCount, reservedBytes, excessBytes := 0, int64(0), int64(0)
		for ; resultCount < len(results) && reservedBytes+excessBytes < maxResponseItemBytes; resultCount++ {
			reservedBytes, excessBytes = reservedBytes+results[resultCount].reservedBytes, excessBytes+results[resultCount].excessBytes
		}
		if response := s.encodeResponse(results[:resultCount]); sendErr == nil {
			sendErr = s.connection.Send(&apiwire.Encoded[Response]{Data: response})
		}
		s.call.ReleaseStreamItems(reservedBytes)
		results = results[resultCount:]
	}
	return sendErr
}
