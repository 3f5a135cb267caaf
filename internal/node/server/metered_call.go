package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// The memory of the API calls in progress is in seven pools, so that large messages, batches and bounds
// reads cannot exclude purchases, nor purchases the outcome queries, nor those the handshakes. See journal/client-isolation.md.
const (
	// Each call reserves callOverheadBytes in the ordinary, the outcome or the handshake pool.
	ordinaryPoolBytes, outcomePoolBytes, handshakePoolBytes = 64 << 20, 16 << 20, 16 << 20
	callOverheadBytes                                       = 8 << 10
	// That reservation includes a request and a response of includedMessageBytes each.
	includedMessageBytes = 1 << 10
	// A larger message counts messageCopyCount times, for its encoded and decoded copies. From
	// largeMessageBytes on it counts in the large pool.
	messageCopyCount  = 4
	largeMessageBytes = 16 << 10
	largePoolBytes    = 128 << 20
	// A batch pool has the requests of batches and streams until their results are sent.
	// Commits and bounds reads have one each.
	batchPoolBytes = 64 << 20
)

const (
	// maxRequestBytes holds a transaction of kv.MaxTransactionBytes in JSON, with its token.
	maxRequestBytes = 8 << 20
	// grpcPrefixBytes is the size of the flags and the length that precede a gRPC message.
	grpcPrefixBytes = 5
	// A client has writeTimeout to read each writeChunkBytes of a large response.
	writeTimeout    = 10 * time.Second
	writeChunkBytes = 64 << 10
	// slowCodecBytes of JSON take a millisecond or more to decode or encode.
	slowCodecBytes = 256 << 10
	// Such a message occupies largeMessageWorkerCount processors: for its transfer, the codec, the SDK
	// client and the garbage collector.
	largeMessageWorkerCount = 4
	// refusalTimeout limits the rest of a call that holds no reservation.
	refusalTimeout = time.Second
)

var errRequestTooLarge = fmt.Errorf("the request is larger than the limit of %d bytes", maxRequestBytes)

// callMemory is what all API calls of a server share.
type callMemory struct {
	ordinaryPool, outcomePool, largePool *memoryPool
	ordinaryQueue, outcomeQueue          *callQueue
	// handshakePool and handshakeQueue have ListNodes. A client abandons a server that does not answer it within 3 s.
	handshakePool  *memoryPool
	handshakeQueue *callQueue
	// streamPool has only the overhead of the open streams, so that their number leaves capacity for their requests.
	streamPool     *memoryPool
	maxStreamCount int
	// codecMutex is held while Connect decodes or encodes a large message. One at a time leaves a
	// processor for the event loop and the small calls.
	codecMutex        sync.Mutex
	reserveProcessors func(workerCount int)
}

func newCallMemory(maxStreamCount int, reserveProcessors func(workerCount int)) *callMemory {
	if reserveProcessors == nil {
		reserveProcessors = func(int) {}
	}
	return &callMemory{
		reserveProcessors: reserveProcessors,
		ordinaryPool:      newMemoryPool(ordinaryPoolBytes), outcomePool: newMemoryPool(outcomePoolBytes),
		largePool: newMemoryPool(largePoolBytes), handshakePool: newMemoryPool(handshakePoolBytes),
		streamPool: newMemoryPool(int64(maxStreamCount) * streamOverheadBytes), maxStreamCount: maxStreamCount,
		ordinaryQueue: newCallQueue(), outcomeQueue: newCallQueue(), handshakeQueue: newCallQueue(),
	}
}

// meteredCall is the body and the ResponseWriter of one API call, and reserves their memory.
type meteredCall struct {
	http.ResponseWriter
	clientWatch
	*callMemory
	request  *http.Request
	basePool *memoryPool
	queue    *callQueue
	// hasStarted is true once queue counts the call as executing.
	hasStarted bool
	// batchPool is nil until a batch method reserves its requests.
	batchPool *memoryPool

	// source is the body on the connection, and received is the copy that Connect reads.
	source   io.Reader
	received bytes.Reader
	// responseBytes is the size of the response that has been reserved.
	responseBytes int
	// overloadRefusal is the answer if the call is not admitted.
	overloadRefusal *session.RefusedError
	// isRefused is true for a Commit whose request was discarded.
	isRefused, isSending, usesLargePool, holdsCodecMutex bool
}

type meteredCallKey struct{}

func getMeteredCall(ctx context.Context) *meteredCall {
	return ctx.Value(meteredCallKey{}).(*meteredCall)
}

// meterCalls wraps a Connect handler that has the gate admitCall and the interceptor limitResponse.
func (m *callMemory) meterCalls(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		call := &meteredCall{ResponseWriter: writer, callMemory: m, basePool: m.ordinaryPool, queue: m.ordinaryQueue, source: request.Body, overloadRefusal: session.ErrOverloaded}
		call.controller, call.connection = http.NewResponseController(writer), getBatchingConnection(request.Context())
		switch request.URL.Path {
		case puckettv1connect.StoreServiceResolveOutcomeProcedure, puckettv1connect.StoreServiceGetOutcomeProcedure,
			puckettv1connect.StoreServiceReleaseProcedure:
			call.basePool, call.queue = m.outcomePool, m.outcomeQueue
		case puckettv1connect.StoreServiceListNodesProcedure:
			call.basePool, call.queue = m.handshakePool, m.handshakeQueue
		}
		call.request = request.WithContext(context.WithValue(request.Context(), meteredCallKey{}, call))
		call.request.Body = io.NopCloser(&call.received)
		// The responses of concurrent calls share a write.
		call.connection.BeginCall()
		defer call.connection.EndCall()
		defer call.basePool.releaseMember(call)
		defer call.releaseBatch()
		defer call.releaseLargeMessages()
		defer call.unlockCodec()
		defer call.endExecution()
		if handler.ServeHTTP(call, call.request); hasUnflushedResponse(writer) {
			call.Flush()
		}
	})
}

// admitCall receives the request and waits in the callQueue. Connect has already started the call's deadline,
// which therefore includes both.
func admitCall(ctx context.Context, spec connect.Spec, _ connect.Peer, header http.Header) (context.Context, error) {
	call := getMeteredCall(ctx)
	body, err := call.receiveRequest()
	if err == nil {
		// Unlike ctx, the request's context ends only when no client waits for the refusal.
		err = call.queue.beginCall(call.request.Context(), cmp.Or(computeCallTimeout(ctx), session.DefaultTimeout)/2)
		call.hasStarted = err == nil
	}
	isOverloaded := errors.Is(err, session.ErrOverloaded)
	if isOverloaded && spec.Procedure == puckettv1connect.StoreServiceCommitProcedure {
		// A gate can return only an error, which for a write means unknown. An empty request takes the
		// call to limitResponse, which returns the status refused.
		body, err, call.isRefused = encodeEmptyRequest(header.Get("Content-Type")), nil, true
	}
	call.received.Reset(body)
	call.lockCodec(len(body))
	switch {
	case err == nil:
		return ctx, nil
	case isOverloaded:
		return nil, convertError(call.overloadRefusal)
	}
	return nil, convertReceiveError(err)
}

func convertReceiveError(err error) error {
	switch {
	case errors.Is(err, errTokenRevoked):
		return connect.NewError(connect.CodeUnauthenticated, err)
	case errors.Is(err, errRequestTooLarge):
		return connect.NewError(connect.CodeResourceExhausted, err)
	case errors.Is(err, session.ErrOverloaded):
		return convertError(err)
	default:
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("read the request: %w", err))
	}
}

func encodeEmptyRequest(contentType string) (message []byte) {
	if strings.Contains(contentType, "json") {
		message = []byte("{}")
	}
	if strings.HasPrefix(contentType, "application/grpc") {
		return append([]byte{grpcPrefixBytes - 1: byte(len(message))}, message...)
	}
	return message
}

// receiveRequest returns the body, or session.ErrOverloaded if it has no memory or has stalled.
func (c *meteredCall) receiveRequest() (body []byte, err error) {
	if c.basePool.reserveBytes(c, callOverheadBytes) {
		markReserved(c.ResponseWriter)
		c.beginPhase(phaseReceiving, stallTimeout)
		body, err = c.readBody()
	} else {
		err, c.overloadRefusal = session.ErrOverloaded, c.queue.newUnpacedRefusal()
		_ = c.controller.SetReadDeadline(time.Now().Add(refusalTimeout)) // It fails only for a closed connection.
		c.setWriteTimeout(2 * refusalTimeout)
	}
	if err != nil {
		// A client that is still writing would see a reset instead of the response.
		c.releaseLargeMessages()
		_, _ = io.Copy(io.Discard, c)
	}
	if c.beginPhase(phaseExecuting, 0) {
		if c.request.ProtoMajor == 1 {
			// The expired deadline may have canceled the context of the connection.
			c.Header().Set("Connection", "close")
		}
		return nil, session.ErrOverloaded
	}
	return body, err
}

// readBody reserves a declared length at once. Otherwise, as for gRPC, it doubles the buffer.
func (c *meteredCall) readBody() (body []byte, err error) {
	// The last byte of a buffer stays free, so that a read can report the end of the body.
	const maxBufferBytes = maxRequestBytes + grpcPrefixBytes + 1
	if c.request.ContentLength >= maxBufferBytes {
		return nil, errRequestTooLarge
	}
	bufferBytes := int(c.request.ContentLength) + 1
	if bufferBytes == 0 {
		bufferBytes = includedMessageBytes
	}
	for ; len(body) < maxBufferBytes; bufferBytes = min(2*bufferBytes, maxBufferBytes) {
		if body, err = c.growBody(body, bufferBytes); err != nil {
			return nil, err
		}
		for len(body) < bufferBytes {
			byteCount, err := c.Read(body[len(body):bufferBytes])
			if body = body[:len(body)+byteCount]; errors.Is(err, io.EOF) {
				return body, nil
			} else if err != nil {
				return nil, err
			}
		}
	}
	return nil, errRequestTooLarge
}

func (c *meteredCall) growBody(body []byte, bufferBytes int) ([]byte, error) {
	if bufferBytes >= largeMessageBytes {
		defer c.pauseWatch()()
	}
	if !c.reserveMessage(len(body), bufferBytes) {
		return nil, session.ErrOverloaded
	}
	return slices.Grow(body, bufferBytes-len(body)), nil
}

// reserveMessage extends the reservation for a message from reservedBytes to byteCount.
func (c *meteredCall) reserveMessage(reservedBytes, byteCount int) (isReserved bool) {
	pool, addedBytes := c.basePool, byteCount-max(reservedBytes, includedMessageBytes)
	if byteCount >= largeMessageBytes {
		pool, c.usesLargePool = c.largePool, true
	}
	if byteCount >= slowCodecBytes {
		c.reserveProcessors(largeMessageWorkerCount)
	}
	return addedBytes <= 0 || pool.reserveBytes(c, messageCopyCount*int64(addedBytes))
}

func (c *meteredCall) endExecution() {
	if c.hasStarted {
		c.hasStarted = false
		c.queue.endCall()
	}
}

func (c *meteredCall) releaseBatch() {
	if c.batchPool != nil {
		c.batchPool.releaseMember(c)
	}
}

func (c *meteredCall) releaseLargeMessages() {
	if c.usesLargePool {
		c.largePool.releaseMember(c)
	}
}

// reserveResponse extends the reservation for the response to byteCount, and waits for its turn to encode.
func (c *meteredCall) reserveResponse(byteCount int) error {
	if !c.reserveMessage(c.responseBytes, byteCount) {
		return session.ErrOverloaded
	}
	c.responseBytes = byteCount
	c.lockCodec(byteCount)
	return nil
}

func (c *meteredCall) lockCodec(messageBytes int) {
	if messageBytes >= slowCodecBytes && !c.holdsCodecMutex {
		c.codecMutex.Lock()
		c.holdsCodecMutex = true
	}
}

func (c *meteredCall) unlockCodec() {
	if c.holdsCodecMutex {
		c.holdsCodecMutex = false
		c.codecMutex.Unlock()
	}
}

// limitResponse reserves the memory of a response before Connect encodes it. It never refuses an
// Outcome, which may report a commit, nor the results of a batch, which are reserved already.
func (s *storeService) limitResponse(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		call := getMeteredCall(ctx)
		call.unlockCodec()
		switch call.received.Reset(nil); {
		case call.isRefused:
			return s.refuseCommit(ctx, call.overloadRefusal), nil
		case ctx.Err() != nil && request.Spec().Procedure == puckettv1connect.StoreServiceCommitProcedure:
			return s.refuseCommit(ctx, &session.RefusedError{Reason: kv.RefusalTimeout}), nil
		}
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		switch response.Any().(type) {
		case *puckettv1.Outcome, apiwire.EncodedMessage:
			return response, nil
		}
		if err := call.reserveResponse(proto.Size(response.Any().(proto.Message))); err != nil {
			return nil, convertError(err)
		}
		return response, nil
	}
}

// refuseCommit answers a commit that does not reach the SDK. If its deadline has passed, its timeout is
// unknown, and the metrics use the default.
func (s *storeService) refuseCommit(ctx context.Context, refusal *session.RefusedError) connect.AnyResponse {
	if store, err := s.getClient(); err == nil {
		store.ReportRefusals(client.CallOptions{Timeout: max(computeCallTimeout(ctx), 0)}, 1)
	}
	return connect.NewResponse(encodeOutcome(new(session.NewRefusedOutcome(*refusal, false)), nil))
}

// Read reads the body from the connection.
func (c *meteredCall) Read(buffer []byte) (int, error) {
	byteCount, err := c.source.Read(buffer)
	if err == nil {
		c.recordProgress(byteCount)
	}
	return byteCount, err
}

// Write implements http.ResponseWriter.
func (c *meteredCall) Write(data []byte) (writtenBytes int, err error) {
	if c.beginSending(); len(data) < largeMessageBytes {
		return c.ResponseWriter.Write(data)
	}
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		c.setWriteTimeout(writeTimeout)
		byteCount, err := c.ResponseWriter.Write(chunk)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
		c.recordProgress(byteCount)
	}
	return writtenBytes, nil
}

// Flush implements http.Flusher, which gRPC requires.
func (c *meteredCall) Flush() {
	c.beginSending()
	_ = c.controller.Flush() // It fails only if the client has disconnected.
}

func (c *meteredCall) beginSending() {
	if c.isSending {
		return
	}
	c.isSending = true
	c.endExecution()
	c.unlockCodec()
	if c.responseBytes < largeMessageBytes {
		c.releaseLargeMessages()
		c.beginPhase(phaseSending, smallResponseTimeout)
	} else {
		c.beginPhase(phaseSending, stallTimeout)
	}
}
