package httpserver

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

const (
	// earlyUploadTimeout is how long a due EarlyResponse waits for the end of its request.
	earlyUploadTimeout = time.Second
	// The responses that are due within earlyWriteInterval share a write.
	earlyWriteInterval = 10 * time.Millisecond
	// minReturnedBytes of discarded DATA frames cause a WINDOW_UPDATE, even if no response is due.
	minReturnedBytes = 64 << 10
	// emptyTableUpdate is HPACK's update of the dynamic table to size 0.
	emptyTableUpdate = 0x20
)

// earlyStream is a stream whose EarlyResponse has not been written.
type earlyStream struct {
	id uint32
	// discardedBytes have yet to return to the stream's window.
	discardedBytes uint32
	// isComplete is true once the request has ended.
	isComplete bool
	dueTime    time.Time
	response   *EarlyResponse
}

func (s *earlyStream) getSendTime() time.Time {
	if s.isComplete {
		return s.dueTime
	}
	return s.dueTime.Add(earlyUploadTimeout)
}

// earlyStreams has the streams of one connection that net/http does not know, and their part of its flow control. The
// connection's reader never waits for its writer, which may be waiting for a WINDOW_UPDATE.
type earlyStreams struct {
	// timer calls goAwayConn.writeEarlyResponses. isDue is true from then until the output reaches a frame boundary.
	timer *time.Timer
	isDue atomic.Bool
	// sendLimitBytes is the sum of the client's connection windows so far, less the DATA of early responses.
	sendLimitBytes atomic.Int64
	// windowUpdated has a value if sendLimitBytes has increased since the last receive.
	windowUpdated chan struct{}
	// hasSentData is true if net/http's window may exceed the client's.
	hasSentData atomic.Bool
	// onActivityChange is called when streams gets its first element or loses its last. It may be nil.
	onActivityChange func(hasStreams bool)

	mutex sync.Mutex
	// streams is sorted by ID.
	streams []earlyStream
	// timerTime is zero unless timer is set or isDue.
	timerTime time.Time
	// discardedBytes have yet to return to the client's window, and unreportedBytes to be deducted from net/http's.
	discardedBytes, unreportedBytes uint32
	// isDisabled is true after a GOAWAY, or a setting with which an EarlyResponse would be invalid.
	isDisabled bool
	// blockPrefix acknowledges a setting that has lowered the client's HPACK table, as the next header block must.
	blockPrefix []byte
}

func (e *earlyStreams) hasCapacity() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return !e.isDisabled && len(e.streams) < maxCallsPerConnection
}

// findStream requires e.mutex.
func (e *earlyStreams) findStream(streamID uint32) (index int, found bool) {
	return slices.BinarySearchFunc(e.streams, streamID, func(stream earlyStream, id uint32) int { return cmp.Compare(stream.id, id) })
}

func (e *earlyStreams) hasStream(streamID uint32) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_, found := e.findStream(streamID)
	return found
}

// setStreams requires e.mutex.
func (e *earlyStreams) setStreams(streams []earlyStream) {
	hasStreams := len(streams) > 0
	if hasStreams != (len(e.streams) > 0) && e.onActivityChange != nil {
		e.onActivityChange(hasStreams)
	}
	if e.streams = streams; !hasStreams {
		e.streams = nil
	}
}

// scheduleWrite requires e.mutex.
func (e *earlyStreams) scheduleWrite(sendTime time.Time) {
	if e.timerTime.IsZero() || e.timerTime.Sub(sendTime) > earlyWriteInterval {
		e.timerTime = sendTime.Add(earlyWriteInterval)
		e.timer.Reset(time.Until(e.timerTime))
	}
}

func (e *earlyStreams) addStream(streamID uint32, response *EarlyResponse, delay time.Duration, isComplete bool) {
	stream := earlyStream{id: streamID, isComplete: isComplete, dueTime: time.Now().Add(delay), response: response}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.setStreams(append(e.streams, stream))
	e.scheduleWrite(stream.getSendTime())
}

// recordFrame records a discarded frame, whose stream may have ended.
func (e *earlyStreams) recordFrame(header http2.FrameHeader) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if header.Type == http2.FrameData {
		if e.discardedBytes += header.Length; e.discardedBytes >= minReturnedBytes {
			e.scheduleWrite(time.Now())
		}
	}
	switch index, found := e.findStream(header.StreamID); {
	case !found:
	case header.Type == http2.FrameRSTStream:
		e.setStreams(slices.Delete(e.streams, index, index+1))
	case header.Type == http2.FrameHeaders, header.Type == http2.FrameData && header.Flags.Has(http2.FlagDataEndStream):
		e.streams[index].isComplete = true
		e.scheduleWrite(e.streams[index].dueTime)
	case header.Type == http2.FrameData:
		e.streams[index].discardedBytes += header.Length
	}
}

func (e *earlyStreams) recordSetting(setting http2.Setting) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch setting.ID {
	case http2.SettingInitialWindowSize:
		e.isDisabled = e.isDisabled || setting.Val < maxEarlyBodyBytes
	case http2.SettingHeaderTableSize:
		if e.blockPrefix = nil; setting.Val == 0 {
			e.blockPrefix = []byte{emptyTableUpdate}
		}
		e.isDisabled = e.isDisabled || setting.Val > 0 && setting.Val < initialTableBytes
	default:
	}
	return nil
}

// recordWindowUpdate returns the part of an increment of the connection's window that net/http gets.
func (e *earlyStreams) recordWindowUpdate(increment uint32) uint32 {
	e.sendLimitBytes.Add(int64(increment))
	select {
	case e.windowUpdated <- struct{}{}:
	default:
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	deductedBytes := min(increment, e.unreportedBytes)
	e.unreportedBytes -= deductedBytes
	return increment - deductedBytes
}

// disableStreams accepts no further stream, and makes all responses due.
func (e *earlyStreams) disableStreams() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isDisabled = true
	for index := range e.streams {
		e.streams[index].dueTime = time.Now()
		e.scheduleWrite(e.streams[index].getSendTime())
	}
}

// takeDueFrames returns the responses that are due and fit in the client's window, of which net/http has used
// usedBytes. incompleteIDs has those of their streams whose request has not ended.
func (e *earlyStreams) takeDueFrames(usedBytes int64) (frames []byte, incompleteIDs []uint32) {
	var output bytes.Buffer
	framer, now := http2.NewFramer(&output, nil), time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.timerTime = (time.Time{}); e.discardedBytes > 0 {
		_ = framer.WriteWindowUpdate(0, e.discardedBytes) // It fails only for a client that has ignored its window.
		e.discardedBytes = 0
	}
	for index := range e.streams {
		if stream := &e.streams[index]; stream.discardedBytes > 0 && !stream.isComplete {
			_ = framer.WriteWindowUpdate(stream.id, stream.discardedBytes) // It fails in the same case.
			stream.discardedBytes = 0
		}
	}
	e.setStreams(slices.DeleteFunc(e.streams, func(stream earlyStream) bool {
		bodyBytes := int64(len(stream.response.body))
		if sendTime := stream.getSendTime(); sendTime.After(now) {
			e.scheduleWrite(sendTime)
			return false
		} else if usedBytes+bodyBytes > e.sendLimitBytes.Load() {
			e.scheduleWrite(now)
			return false
		}
		e.sendLimitBytes.Add(-bodyBytes)
		e.unreportedBytes += uint32(bodyBytes)
		e.hasSentData.Store(true)
		if stream.response.writeFrames(framer, stream.id, e.blockPrefix); !stream.isComplete {
			incompleteIDs = append(incompleteIDs, stream.id)
		}
		return true
	}))
	return output.Bytes(), incompleteIDs
}

func (c *goAwayConn) writeEarlyResponses() {
	c.earlyStreams.isDue.Store(true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeDueResponses()
}

// writeDueResponses requires c.mutex. Within a frame or a header block, the responses wait for a write that ends outside of both.
func (c *goAwayConn) writeDueResponses() {
	if !c.earlyStreams.isDue.Load() || !c.isHTTP2 || !c.scanner.canInsertFrame() || c.open.Err() != nil {
		return
	}
	c.earlyStreams.isDue.Store(false)
	frames, incompleteIDs := c.earlyStreams.takeDueFrames(c.scanner.dataBytes)
	if len(frames) > 0 {
		c.insertFrames(frames)
	}
	for _, streamID := range incompleteIDs {
		var reset bytes.Buffer
		_ = http2.NewFramer(&reset, nil).WriteRSTStream(streamID, http2.ErrCodeNo) // A bytes.Buffer cannot fail.
		c.delayReset([resetFrameBytes]byte(reset.Bytes()))
	}
}
