package storage

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// minSampledOutputBytes excludes moves and small compactions from compactionDebt.outputRatio.
const minSampledOutputBytes = 4 * chunkBytes

// compactionDebt predicts the time until the sublevel count next falls, which it does only at the end of a compaction of level 0.
type compactionDebt struct {
	meter writeMeter
	// running is nil between compactions.
	running atomic.Pointer[runningCompaction]
	// outputRatio is the bytes that the last compaction wrote to the disk for each byte of its input, or 0. Compression and
	// replaced rows lower it. Pebble's mutex protects it.
	outputRatio float64
}

// runningCompaction is immutable.
type runningCompaction struct {
	isFromLevel0 bool
	// inputBytes is the size before compression.
	inputBytes, outputRatio float64
}

func (d *compactionDebt) recordBegin(info pebble.CompactionInfo) {
	compaction := &runningCompaction{isFromLevel0: len(info.Input) > 0 && info.Input[0].Level == 0, outputRatio: d.outputRatio}
	for _, level := range info.Input {
		for index := range level.Tables {
			compaction.inputBytes += float64(level.Tables[index].Size)
		}
	}
	d.meter.beginJob(time.Now())
	d.running.Store(compaction)
}

func (d *compactionDebt) recordEnd(info pebble.CompactionInfo) {
	if compaction, outputBytes := d.running.Swap(nil), d.meter.getWrittenBytes(); compaction != nil && info.Err == nil && outputBytes >= minSampledOutputBytes {
		d.outputRatio = min(outputBytes/compaction.inputBytes, 1)
	}
}

// predictSeconds returns 0 between compactions.
//
// It subtracts only half of the progress of a compaction of level 0. The limit thus halves until the end, and leaves a quarter of the
// free sublevels. Otherwise the next, larger compaction could begin with none.
func (d *compactionDebt) predictSeconds(now time.Time, metrics *tableMetrics) float64 {
	compaction := d.running.Load()
	if compaction == nil {
		return 0
	}
	outputRatio := cmp.Or(compaction.outputRatio, metrics.compressionRatio)
	// The results grow again once a compaction exceeds expectedBytes.
	writtenBytes, expectedBytes := d.meter.getWrittenBytes(), compaction.inputBytes*outputRatio
	if compaction.isFromLevel0 {
		return d.meter.predictSeconds(now, max(expectedBytes-writtenBytes/2, writtenBytes/2))
	}
	return d.meter.predictSeconds(now, math.Abs(expectedBytes-writtenBytes)+countLaterInputBytes(metrics.Metrics)*outputRatio)
}

// countLaterInputBytes estimates the input of the next compaction of level 0, and of those of the overfull levels, which may precede it.
// Pebble's EstimatedDebt also counts those that follow it.
func countLaterInputBytes(metrics *pebble.Metrics) float64 {
	var lowerBytes, excessBytes float64
	for level := 1; level < len(metrics.Levels); level++ {
		levelBytes, fillFactor := float64(metrics.Levels[level].TablesSize), metrics.Levels[level].FillFactor
		if lowerBytes += levelBytes; fillFactor > 1 && level+1 < len(metrics.Levels) {
			excessBytes += (1 - 1/fillFactor) * (levelBytes + float64(metrics.Levels[level+1].TablesSize))
		}
	}
	return float64(metrics.Levels[0].TablesSize) + min(lowerBytes, baseLevelBytes) + excessBytes
}
