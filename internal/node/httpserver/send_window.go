package httpserver

import (
	"fmt"
	"net"
	"time"
)

// writeWithinWindow consumes a prefix of net/http's output data, at whose start c.scanner is, and returns its length. net/http
// can exceed the client's window, because it learns of early responses only from the next WINDOW_UPDATE. Such a DATA frame is
// split, because a client need not update a window that is still open. It requires c.mutex.
func (c *goAwayConn) writeWithinWindow(data []byte) (length int, _ error) {
	if !c.earlyStreams.hasSentData.Load() {
		return c.Conn.Write(data)
	}
	if c.unframedBytes > 0 {
		return c.writeSplitPayload(data)
	}
	limitBytes := c.earlyStreams.sendLimitBytes.Load()
	for scanner := c.scanner; c.scanner.headerLength == 0 && length < len(data); {
		stepBytes := scanner.scanPrefix(data[length:])
		if scanner.headerLength > 0 || scanner.dataBytes > limitBytes {
			break
		}
		length += stepBytes
	}
	if length > 0 {
		return c.Conn.Write(data[:length])
	}
	// data starts with a frame header that spans writes or exceeds the window. The scanner retains it until it is complete.
	scanner := c.scanner
	switch length = scanner.scanPrefix(data); {
	case scanner.headerLength > 0:
	case scanner.dataBytes > limitBytes:
		c.unframedBytes = scanner.remainingBytes
	default:
		c.insertFrames(scanner.header[:])
	}
	return length, nil
}

// writeSplitPayload writes a prefix of the payload of the current DATA frame, in frames that fill the client's window.
func (c *goAwayConn) writeSplitPayload(data []byte) (length int, _ error) {
	if c.unframedBytes == c.scanner.remainingBytes {
		windowBytes, err := c.waitForWindow(c.scanner.dataBytes - int64(c.unframedBytes))
		if err != nil {
			return 0, err
		}
		header, frameBytes := c.scanner.header, int(min(windowBytes, int64(c.unframedBytes)))
		header[0], header[1], header[2] = byte(frameBytes>>16), byte(frameBytes>>8), byte(frameBytes)
		if c.unframedBytes -= frameBytes; c.unframedBytes > 0 {
			header[4] = 0 // net/http does not pad, so its only flag is END_STREAM.
		}
		c.insertFrames(header[:])
	}
	return c.Conn.Write(data[:min(len(data), c.scanner.remainingBytes-c.unframedBytes)])
}

// waitForWindow returns the client's window after usedBytes of net/http's DATA, once that is positive.
func (c *goAwayConn) waitForWindow(usedBytes int64) (windowBytes int64, _ error) {
	for {
		if windowBytes = c.earlyStreams.sendLimitBytes.Load() - usedBytes; windowBytes > 0 {
			return windowBytes, nil
		}
		select {
		case <-c.earlyStreams.windowUpdated:
		case <-c.open.Done():
			return 0, net.ErrClosed
		case <-time.After(WriteTimeout):
			return 0, fmt.Errorf("the client has not updated its window within %v", WriteTimeout)
		}
	}
}
