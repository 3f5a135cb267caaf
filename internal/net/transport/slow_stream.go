package transport

import (
	"slices"
	"time"
)

const (
	// minLossRoundTrip is the round trip in the recovery of a lost packet if none is injected.
	minLossRoundTrip = 200 * time.Microsecond
	// maxReservedBytes is the most that a stream reserves of a bandwidth at a time, unless one chunk is larger.
	// The connections thus share it in turns, and one with a backlog does not delay the others by all of it.
	maxReservedBytes = 16 << 10
)

// slowStream is one direction of a connection. It holds the frames that a LinkFault delays.
type slowStream struct {
	connection *connection
	direction  direction
	chunks     []heldChunk
	byteCount  int
	// reservedCount is the number of leading chunks whose dueTime includes the limits on bandwidth.
	reservedCount int
	lastDataTime  time.Duration
	// isListed is true while the stream is in endpoint.slowStreams.
	isListed bool
}

// heldChunk is the whole frames of one write or read.
type heldChunk struct {
	arrivalTime, dueTime time.Duration
	frames               buffer
}

// isSlow reports whether new frames must pass through holdFrames.
func (s *slowStream) isSlow() bool {
	if len(s.chunks) > 0 {
		return true
	}
	links := s.connection.endpoint.faults.Load().links
	for index := range links {
		if links[index].matchesStream(s.connection.peer.address, s.direction) {
			return true
		}
	}
	return false
}

// holdFrames copies frames, or drops them if the stream already holds maxDelayedBytes.
func (s *slowStream) holdFrames(frames []byte) {
	e := s.connection.endpoint
	if s.byteCount >= maxDelayedBytes {
		e.counters.overflowDrops.Add(1)
		return
	}
	now, faults := readClock(), e.faults.Load()
	chunk := heldChunk{arrivalTime: now, dueTime: now}
	for index := range faults.links {
		fault := &faults.links[index]
		if !fault.matchesStream(s.connection.peer.address, s.direction) {
			continue
		}
		if delay := drawDuration(fault.Delay, fault.Jitter); delay > 0 {
			chunk.dueTime += delay
			e.counters.faultDelays.Add(countFramesWithBody(frames))
		}
		if delay := fault.drawLossDelay(len(frames), now-s.lastDataTime, max(faults.faults.RoundTrip, minLossRoundTrip)); delay > 0 {
			chunk.dueTime += delay
			e.counters.faultLosses.Add(1)
		}
	}
	chunk.frames.appendBytes(frames)
	s.chunks, s.byteCount, s.lastDataTime = append(s.chunks, chunk), s.byteCount+len(frames), now
	if !s.isListed {
		s.isListed, e.slowStreams = true, append(e.slowStreams, s)
	}
}

func countFramesWithBody(frames []byte) (frameCount uint64) {
	for len(frames) > 0 {
		bodyLength := getBodyLength(frames)
		frames, frameCount = frames[frameHeaderBytes+bodyLength:], frameCount+uint64(min(bodyLength, 1))
	}
	return frameCount
}

// reserveBandwidth delays the first chunks, which are due, by the time that they take at the limited rates.
func (s *slowStream) reserveBandwidth(now time.Duration) {
	byteCount := 0
	for ; s.reservedCount < len(s.chunks) && s.chunks[s.reservedCount].dueTime <= now && byteCount < maxReservedBytes; s.reservedCount++ {
		byteCount += len(s.chunks[s.reservedCount].frames.data)
	}
	e := s.connection.endpoint
	links := e.faults.Load().links
	for index := range links {
		if fault := &links[index]; fault.bandwidth != nil && fault.matchesStream(s.connection.peer.address, s.direction) {
			s.chunks[0].dueTime = max(s.chunks[0].dueTime, fault.bandwidth.reserveBytes(now, s.direction, byteCount))
			e.counters.faultThrottledBytes.Add(uint64(byteCount))
		}
	}
}

// releaseDueChunks writes or dispatches the chunks that are due, in order. It drops those of a closed connection.
func (s *slowStream) releaseDueChunks(now time.Duration) {
	c := s.connection
	var frames buffer
	defer frames.releaseStorage()
	for len(s.chunks) > 0 && (s.chunks[0].dueTime <= now || c.isClosed) {
		if s.reservedCount == 0 && !c.isClosed {
			s.reserveBandwidth(now)
			continue
		}
		chunk := &s.chunks[0]
		// The latency of Faults.RoundTrip counts from a frame's send time, and must add to the time held here.
		appendPostponedFrames(&frames, chunk.frames.data, now-chunk.arrivalTime)
		s.byteCount, s.reservedCount = s.byteCount-len(chunk.frames.data), max(s.reservedCount-1, 0)
		chunk.frames.releaseStorage()
		s.chunks = s.chunks[1:]
	}
	switch {
	case len(frames.data) == 0 || c.isClosed:
	case s.direction == inbound:
		c.dispatchFrames(frames.data)
	default:
		c.writeFramesNow(frames.data)
		c.closeIfRetired()
	}
}

// appendPostponedFrames appends frames, which must be valid and complete, with send times that are later by delay.
func appendPostponedFrames(output *buffer, frames []byte, delay time.Duration) {
	var header frameHeader
	for len(frames) > 0 {
		body, size, _ := decodeFrame(frames, &header)
		header.sendTime += makeTimestamp(delay)
		appendFrame(output, &header, body)
		frames = frames[size:]
	}
}

// isInScope reports whether a wait in waitScope would end for the stream's data, had a real network delayed it.
func (s *slowStream) isInScope(waitScope scope) bool {
	return s.direction == outbound || s.connection.endpoint.getScope(s.connection.peer.address) <= waitScope
}

// getSlowStreamDueTime returns the time of the next chunk that a wait in waitScope must release.
func (e *endpoint) getSlowStreamDueTime(waitScope scope) time.Duration {
	dueTime := never
	for _, s := range e.slowStreams {
		if s.isInScope(waitScope) {
			dueTime = min(dueTime, s.chunks[0].dueTime)
		}
	}
	return dueTime
}

func (e *endpoint) releaseSlowStreams(waitScope scope) {
	now := readClock()
	for index := 0; index < len(e.slowStreams); index++ { //nolint:intrange // A handler may add streams.
		if s := e.slowStreams[index]; s.isInScope(waitScope) {
			s.releaseDueChunks(now)
		}
	}
	e.slowStreams = slices.DeleteFunc(e.slowStreams, func(s *slowStream) bool {
		s.isListed = len(s.chunks) > 0
		return !s.isListed
	})
}
