package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"path"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
)

const (
	// maxResponseItemBytes limits the reservedBytes of the items in one response of a stream. The
	// encoding is smaller, and far below the 4 MiB that gRPC clients accept by default.
	maxResponseItemBytes = 1 << 20
	// A heavy stream may hold as much as the batch pool has free, less lightReserveBytes. Those are left
	// for light streams and batches, even if the heavy ones never release theirs. See journal/api-streams.md.
	lightReserveBytes = batchPoolBytes / 4
	// A heavy stream sends one response each sendInterval.
	sendInterval = time.Millisecond
)

var errShuttingDown = errors.New("the server is shutting down; send the requests that have no result to another one")

// itemStream is one call of a stream method. One goroutine receives and starts the requests, and the
// handler's sends the results.
type itemStream[Request, Response proto.Message] struct {
	*batchRunner
	meter      *meteredStream
	connection connect.StreamingHandlerConn
	// released has a value if pendingBytes has decreased since the last receive.
	released chan struct{}
	window   streamWindow
}

// newStreamHandler serves a method that answers a stream of requests with a stream of results.
func newStreamHandler[Request, Response proto.Message](service *storeService, kind itemKind, procedure string, options connect.HandlerOption) http.Handler {
	streamCount := service.metrics.streamCount.WithLabelValues(path.Base(procedure))
	return connect.NewBidiStreamHandler(procedure, func(ctx context.Context, stream *connect.BidiStream[apiwire.Encoded[Request], apiwire.Encoded[Response]]) error {
		streamCount.Inc()
		defer streamCount.Dec()
		s := &itemStream[Request, Response]{
			batchRunner: newBatchRunner(service, kind, procedure), meter: getMeteredStream(ctx), connection: stream.Conn(), released: make(chan struct{}, 1),
			window: streamWindow{changed: make(chan struct{}, 1)},
		}
		return s.serveStream(ctx)
	}, options)
}

// serveStream returns once every request that has started has finished, even if its result cannot be sent.
func (s *itemStream[Request, Response]) serveStream(ctx context.Context) error {
	if err := s.meter.reserveStream(); err != nil {
		return convertError(err)
	}
	receiving, stopReceiving := context.WithCancelCause(ctx)
	defer stopReceiving(nil)
	defer context.AfterFunc(s.service.draining, func() { stopReceiving(connect.NewError(connect.CodeUnavailable, errShuttingDown)) })()
	defer context.AfterFunc(getValidity(s.meter.source), func() { stopReceiving(convertReceiveError(errTokenRevoked)) })()
	context.AfterFunc(receiving, s.meter.interruptReceive)
	receiveResult := make(chan error, 1)
	go func() { receiveResult <- s.receiveRequests(receiving) }()

	sendErr := s.connection.Send(nil) // It sends the headers.
	var receiveErr error
	var nextSendTime time.Time
	var results []itemResult
	for receiveResult != nil || s.meter.pendingBytes.Load() > 0 {
		if sendErr != nil {
			stopReceiving(sendErr)
		}
		select {
		case receiveErr = <-receiveResult:
			receiveResult = nil
		case <-s.queue.changed:
			if s.meter.pendingBytes.Load() >= heavyStreamBytes {
				time.Sleep(time.Until(nextSendTime))
			}
			results, nextSendTime = s.queue.takeResults(results), time.Now().Add(sendInterval)
			s.window.removeItems(results)
			if sendErr = s.sendResults(results, sendErr); s.meter.pendingBytes.Load() == 0 {
				results = nil
				s.queue.releaseMemory()
			}
		}
	}
	return cmp.Or(sendErr, receiveErr)
}

// receiveRequests returns nil once the client has closed its side.
func (s *itemStream[Request, Response]) receiveRequests(ctx context.Context) error {
	maxItemCount := windowItemsPerShard * s.service.monitor.GetConfig().ShardCount
	for {
		s.window.addItems(s.nextIndex)
		s.window.waitForCapacity(ctx, maxItemCount)
		var message apiwire.Encoded[Request]
		err := s.meter.receiveMessage(func() error { return s.connection.Receive(&message) })
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		err = s.startRequests(ctx, message.Data, session.DefaultTimeout, func(byteCount int64) error { return s.reserveItems(ctx, byteCount) })
		if err != nil {
			return cmp.Or[error](context.Cause(ctx), convertError(err))
		}
	}
}

// reserveItems waits until byteCount is within the stream's share, or the stream has no other items.
// Meanwhile HTTP/2's flow control stops the client.
func (s *itemStream[Request, Response]) reserveItems(ctx context.Context, byteCount int64) error {
	pool := s.meter.batchPool
	exceedsShare := func() bool {
		pendingBytes := s.meter.pendingBytes.Load()
		return pendingBytes > 0 && pendingBytes+byteCount > max(pool.getFreeBytes()-lightReserveBytes, heavyStreamBytes)
	}
	if exceedsShare() {
		// The client can now fill the receive buffer.
		if err := pool.reserveOrRefuse(s.meter, streamReceiveBytes); err != nil {
			return err
		}
		defer pool.releaseBytes(s.meter, streamReceiveBytes)
		for exceedsShare() {
			if pool.getFreeBytes() < 2*lightReserveBytes {
				pool.evictStalledMembers()
			}
			select {
			case <-s.released:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	err := pool.reserveOrRefuse(s.meter, byteCount)
	if err == nil {
		s.meter.pendingBytes.Add(byteCount)
	}
	return err
}

// sendResults ends the reservations of results. It returns the first error of sending, after which it sends nothing.
func (s *itemStream[Request, Response]) sendResults(results []itemResult, sendErr error) error {
	for len(results) > 0 {
		resultCount, reservedBytes := 0, int64(0)
		for ; resultCount < len(results) && reservedBytes < maxResponseItemBytes; resultCount++ {
			reservedBytes += results[resultCount].reservedBytes
		}
		if response := s.encodeResponse(results[:resultCount]); sendErr == nil {
			sendErr = s.connection.Send(&apiwire.Encoded[Response]{Data: response})
		}
		s.meter.batchPool.releaseBytes(s.meter, reservedBytes)
		s.meter.pendingBytes.Add(-reservedBytes)
		sendSignal(s.released)
		results = results[resultCount:]
	}
	return sendErr
}
