// Package batchconn merges the small reads and writes that net/http makes on an HTTP/2 connection,
// two reads for each frame and up to three writes for each response. See journal/http-api.md.
package batchconn

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minBatchedCallCount is the number of concurrent calls from which writes are delayed. A single
	// call, and any HTTP/1.1 call, is never delayed.
	minBatchedCallCount = 4
	flushDelay          = 500 * time.Microsecond
	maxPendingBytes     = 64 << 10
)

// Conn is a connection with a read buffer, which delays writes while it carries many calls. A
// delayed write reports its error through the next one.
type Conn struct {
	net.Conn
	reader    *bufio.Reader
	callCount atomic.Int32

	// mutex is held during each write to the socket, which keeps the bytes in order.
	mutex      sync.Mutex
	pending    []byte
	flushTimer *time.Timer
	writeErr   error
}

// New wraps connection.
func New(connection net.Conn) *Conn {
	return &Conn{Conn: connection, reader: bufio.NewReader(connection)}
}

// BeginCall counts a call in progress, until EndCall.
func (c *Conn) BeginCall() { c.callCount.Add(1) }

// EndCall undoes BeginCall.
func (c *Conn) EndCall() { c.callCount.Add(-1) }

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isBatching := len(c.pending) > 0 || c.callCount.Load() >= minBatchedCallCount
	if !isBatching || len(c.pending)+len(data) > maxPendingBytes {
		c.writePending()
		if c.writeErr == nil {
			return c.Conn.Write(data)
		}
	}
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	if c.flushTimer == nil {
		c.flushTimer = time.AfterFunc(flushDelay, c.flushPending)
	} else if len(c.pending) == 0 {
		c.flushTimer.Reset(flushDelay)
	}
	c.pending = append(c.pending, data...)
	return len(data), nil
}

// Close sends the delayed writes, unless the peer does not read them, and closes the connection.
func (c *Conn) Close() error {
	const closeTimeout = 100 * time.Millisecond
	if c.SetWriteDeadline(time.Now().Add(closeTimeout)) == nil {
		c.flushPending()
	}
	return c.Conn.Close()
}

func (c *Conn) flushPending() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writePending()
}

func (c *Conn) writePending() {
	if len(c.pending) > 0 && c.writeErr == nil {
		_, c.writeErr = c.Conn.Write(c.pending)
	}
	c.pending = c.pending[:0]
}
