package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/puckett-rail/puckett/internal/core/session"
)

const (
	// streamOverheadBytes is the memory of an idle stream.
	streamOverheadBytes = 2 * callOverheadBytes
	// A server accepts a stream for each connection that it accepts, and at least minStreamLimit.
	minStreamLimit = 4096
	// streamReceiveBytes is HTTP/2's receive window for one call. It is half of a connection's, so
	// that a stream which is not read leaves capacity for other calls, such as ResolveOutcome.
	streamReceiveBytes = 512 << 10
	// A stream is heavy from heavyStreamBytes of unanswered requests, about 300 purchases.
	heavyStreamBytes = 256 << 10
	// idleStreamTimeout is the time without a message after which a full pool may end a stream.
	idleStreamTimeout = 5 * time.Second
)

// meteredStream is the body and the ResponseWriter of one stream, and holds its reservations. It
// implements poolMember.
type meteredStream struct {
	http.ResponseWriter
	*callMemory
	batchPool          *memoryPool
	receiving, sending clientWatch
	// pendingBytes is the sum of reservedBytes of the items that have started and whose results are not sent.
	pendingBytes atomic.Int64
	// writeTimer ends a response that its client does not read, even if no pool is full.
	writeTimer *time.Timer

	// The remaining fields belong to the receiving goroutine.
	source io.Reader
	// received is the current message with its prefix, which Connect reads.
	received bytes.Reader
	// messagePool has messageBytes for the current message.
	messagePool  *memoryPool
	messageBytes int64
}

type meteredStreamKey struct{}

func getMeteredStream(ctx context.Context) *meteredStream {
	return ctx.Value(meteredStreamKey{}).(*meteredStream)
}

// meterStreams wraps the Connect handler of a stream method.
func (m *callMemory) meterStreams(batchPool *memoryPool, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor < 2 {
			writeError(writer, request, connect.CodeInvalidArgument, fmt.Errorf("%s is a stream, which requires HTTP/2; the request uses %s", request.URL.Path, request.Proto))
			return
		}
		s := &meteredStream{ResponseWriter: writer, callMemory: m, batchPool: batchPool, source: request.Body}
		for _, watch := range []*clientWatch{&s.receiving, &s.sending} {
			watch.controller, watch.connection = http.NewResponseController(writer), getBatchingConnection(request.Context())
			defer watch.detachCall()
		}
		// The server's ReadTimeout would end the stream.
		_ = s.receiving.controller.SetReadDeadline(time.Time{}) // It fails only for a closed connection.
		s.writeTimer = time.AfterFunc(math.MaxInt64, func() { s.sending.evictIfStalled(time.Now()) })
		defer s.writeTimer.Stop()
		defer countLongStream(request)()
		defer m.streamPool.releaseMember(s)
		defer batchPool.releaseMember(s)
		defer m.largePool.releaseMember(s)
		request = request.WithContext(context.WithValue(request.Context(), meteredStreamKey{}, s))
		request.Body = io.NopCloser(&s.received)
		handler.ServeHTTP(s, request)
	})
}

// evictIfStalled gives the responses of a light stream as much time as a small unary response.
func (s *meteredStream) evictIfStalled(now time.Time) (isEvicted bool) {
	sendingTime := now
	if s.pendingBytes.Load() < heavyStreamBytes {
		sendingTime = now.Add(stallTimeout - smallResponseTimeout)
	}
	return s.sending.evictIfStalled(sendingTime) || s.receiving.evictIfStalled(now)
}

func (s *meteredStream) reserveStream() error {
	if !s.streamPool.reserveBytes(s, streamOverheadBytes) {
		return fmt.Errorf("%w: the server has its limit of %d open streams; send more requests on each, or use another server", session.ErrOverloaded, s.maxStreamCount)
	}
	markReserved(s.ResponseWriter)
	return nil
}

// interruptReceive makes the current and all later calls of receiveMessage fail instead of waiting.
func (s *meteredStream) interruptReceive() { s.receiving.expireReadDeadline() }

// receiveMessage reads the next message, and calls decode. The message's reservation lasts until the next call.
func (s *meteredStream) receiveMessage(decode func() error) error {
	if s.messagePool != nil {
		s.messagePool.releaseBytes(s, s.messageBytes)
		s.messagePool = nil
	}
	message, err := s.readMessage()
	if s.receiving.beginPhase(phaseExecuting, 0) {
		err = session.ErrOverloaded
	}
	if err != nil {
		return convertReceiveError(err)
	}
	if len(message) >= slowCodecBytes {
		s.codecMutex.Lock()
		defer s.codecMutex.Unlock()
	}
	s.received.Reset(message)
	defer s.received.Reset(nil)
	return decode()
}

// readMessage returns io.EOF only between messages.
func (s *meteredStream) readMessage() ([]byte, error) {
	s.receiving.beginPhase(phaseReceiving, idleStreamTimeout)
	var prefix [grpcPrefixBytes]byte
	if _, err := io.ReadFull(s.source, prefix[:]); err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(prefix[1:]))
	if length > maxRequestBytes {
		return nil, errRequestTooLarge
	}
	if s.receiving.beginPhase(phaseReceiving, stallTimeout) {
		return nil, session.ErrOverloaded
	}
	message, err := s.allocateMessage(length)
	if err != nil {
		return nil, err
	}
	for offset := copy(message, prefix[:]); offset < len(message); {
		byteCount, err := s.source.Read(message[offset:])
		if errors.Is(err, errTokenRevoked) {
			return nil, err
		}
		if offset += byteCount; err != nil && offset < len(message) {
			return nil, fmt.Errorf("the message ends after %d of %d bytes: %v", offset-grpcPrefixBytes, length, err) //nolint:errorlint // It must not be io.EOF.
		}
		s.receiving.recordProgress(byteCount)
	}
	return message, nil
}

func (s *meteredStream) allocateMessage(length int64) ([]byte, error) {
	defer s.receiving.pauseWatch()()
	pool := s.batchPool
	if length >= slowCodecBytes {
		pool = s.largePool
		s.reserveProcessors(largeMessageWorkerCount)
	}
	if !pool.reserveBytes(s, messageCopyCount*length) {
		return nil, session.ErrOverloaded
	}
	s.messagePool, s.messageBytes = pool, messageCopyCount*length
	return make([]byte, grpcPrefixBytes+length), nil
}

// Write implements http.ResponseWriter.
func (s *meteredStream) Write(data []byte) (writtenBytes int, err error) {
	defer s.endSending()
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		s.beginSending()
		byteCount, err := s.ResponseWriter.Write(chunk)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// Flush implements http.Flusher.
func (s *meteredStream) Flush() {
	s.beginSending()
	defer s.endSending()
	_ = s.sending.controller.Flush() // It fails only if the client has disconnected.
}

func (s *meteredStream) beginSending() {
	s.sending.beginPhase(phaseSending, stallTimeout)
	s.writeTimer.Reset(writeTimeout)
}

func (s *meteredStream) endSending() { s.sending.beginPhase(phaseExecuting, 0) }
