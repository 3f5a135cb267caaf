package httpserver

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	frameHeaderBytes = 9
	// initialGoAwayFrame is a GOAWAY with NO_ERROR and the last stream ID 2^31-1 (RFC 9113, section 6.8).
	initialGoAwayFrame = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x7f\xff\xff\xff\x00\x00\x00\x00"
)

// frameScanner finds the boundaries between the HTTP/2 frames of a server's output.
type frameScanner struct {
	header                       [frameHeaderBytes]byte
	headerLength, remainingBytes int
	// isInHeaderBlock is true while the next frame must be a CONTINUATION.
	isInHeaderBlock bool
	hasGoAway       bool
	// dataBytes sums the lengths of the DATA frames.
	dataBytes int64
}

// scanPrefix consumes data up to the end of the current frame header or payload, and returns that length.
func (s *frameScanner) scanPrefix(data []byte) (length int) {
	if s.remainingBytes > 0 {
		length = min(len(data), s.remainingBytes)
		s.remainingBytes -= length
		return length
	}
	length = copy(s.header[s.headerLength:], data)
	if s.headerLength += length; s.headerLength == frameHeaderBytes {
		frameType, flags := http2.FrameType(s.header[3]), http2.Flags(s.header[4])
		s.headerLength, s.remainingBytes = 0, int(s.header[0])<<16|int(s.header[1])<<8|int(s.header[2])
		s.isInHeaderBlock = (frameType == http2.FrameHeaders || frameType == http2.FrameContinuation) && !flags.Has(http2.FlagHeadersEndHeaders)
		s.hasGoAway = s.hasGoAway || frameType == http2.FrameGoAway
		if frameType == http2.FrameData {
			s.dataBytes += int64(s.remainingBytes)
		}
	}
	return length
}

func (s *frameScanner) canInsertFrame() bool {
	return s.headerLength == 0 && s.remainingBytes == 0 && !s.isInHeaderBlock
}

// goAwayConn is a connection above TLS that can insert initialGoAwayFrame into the output of net/http.
// The GOAWAY of net/http names the last stream that it has received, and so discards the calls that cross it.
// No library offers both frames; see journal/draining.md. It also delays some resets (see resetDelay), and sends
// each EarlyResponse.
type goAwayConn struct {
	net.Conn
	// open ends at Close.
	open       context.Context
	markClosed context.CancelFunc
	// onHTTP2 is called before the first write, if that is HTTP/2.
	onHTTP2 func(*goAwayConn)

	input        requestFilter
	earlyStreams earlyStreams

	// mutex is held during each write.
	mutex                                 sync.Mutex
	hasOutput, isHTTP2, isGoAwayRequested bool
	scanner                               frameScanner
	delayedResets                         []delayedReset
	// unframedBytes is the end of scanner's current DATA frame for which the client has no frame header yet.
	unframedBytes int
}

// newGoAwayConn accepts nil for respond.
func newGoAwayConn(connection net.Conn, onHTTP2 func(*goAwayConn), respond EarlyResponder) *goAwayConn {
	open, markClosed := context.WithCancel(context.Background())
	c := &goAwayConn{Conn: connection, open: open, markClosed: markClosed, onHTTP2: onHTTP2}
	c.input = requestFilter{connection: c, respond: respond, isBypassed: respond == nil}
	c.earlyStreams.windowUpdated, c.earlyStreams.timer = make(chan struct{}, 1), time.AfterFunc(time.Hour, c.writeEarlyResponses)
	c.earlyStreams.timer.Stop()
	c.earlyStreams.sendLimitBytes.Store(initialWindowBytes)
	return c
}

func (c *goAwayConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func (c *goAwayConn) Write(data []byte) (writtenBytes int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasOutput {
		// HTTP/2 starts with a SETTINGS frame, and HTTP/1 with "HTTP".
		c.hasOutput, c.isHTTP2 = true, len(data) >= frameHeaderBytes && http2.FrameType(data[3]) == http2.FrameSettings
		if c.isHTTP2 {
			c.onHTTP2(c)
		}
	}
	if !c.isHTTP2 {
		return c.Conn.Write(data)
	}
	if writtenBytes, err = c.writeFrames(data); err == nil {
		c.writeDueResponses()
		c.writeDueResets()
		c.writeDueGoAway()
	}
	return writtenBytes, err
}

// sendGoAway makes an HTTP/2 client start its further calls on another connection. The server still accepts
// the calls of this one. Within a frame or a header block, the GOAWAY waits for a write that ends outside of both.
func (c *goAwayConn) sendGoAway() {
	c.earlyStreams.disableStreams()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isGoAwayRequested = c.isHTTP2
	c.writeDueGoAway()
}

// isGoAwayDue is false after any GOAWAY, because the last stream ID must not increase.
func (c *goAwayConn) isGoAwayDue() bool {
	return c.isGoAwayRequested && !c.scanner.hasGoAway && c.scanner.canInsertFrame()
}

func (c *goAwayConn) writeDueGoAway() {
	if !c.isGoAwayDue() {
		return
	}
	c.scanner.hasGoAway = true
	c.insertFrames([]byte(initialGoAwayFrame))
}

func (c *goAwayConn) insertFrames(frames []byte) {
	if _, err := c.Conn.Write(frames); err != nil {
		_ = c.Close() // No frame can follow an incomplete one.
	}
}

func (c *goAwayConn) Close() error {
	defer c.markClosed()
	return c.Conn.Close()
}

// goAwayListener yields each connection of a port without TLS as a *goAwayConn.
type goAwayListener struct {
	net.Listener
	onHTTP2 func(*goAwayConn)
	respond EarlyResponder
}

func (l goAwayListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newGoAwayConn(connection, l.onHTTP2, l.respond), nil
}
