package wal

import (
	"errors"
	"testing"
)

const (
	retainedFrameCount, testCheckpointIndex = 200, 190
	framesPerSegment                        = testSegmentBytes / blockSize
)

// writeRetainedLog returns a closed log of retainedFrameCount frames, whose numbers are the indexes of their entries.
func writeRetainedLog(t *testing.T) (*testLog, Config) {
	config := Config{Directory: t.TempDir(), CheckpointIndex: testCheckpointIndex, CheckpointTerm: 1}
	log := openTestLog(t, config)
	writeFrames(log, 1, retainedFrameCount+1)
	log.requireClose()
	return log, config
}

func TestOpenSkipsTheSegmentsLongBeforeTheCheckpoint(t *testing.T) {
	_, config := writeRetainedLog(t)
	readBytes := 0
	config.PaceRecovery = func(byteCount int) { readBytes += byteCount }
	log := openTestLog(t, config)
	first, end := log.GetIndexRange()
	if first > testCheckpointIndex-framesPerSegment || end != retainedFrameCount+1 || readBytes > 6*testSegmentBytes {
		t.Errorf("Open read %d bytes and the entries [%d, %d), expected at most %d bytes, and the entries from a segment before %d to %d",
			readBytes, first, end, 6*testSegmentBytes, testCheckpointIndex, retainedFrameCount)
	}
	// The new frames reuse the skipped segments, and record that the log starts at first.
	segmentCount := log.GetStatistics().SegmentCount
	writeFrames(log, end, end+5*framesPerSegment)
	expected, statistics := log.readContent(), log.GetStatistics()
	log.requireClose()
	config.CheckpointIndex = 0
	log = openTestLog(t, config)
	defer log.requireClose()
	if actual := log.readContent(); !actual.isEqual(expected) || statistics.SegmentCount > segmentCount {
		t.Errorf("recovered %d entries from %d segments, expected %d from at most %d", len(actual.entries), statistics.SegmentCount, len(expected.entries), segmentCount)
	}
}

func TestOpenTruncatesNothingForACheckpointOfAnEarlierTerm(t *testing.T) {
	_, config := writeRetainedLog(t)
	for _, checkpointIndex := range []uint64{testCheckpointIndex, 2 * retainedFrameCount} {
		config.CheckpointIndex, config.CheckpointTerm = checkpointIndex, 0
		log := openTestLog(t, config)
		if first, end := log.GetIndexRange(); first != 1 || end != retainedFrameCount+1 {
			t.Errorf("CheckpointIndex %d: recovered the entries [%d, %d), expected [1, %d)", checkpointIndex, first, end, retainedFrameCount+1)
		}
		log.requireClose()
	}
}

func TestDamageNearOrAfterTheCheckpointIsCorruption(t *testing.T) {
	log, config := writeRetainedLog(t)
	for number := uint64(testCheckpointIndex - framesPerSegment); number < retainedFrameCount; number++ {
		path, frameOffset := log.locateFrame(number)
		for _, offset := range []int64{8, frameHeaderSize + 100} {
			flipBit(t, path, frameOffset+offset)
			if _, err := tryOpenTestLog(t, config); !errors.Is(err, ErrCorrupt) {
				t.Errorf("frame %d, offset %d: error %v, expected %v", number, offset, err, ErrCorrupt)
			}
			flipBit(t, path, frameOffset+offset)
		}
	}
}
