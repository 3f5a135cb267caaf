package httpserver

import (
	"encoding/binary"
	"time"

	"golang.org/x/net/http2"
)

// If a response ends while its request is open, net/http resets the stream at once, and again for each further DATA frame.
// HAProxy 2.6 then cancels the client's stream, which can lose the last results and the status. So those resets wait for resetDelay.
// They must still follow, because they stop a client that keeps sending.
const (
	resetDelay = 500 * time.Millisecond
	// maxDelayedResetCount limits the delayed resets of a connection. Further ones are sent at once.
	maxDelayedResetCount = maxCallsPerConnection
	resetFrameBytes      = frameHeaderBytes + 4
)

type delayedReset struct {
	frame   [resetFrameBytes]byte
	dueTime time.Time
}

// findFinalReset returns the offset of the first RST_STREAM in data that follows a complete response, or len(data).
// scanner is at the start of data. A frame that spans two writes is not found.
func findFinalReset(scanner frameScanner, data []byte) (offset int) {
	for ; offset+resetFrameBytes <= len(data); offset += scanner.scanPrefix(data[offset:]) {
		if frame := data[offset:]; scanner.canInsertFrame() && http2.FrameType(frame[3]) == http2.FrameRSTStream {
			if code := http2.ErrCode(binary.BigEndian.Uint32(frame[frameHeaderBytes:])); code == http2.ErrCodeNo || code == http2.ErrCodeStreamClosed {
				return offset
			}
		}
	}
	return len(data)
}

// writeFrames writes data except for the resets that it delays, which count in writtenBytes. It requires c.mutex.
func (c *goAwayConn) writeFrames(data []byte) (writtenBytes int, _ error) {
	for writtenBytes < len(data) {
		part := data[writtenBytes:]
		if len(c.delayedResets) < maxDelayedResetCount {
			part = part[:findFinalReset(c.scanner, part)]
		}
		if len(part) == 0 {
			c.delayReset([resetFrameBytes]byte(data[writtenBytes:]))
			writtenBytes += resetFrameBytes
			continue
		}
		byteCount, err := c.writeWithinWindow(part)
		// After a timeout with progress, net/http writes the remainder again.
		for offset := 0; offset < byteCount; {
			offset += c.scanner.scanPrefix(part[offset:byteCount])
		}
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// delayReset requires c.mutex.
func (c *goAwayConn) delayReset(frame [resetFrameBytes]byte) {
	c.delayedResets = append(c.delayedResets, delayedReset{frame: frame, dueTime: time.Now().Add(resetDelay)})
	time.AfterFunc(resetDelay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.writeDueResets()
	})
}

// writeDueResets requires c.mutex. Within a frame or a header block, the resets wait for a write that ends outside of both.
func (c *goAwayConn) writeDueResets() {
	if len(c.delayedResets) == 0 || !c.scanner.canInsertFrame() {
		return
	}
	var frames []byte
	for now := time.Now(); len(c.delayedResets) > 0 && !c.delayedResets[0].dueTime.After(now); {
		frames, c.delayedResets = append(frames, c.delayedResets[0].frame[:]...), c.delayedResets[1:]
	}
	if len(frames) > 0 {
		c.insertFrames(frames)
	}
}
