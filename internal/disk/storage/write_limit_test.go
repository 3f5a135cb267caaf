package storage

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// blockedCompactionFS creates no output of a compaction until resume is closed.
type blockedCompactionFS struct {
	vfs.FS
	resume chan struct{}
}

func (f blockedCompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		<-f.resume
	}
	return f.FS.Create(name, category)
}

func TestWriteLimitFallsGraduallyWhileACompactionIsLate(t *testing.T) {
	fs := blockedCompactionFS{FS: vfs.NewMem(), resume: make(chan struct{})}
	store, resumeCompactions := openStore(t, getTestConfig(fs)), sync.OnceFunc(func() { close(fs.resume) })
	defer func() {
		resumeCompactions()
		requireNoError(t, store.Close())
	}()
	addSublevel := func() {
		putRows(store, 100, "value")
		store.BeginCheckpoint(rowstore.Checkpoint{Index: store.GetCheckpoint().Index + 1, Term: 1})
		waitForCheckpoint(t, store)
		waitUntil(t, "the metrics", func() bool { return int(store.tableMetrics.Load().Levels[0].Sublevels) == store.getSublevelCount() })
	}
	addSublevel()
	if store.Poll(); store.GetWriteLimit().BytesPerSecond != 0 {
		t.Fatalf("the limit of an idle store is %+v, expected none", store.GetWriteLimit())
	}
	for store.getSublevelCount() <= maxCompactionSublevelCount {
		addSublevel()
	}
	waitUntil(t, "the start of a compaction", func() bool { return store.limiter.debt.running.Load() != nil })
	// The time of the test itself is negligible beside that of this compaction.
	const compactionTime = time.Hour
	store.limiter.debt.meter.beginChunk(time.Now().Add(-compactionTime))
	// applyLoad begins a new sample, so that the write rate is independent of the test's speed.
	applyLoad := func(load float64) rowstore.WritePressure {
		store.Poll()
		limiter := &store.limiter
		limiter.latentPressureEnd, limiter.recentPressureEnd, limiter.limitingPressureEnd = time.Time{}, time.Time{}, time.Time{}
		limiter.writeRate, limiter.sampleTime = load*limiter.bytesPerSecond, time.Now()
		store.updateWriteLimit(limiter.sampleTime)
		return store.GetWritePressure()
	}
	if low, medium := applyLoad(0.05), applyLoad(0.25); low != rowstore.PressureNone || medium != rowstore.PressureLatent {
		t.Errorf("the pressure is %d at 5%% of the limit and %d at 25%%, expected PressureNone and PressureLatent", low, medium)
	}
	expectPacing(t, store.newCompactionPacer(), unpacedCompactionLoad, func(load float64) { applyLoad(load) })
	for previousLimit := 0.0; store.getSublevelCount() < maxSublevelCount; {
		addSublevel()
		store.Poll()
		limit := store.GetWriteLimit().BytesPerSecond
		if limit <= 0 || previousLimit != 0 && (limit >= previousLimit || limit < previousLimit/2) {
			t.Fatalf("the limit is %v after %v at %d sublevels, expected a gradual decrease", limit, previousLimit, store.getSublevelCount())
		}
		previousLimit = limit
	}
	if pressure, isUrgent := applyLoad(1), store.limiter.isCompactionUrgent.Load(); pressure != rowstore.PressureAtLimit || !isUrgent {
		t.Errorf("at the limit the pressure is %d and isCompactionUrgent %t, expected PressureAtLimit and true", pressure, isUrgent)
	}
	resumeCompactions()
	waitUntil(t, "the end of the limit", func() bool {
		store.Poll()
		return store.GetWriteLimit().BytesPerSecond == 0 && store.GetWritePressure() == rowstore.PressureRecent
	})
	if store.updateWriteLimit(time.Now().Add(2 * maxPressureTime)); store.GetWritePressure() != rowstore.PressureNone {
		t.Errorf("the pressure is %d after twice maxPressureTime, expected PressureNone", store.GetWritePressure())
	}
}

// The burst needs half of the free space, and ends long before the compaction. The time is virtual.
func TestKnownIssueWriteLimitRefusesABurstThatFits(t *testing.T) {
	const (
		freeBytes, writeBytes               = 128 << 20, 32 << 10
		idleTime, burstTime, compactionTime = 8 * time.Second, 20 * time.Second, 120 * time.Second
		writeCount                          = freeBytes / 2 / writeBytes
	)
	var limiter writeLimiter
	var throttle flow.WriteThrottle
	var writtenBytes int64
	refusalCount := 0
	for now := time.Duration(0); now < idleTime+burstTime; now += burstTime / writeCount {
		limiter.bytesPerSecond = 0
		limiter.applyLimit(time.Time{}.Add(now), freeBytes-writtenBytes, (compactionTime - now).Seconds())
		throttle.UpdateLimit(now, limiter.bytesPerSecond, writtenBytes)
		switch {
		case now < idleTime:
		case throttle.HasCapacity(flow.WriteClass{}):
			throttle.RecordStart(flow.WriteClass{}, writeBytes)
			writtenBytes += writeBytes
		default:
			refusalCount++
		}
	}
	var violation error
	if refusalCount > writeCount/10 {
		violation = fmt.Errorf("%d of %d writes were refused with %d bytes still free, expected at most a tenth", refusalCount, writeCount, freeBytes-writtenBytes)
	}
	knownbug.ExpectFailure(t, "The write limit refuses a burst that would fit", violation)
}

func TestWriteLimitFollowsTheFreeBufferOfALateCheckpoint(t *testing.T) {
	store, resume := beginBlockedCheckpoint(t, 16<<20)
	defer close(resume)
	const checkpointTime = time.Hour
	store.limiter.checkpointMeter.beginChunk(time.Now().Add(-checkpointTime))
	for index := 0; store.active.getFillPercent() < 80; index++ {
		store.Put(getTestKey(index), make([]byte, 1000))
		store.Poll()
		limit := store.GetWriteLimit()
		expected := float64(int64(store.active.capacityBytes)-limit.WrittenBytes) / checkpointTime.Seconds()
		if math.Abs(limit.BytesPerSecond/expected-1) > 0.1 {
			t.Fatalf("the limit is %+v, expected %v bytes a second", limit, expected)
		}
	}
}

func TestWritesNearTheLimitEndThePausesOfACheckpoint(t *testing.T) {
	store, resume := beginBlockedCheckpoint(t, 16<<20)
	defer close(resume)
	store.limiter.checkpointMeter.beginChunk(time.Now().Add(-time.Hour))
	expectPacing(t, store.newCheckpointPacer(t.Context(), time.Now(), func() int { return 0 }), unpacedCheckpointLoad, func(load float64) {
		store.Poll()
		store.limiter.writeRate, store.limiter.sampleTime = load*store.limiter.bytesPerSecond, time.Now()
		store.updateWriteLimit(store.limiter.sampleTime)
	})
}

// expectPacing checks that pacer pauses just below unpacedLoad, and that a load just above it ends the current pause and prevents later ones.
// applyLoad sets the ratio of the store's write rate to its limit.
func expectPacing(t *testing.T, pacer writePacer, unpacedLoad float64, applyLoad func(load float64)) {
	t.Helper()
	if unpacedLoad > highLoad {
		t.Errorf("the job pauses up to the load %v, expected at most highLoad, from which the store reports pressure", unpacedLoad)
	}
	if pacer.meter == nil {
		t.Fatal("the pacer has no meter")
	}
	// The chunks of this test must not change the prediction for the blocked job.
	pacer.meter = nil
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	// isPausing relies on a pause calling getBacklogPercent.
	isPausing := func() (hasPaused bool) {
		probe := pacer
		probe.ctx, probe.credits, probe.getBacklogPercent = canceledContext, nil, func() int { hasPaused = true; return 0 }
		_ = probe.waitAfterChunk(time.Hour)
		return hasPaused
	}
	if applyLoad(0.9 * unpacedLoad); !isPausing() {
		t.Errorf("the job does not pause at the load %v", 0.9*unpacedLoad)
	}
	for len(pacer.credits) > 0 {
		<-pacer.credits
	}
	if applyLoad(1.1 * unpacedLoad); isPausing() || len(pacer.credits) == 0 {
		t.Errorf("isPausing is %t with %d credits at the load %v, expected false, and a credit that ends the current pause", isPausing(), len(pacer.credits), 1.1*unpacedLoad)
	}
	if applyLoad(0); !isPausing() {
		t.Error("the job does not pause after the load has ended")
	}
}

func TestWriteMeterOmitsPauses(t *testing.T) {
	var meter writeMeter
	now := time.Now()
	for meter.beginJob(now); meter.getWrittenBytes() < 200*chunkBytes; meter.beginChunk(now) {
		meter.endChunk(now.Add(10*time.Millisecond), chunkBytes)
		now = now.Add(time.Second)
	}
	if seconds := meter.predictSeconds(now, 100*chunkBytes); math.Abs(seconds-1) > 0.01 {
		t.Errorf("100 chunks of 10 ms are predicted to take %v s, expected 1", seconds)
	}
}

func TestUrgentJobIsMeasuredAndDoesNotPause(t *testing.T) {
	file, err := vfs.NewMem().Create("table", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	pacer := new(DiskStore).newWritebackPacer(t.Context())
	pacer.maxDelay, pacer.meter, pacer.isUrgent = time.Hour, &writeMeter{}, &atomic.Bool{}
	pacer.isUrgent.Store(true)
	var isWritten atomic.Bool
	go func() {
		_, err := pacer.wrapFile(file).Write(make([]byte, 2*chunkBytes))
		isWritten.Store(err == nil)
	}()
	waitUntil(t, "the write", isWritten.Load)
	if writtenBytes := pacer.meter.getWrittenBytes(); writtenBytes != 2*chunkBytes {
		t.Errorf("the meter has %v bytes, expected %d", writtenBytes, 2*chunkBytes)
	}
}

func TestCompactionDebtCountsTheWorkUntilLevel0Shrinks(t *testing.T) {
	const megabyte = 1 << 20
	var metrics pebble.Metrics
	metrics.Levels[0].TablesSize = 100 * megabyte
	metrics.Levels[5].TablesSize, metrics.Levels[5].FillFactor = 2*baseLevelBytes, 2
	metrics.Levels[6].TablesSize, metrics.Levels[6].FillFactor = 10*baseLevelBytes, 1.5
	for _, test := range []struct {
		inputLevel                          int
		writtenMegabytes, expectedMegabytes float64
	}{{0, 0, 100}, {0, 100, 50}, {0, 400, 200}, {5, 60, 40 + (100+256+6*256)/2}} {
		var debt compactionDebt
		debt.recordBegin(pebble.CompactionInfo{Input: []pebble.LevelInfo{{Level: test.inputLevel, Tables: []pebble.TableInfo{{Size: 200 * megabyte}}}}})
		debt.meter.chunkStartTime, debt.meter.secondsPerByte, debt.meter.writtenBytes = time.Time{}, 1.0/megabyte, test.writtenMegabytes*megabyte
		if seconds := debt.predictSeconds(time.Now(), &tableMetrics{Metrics: &metrics, compressionRatio: 0.5}); math.Abs(seconds-test.expectedMegabytes) > 0.01 {
			t.Errorf("%+v: the prediction at 1 MiB/s is %v s", test, seconds)
		}
	}
}
