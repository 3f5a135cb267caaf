package admission

import (
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
)

// refusalReadTimeout limits the upload of a request that is only discarded.
const refusalReadTimeout = time.Second

// unaryState is the part of a Call that only a unary call uses.
type unaryState struct {
	// responseBytes is the size of the response that has been reserved.
	responseBytes int
	// executingWeight is not 0 while the queue counts the call.
	executingWeight                  int
	hasLargeRequest, holdsCodecMutex bool
}

// ReceiveRequest makes the request's Body readable, and then waits for the call's turn, for at most getMaxWait(). It returns a
// *session.RefusedError if the call has no memory, has stalled or has not started. Otherwise FinishDecoding must follow.
func (c *Call) ReceiveRequest(getMaxWait func() time.Duration) error {
	body, err := c.receiveBody()
	// Unlike the deadline of the call, the request's context ends only when no client waits for the refusal.
	ctx, queue, maxWait := c.request.Context(), &c.controller.queue, getMaxWait()
	weight := 1
	if c.class == ClassCommitBatch || c.class == ClassBoundsBatch {
		weight = min(1+len(body)/SmallMessageBytes, maxCallWeight)
	}
	switch {
	case c.isRefused:
		// Three quarters of ClassRefusal stay free for the refusals that are being sent.
		if usedBytes, availableBytes := c.controller.memory.getUsage(ClassRefusal); c.isFreeRequest || 3*usedBytes > availableBytes {
			maxWait = 0
		}
		return queue.refuseCall(ctx, c.class, maxWait)
	case err != nil:
		return err
	case !queue.beginCall(ctx, c.class, weight, c.request.ProtoMajor == 2, maxWait):
		// A client ends its call at the deadline, so a later refusal saves no work, and leaves the outcome unknown. An HTTP/1
		// caller without one may wait longer, and since it gets no early refusals, only the pace keeps it from taking the CPU time.
		if c.request.ProtoMajor == 2 || c.request.Header.Get("Connect-Timeout-Ms") != "" {
			return queue.refuseCall(ctx, c.class, maxWait/2)
		}
		return queue.refuseCall(ctx, c.class, math.MaxInt64)
	}
	c.executingWeight = weight
	c.received.Reset(body)
	c.lockCodec(len(body))
	return nil
}

// ReplaceBody makes the request's Body yield body after ReceiveRequest has failed.
func (c *Call) ReplaceBody(body []byte) { c.received.Reset(body) }

// FinishDecoding frees the request's Body.
func (c *Call) FinishDecoding() {
	c.unlockCodec()
	c.received.Reset(nil)
}

func (c *Call) receiveBody() (body []byte, err error) {
	if c.receiving.beginPhase(phaseReceiving, stallTimeout); c.isRefused {
		err = session.ErrOverloaded
		_ = c.responseController.SetReadDeadline(time.Now().Add(refusalReadTimeout)) // It fails only for a closed connection.
	} else {
		body, err = c.readWholeBody()
	}
	if err != nil {
		// A client that is still writing would see a reset instead of the response.
		c.releaseLargeRequest()
		_, _ = io.Copy(io.Discard, bodyReader{c})
	}
	if c.receiving.endPhase() {
		if c.request.ProtoMajor == 1 {
			// The expired deadline may have canceled the context of the connection.
			c.Header().Set("Connection", "close")
		}
		return nil, session.ErrOverloaded
	}
	return body, err
}

// readWholeBody reserves a declared length at once. Otherwise, as for gRPC, it doubles the buffer.
func (c *Call) readWholeBody() (body []byte, err error) {
	// The last byte of a buffer stays free, so that a read can report the end of the body.
	const maxBufferBytes = MaxRequestBytes + GRPCPrefixBytes + 1
	if c.request.ContentLength >= maxBufferBytes {
		return nil, ErrRequestTooLarge
	}
	bufferBytes := int(c.request.ContentLength) + 1
	if bufferBytes == 0 {
		bufferBytes = SmallMessageBytes
	}
	for ; len(body) < maxBufferBytes; bufferBytes = min(2*bufferBytes, maxBufferBytes) {
		if body, err = c.growBody(body, bufferBytes); err != nil {
			return nil, err
		}
		for len(body) < bufferBytes {
			byteCount, err := c.readBody(body[len(body):bufferBytes])
			if body = body[:len(body)+byteCount]; errors.Is(err, io.EOF) {
				return body, nil
			} else if err != nil {
				return nil, err
			}
		}
	}
	return nil, ErrRequestTooLarge
}

func (c *Call) growBody(body []byte, bufferBytes int) ([]byte, error) {
	if c.hasLargeRequest = bufferBytes >= LargeMessageBytes; c.hasLargeRequest {
		defer c.receiving.pauseWatch()()
	}
	if !c.extendMessage(len(body), bufferBytes) {
		return nil, session.ErrOverloaded
	}
	return slices.Grow(body, bufferBytes-len(body)), nil
}

// extendMessage extends the reservation for the request or the response from reservedBytes to byteCount.
func (c *Call) extendMessage(reservedBytes, byteCount int) (isReserved bool) {
	class := c.class
	if byteCount >= LargeMessageBytes {
		class = classLargeMessage
	}
	return c.reserveMessage(class, byteCount-max(reservedBytes, SmallMessageBytes), byteCount)
}

// ReserveItems reserves byteCount for the requests of a batch and their results, until the end of the call.
func (c *Call) ReserveItems(byteCount int64) error { return c.reserveOrRefuse(c.class, byteCount) }

func (c *Call) reserveOrRefuse(class Class, byteCount int64) error {
	if !c.reserveBytes(class, byteCount) {
		return session.ErrOverloaded
	}
	return nil
}

// ReserveResponse extends the reservation for the response to byteCount, and waits for its turn to encode.
func (c *Call) ReserveResponse(byteCount int) error {
	if !c.extendMessage(c.responseBytes, byteCount) {
		return session.ErrOverloaded
	}
	c.responseBytes = max(c.responseBytes, byteCount)
	c.isHeavy.Store(c.responseBytes >= LargeMessageBytes)
	c.lockCodec(byteCount)
	return nil
}

// releaseLargeRequest keeps the reservation if a large response shares it.
func (c *Call) releaseLargeRequest() {
	if c.hasLargeRequest && c.responseBytes < LargeMessageBytes {
		c.hasLargeRequest = false
		c.controller.memory.releaseBytes(c, classLargeMessage, math.MaxInt64)
	}
}

// endExecution frees what the call does not need for sending its response.
func (c *Call) endExecution() {
	if c.executingWeight > 0 {
		c.controller.queue.endCall(c.class, c.executingWeight)
		c.executingWeight = 0
	}
	c.unlockCodec()
	c.releaseLargeRequest()
}

func (c *Call) lockCodec(messageBytes int) {
	if messageBytes >= slowCodecBytes && !c.holdsCodecMutex {
		c.controller.codecMutex.Lock()
		c.holdsCodecMutex = true
	}
}

func (c *Call) unlockCodec() {
	if c.holdsCodecMutex {
		c.holdsCodecMutex = false
		c.controller.codecMutex.Unlock()
	}
}
