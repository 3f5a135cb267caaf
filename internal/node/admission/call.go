package admission

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/node/httpserver"
)

// writeChunkBytes is the part of a response that its client must read within one stallTimeout.
const writeChunkBytes = 64 << 10

// Call is an admitted request and its ResponseWriter. It is valid until its handler returns.
type Call struct {
	http.ResponseWriter
	controller         *Controller
	class              Class
	connection         *httpserver.Connection
	request            *http.Request
	responseController *http.ResponseController
	receiving, sending clientWatch
	// usedClasses has a bit for each class in which the call has reserved memory. The ledger's mutex guards it.
	usedClasses uint32
	// isRefused is true if the overhead did not fit in class. It then counts in ClassRefusal, unless isFreeRequest.
	isRefused, isFreeRequest bool

	// source is the body on the connection, and received is the message that the handler of a unary call or stream reads.
	source   io.Reader
	received bytes.Reader

	isFlushed bool
	// writeTimer ends a stream or a large response that its client does not read, even if no class is full.
	writeTimer *time.Timer
	// isHeavy is true if the call holds so much memory that its client gets no smallResponseTimeout.
	isHeavy atomic.Bool

	unaryState
	streamState
}

type callKey struct{}

// GetCall returns the call of a request's context.
func GetCall(ctx context.Context) *Call { return ctx.Value(callKey{}).(*Call) }

func (c *Call) getKind() callKind { return classDescriptors[c.class].kind }

func (c *Call) reserveBytes(class Class, byteCount int64) (isReserved bool) {
	return c.controller.memory.reserveBytes(c, class, byteCount)
}

// reserveOverhead returns false if the call can be neither served nor refused. One request of each connection needs no
// reservation, because the connection limit bounds those. So a full class excludes no probe, and HTTP/1 is never reset.
func (c *Call) reserveOverhead() (isReserved bool) {
	reserveIn := func(class Class) bool {
		byteCount := classDescriptors[class].overheadBytes
		if !class.isLimitedByCount() {
			byteCount += max(countHeaderBytes(c.request)-SmallMessageBytes, 0)
		}
		return c.reserveBytes(class, byteCount)
	}
	claimFreeRequest := func() bool {
		c.isFreeRequest = c.connection.HasFreeRequest.CompareAndSwap(false, true)
		return c.isFreeRequest
	}
	if c.getKind() == kindPlain {
		c.isHeavy.Store(true)
		return claimFreeRequest() || reserveIn(c.class)
	}
	if c.isRefused = !reserveIn(c.class); c.isRefused {
		c.controller.queue.recordMemoryRefusal(c.class)
	}
	return !c.isRefused || reserveIn(ClassRefusal) || claimFreeRequest()
}

func countHeaderBytes(request *http.Request) int64 {
	byteCount := len(request.RequestURI) + len(request.Host)
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += len(name) + len(value)
		}
	}
	return int64(byteCount)
}

func (c *Call) endCall() {
	c.endExecution()
	c.receiving.detachCall()
	c.sending.detachCall()
	if c.writeTimer != nil {
		c.writeTimer.Stop()
	}
	if c.isFreeRequest {
		c.connection.HasFreeRequest.Store(false)
	}
	c.controller.memory.releaseCall(c)
}

// evictIfStalled makes the call end soon if it has waited too long for its client.
func (c *Call) evictIfStalled(now time.Time) (isEvicted bool) {
	sendingTime := now
	if !c.isHeavy.Load() && c.pendingBytes.Load() < HeavyStreamBytes {
		sendingTime = now.Add(stallTimeout - smallResponseTimeout)
	}
	return c.sending.evictIfStalled(sendingTime) || c.receiving.evictIfStalled(now)
}

// Write implements http.ResponseWriter.
func (c *Call) Write(data []byte) (writtenBytes int, err error) {
	c.isFlushed = false
	defer c.sending.endPhase()
	if len(data) < LargeMessageBytes {
		c.beginSending(false)
		return c.ResponseWriter.Write(data)
	}
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		c.beginSending(true)
		byteCount, err := c.ResponseWriter.Write(chunk)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// FlushError is what http.ResponseController calls.
func (c *Call) FlushError() error {
	c.isFlushed = true
	c.beginSending(false)
	defer c.sending.endPhase()
	return c.responseController.Flush()
}

// Flush implements http.Flusher, which gRPC requires.
func (c *Call) Flush() {
	_ = c.FlushError() // It fails only if the client has disconnected.
}

// Unwrap lets http.ResponseController set deadlines.
func (c *Call) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func (c *Call) beginSending(isLarge bool) {
	c.endExecution()
	c.sending.beginPhase(phaseSending, stallTimeout)
	switch kind := c.getKind(); {
	case c.writeTimer != nil:
		c.writeTimer.Reset(httpserver.WriteTimeout)
	case kind == kindStream || kind == kindServerStream || kind == kindUnary && isLarge:
		c.writeTimer = time.AfterFunc(httpserver.WriteTimeout, func() { c.sending.evictIfStalled(time.Now()) })
	}
}
