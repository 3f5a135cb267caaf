package storage

import (
	"sync"
	"time"
)

// writeSpeedWeight is the inverse weight of a chunk in the moving average of a writeMeter.
const writeSpeedWeight = 16

// writeMeter measures how fast background jobs of one kind would write without their pauses. That includes their CPU time, their
// reads and their syncs. Any goroutine may use it.
type writeMeter struct {
	mutex sync.Mutex
	// chunkStartTime is zero during a pause.
	chunkStartTime time.Time
	secondsPerByte float64
	// writtenBytes counts the whole chunks of the current job.
	writtenBytes float64
}

func (m *writeMeter) beginJob(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.chunkStartTime, m.writtenBytes = now, 0
}

func (m *writeMeter) beginChunk(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.chunkStartTime = now
}

func (m *writeMeter) endChunk(now time.Time, byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.chunkStartTime.IsZero() {
		m.secondsPerByte += (now.Sub(m.chunkStartTime).Seconds()/float64(byteCount) - m.secondsPerByte) / writeSpeedWeight
	}
	m.chunkStartTime, m.writtenBytes = time.Time{}, m.writtenBytes+float64(byteCount)
}

func (m *writeMeter) getWrittenBytes() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.writtenBytes
}

// predictSeconds returns the time to write byteCount. It adds the age of the current chunk, so it grows while the disk is stalled.
func (m *writeMeter) predictSeconds(now time.Time, byteCount float64) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	seconds := byteCount * m.secondsPerByte
	if !m.chunkStartTime.IsZero() {
		seconds += max(now.Sub(m.chunkStartTime).Seconds(), 0)
	}
	return seconds
}
