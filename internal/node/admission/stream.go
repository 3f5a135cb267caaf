package admission

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
)

const (
	// streamOverheadBytes is the memory of an idle stream.
	streamOverheadBytes = 2 * CallOverheadBytes
	// HeavyStreamBytes of unanswered requests, about 300 purchases, make a stream heavy.
	HeavyStreamBytes = 256 << 10
	// A heavy stream may hold as much as its class has available, less lightReserveBytes. Those are left
	// for light streams and batches, even if the heavy ones never release theirs. See journal/api-streams.md.
	lightReserveBytes = MaxClassBytes / 4
	// idleStreamTimeout is the time without a message after which a full class may end a stream.
	idleStreamTimeout = 5 * time.Second
	// A stream takes a turn of the call queue for at least minPacedRefusalCount refused requests. refusedItemsPerCall
	// of them count as one refused call.
	minPacedRefusalCount, refusedItemsPerCall = 1024, 8
)

// streamState is the part of a Call that only a stream uses. One goroutine may receive and reserve, and another send and release.
type streamState struct {
	itemClass Class
	// pendingBytes is reserved for the items that have started and whose results are not sent.
	pendingBytes atomic.Int64
	// released has a value if pendingBytes has decreased since the last receive.
	released chan struct{}
	// messageClass has the copies of messageBytes for the current message.
	messageClass Class
	messageBytes int
	// refusedCount requests have been refused since the stream's last turn.
	refusedCount atomic.Int64
}

// OpenStream begins a stream whose requests count in itemClass, unless the server has its limit of streams.
func (c *Call) OpenStream(itemClass Class) error {
	if c.isRefused {
		return fmt.Errorf("%w: the server has its limit of %d open streams; send more requests on each, or use another server",
			session.ErrOverloaded, c.controller.memory.maxStreamCount)
	}
	c.itemClass, c.released = itemClass, make(chan struct{}, 1)
	// The server's ReadTimeout would end the stream.
	_ = c.responseController.SetReadDeadline(time.Time{}) // It fails only for a closed connection.
	return nil
}

// OpenServerStream begins a call of ClassWatch, unless the server has its limit of those.
func (c *Call) OpenServerStream() error {
	if c.isRefused {
		return fmt.Errorf("%w: the server has its limit of %d open watches; use another server", session.ErrOverloaded, c.controller.memory.maxStreamCount)
	}
	return nil
}

// SendUpdate calls send, which encodes and writes a message of at most byteCount bytes of a watch, unless that has no memory now.
func (c *Call) SendUpdate(byteCount int, send func() error) (isSent bool, _ error) {
	if isLarge := byteCount > CallOverheadBytes; isLarge {
		// The encoded message may be shared, but the response has a copy.
		reservedBytes := 2 * int64(byteCount)
		if !c.reserveBytes(classWatchUpdate, reservedBytes) {
			return false, nil
		}
		c.isHeavy.Store(true)
		defer c.isHeavy.Store(false)
		defer c.controller.memory.releaseBytes(c, classWatchUpdate, reservedBytes)
	}
	return true, send()
}

// InterruptReceive makes the current and all later calls of ReceiveMessage fail instead of waiting. It may follow the end of the call.
func (c *Call) InterruptReceive() { c.receiving.expireReadDeadline() }

// RecordRefusals counts requests of a stream that have been refused.
func (c *Call) RecordRefusals(count int) { c.refusedCount.Add(int64(count)) }

// PaceRefusals precedes ReceiveMessage. While the process lacks CPU time, it delays a stream that keeps sending despite refusals.
func (c *Call) PaceRefusals(ctx context.Context) {
	if c.refusedCount.Load() >= minPacedRefusalCount {
		c.controller.queue.waitAfterRefusals(ctx, c.class, int(c.refusedCount.Swap(0)/refusedItemsPerCall))
	}
}

// ReceiveMessage makes the next message readable from the request's Body, and calls decode. It returns io.EOF only between
// messages. The message's reservation lasts until the next call.
func (c *Call) ReceiveMessage(decode func()) error {
	if c.messageBytes > 0 {
		c.controller.memory.releaseBytes(c, c.messageClass, messageCopyCount*int64(c.messageBytes))
		c.messageBytes = 0
	}
	message, err := c.readMessage()
	if c.receiving.endPhase() {
		err = session.ErrOverloaded
	}
	if err != nil {
		return err
	}
	if len(message) >= slowCodecBytes {
		c.controller.codecMutex.Lock()
		defer c.controller.codecMutex.Unlock()
	}
	c.received.Reset(message)
	decode()
	c.received.Reset(nil)
	return nil
}

func (c *Call) readMessage() ([]byte, error) {
	c.receiving.beginPhase(phaseReceiving, idleStreamTimeout)
	var prefix [GRPCPrefixBytes]byte
	if _, err := io.ReadFull(c.source, prefix[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix[1:])
	if length > MaxRequestBytes {
		return nil, ErrRequestTooLarge
	}
	if c.receiving.beginPhase(phaseReceiving, stallTimeout) {
		return nil, session.ErrOverloaded
	}
	message, err := c.allocateMessage(int(length))
	if err != nil {
		return nil, err
	}
	byteCount, err := io.ReadFull(bodyReader{c}, message[copy(message, prefix[:]):])
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("the message ends after %d of %d bytes: %w", byteCount, length, err)
	}
	return message, nil
}

func (c *Call) allocateMessage(length int) ([]byte, error) {
	defer c.receiving.pauseWatch()()
	class := c.itemClass
	if length >= slowCodecBytes {
		class = classLargeMessage
	}
	if !c.reserveMessage(class, length, length) {
		return nil, session.ErrOverloaded
	}
	c.messageClass, c.messageBytes = class, length
	return make([]byte, GRPCPrefixBytes+length), nil
}

// GetPendingBytes returns the bytes of ReserveStreamItems that have not been released.
func (c *Call) GetPendingBytes() int64 { return c.pendingBytes.Load() }

// ReserveStreamItems waits until byteCount is within the stream's share, or the stream has no other items.
// Meanwhile HTTP/2's flow control stops the client.
func (c *Call) ReserveStreamItems(ctx context.Context, byteCount int64) error {
	memory, availableBytes := &c.controller.memory, int64(0)
	exceedsShare := func() bool {
		pendingBytes := c.pendingBytes.Load()
		_, availableBytes = memory.getUsage(c.itemClass)
		return pendingBytes > 0 && pendingBytes+byteCount > max(availableBytes-lightReserveBytes, HeavyStreamBytes)
	}
	if exceedsShare() {
		// The client can now fill the receive buffer.
		if err := c.reserveOrRefuse(c.itemClass, httpserver.StreamReceiveBytes); err != nil {
			return err
		}
		defer memory.releaseBytes(c, c.itemClass, httpserver.StreamReceiveBytes)
		for exceedsShare() {
			if availableBytes < 2*lightReserveBytes {
				memory.evictStalledCalls(c.itemClass)
			}
			select {
			case <-c.released:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	err := c.reserveOrRefuse(c.itemClass, byteCount)
	if err == nil {
		c.pendingBytes.Add(byteCount)
	}
	return err
}

// ReleaseStreamItems undoes byteCount of ReserveStreamItems.
func (c *Call) ReleaseStreamItems(byteCount int64) {
	c.controller.memory.releaseBytes(c, c.itemClass, byteCount)
	c.pendingBytes.Add(-byteCount)
	select {
	case c.released <- struct{}{}:
	default:
	}
}
