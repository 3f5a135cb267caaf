package storage

import (
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

func TestCongestionDelay(t *testing.T) {
	const ms = time.Millisecond
	tests := []struct {
		name                                   string
		minWriteTime, writeTime, expectedDelay time.Duration
		fillPercent                            int64
	}{
		{"normal write", ms / 4, 2 * ms, 0, 0},
		{"disk that is always slow", 10 * ms, 20 * ms, 0, 0},
		{"saturated disk", ms, 5 * ms, congestionDelayFactor * ms, 0},
		{"stalled disk", ms, time.Minute, maxCongestionDelay, fullDelayFillPercent},
		{"filling buffer", ms, time.Minute, maxCongestionDelay / 2, (fullDelayFillPercent + noDelayFillPercent) / 2},
		{"nearly full buffer", ms, time.Minute, 0, noDelayFillPercent},
		{"overfull buffer", ms, time.Minute, 0, 120},
	}
	for _, test := range tests {
		var congestion diskCongestion
		congestion.getDelay(time.Second)
		congestion.getDelay(test.minWriteTime)
		congestion.fillPercent.Store(test.fillPercent)
		if delay := congestion.getDelay(test.writeTime); delay != test.expectedDelay {
			t.Errorf("%s: the delay is %v, expected %v", test.name, delay, test.expectedDelay)
		}
	}
}

// slowWritebackFile completes a writeback in writebackTime. Like Linux, SyncTo waits only for the previous one.
type slowWritebackFile struct {
	vfs.File
	writebackTime time.Duration
	isWriting     bool
}

func (f *slowWritebackFile) SyncTo(int64) (fullSync bool, err error) {
	if f.isWriting {
		time.Sleep(f.writebackTime)
	}
	f.isWriting = !f.isWriting
	return false, nil
}

func TestPacedFileMeasuresTheWriteback(t *testing.T) {
	const writebackTime = 5 * time.Millisecond
	file, err := vfs.NewMem().Create("table", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	var writeTimes []time.Duration
	pacer := new(DiskStore).newWritebackPacer(t.Context())
	pacer.getMinDelay = func(writeTime time.Duration) time.Duration {
		writeTimes = append(writeTimes, writeTime)
		return 0
	}
	_, err = pacer.wrapFile(&slowWritebackFile{File: file, writebackTime: writebackTime}).Write(make([]byte, 2*chunkBytes))
	requireNoError(t, err)
	if len(writeTimes) != 2 || min(writeTimes[0], writeTimes[1]) < writebackTime {
		t.Errorf("the write times are %v, expected two of at least %v", writeTimes, writebackTime)
	}
}

func TestOnlyTheLagOfPausesIsExcused(t *testing.T) {
	var congestion diskCongestion
	chunks := []struct {
		writeTime                      time.Duration
		lagPercent, expectedLagPercent int
	}{{time.Millisecond, 2, 2}, {time.Second, 3, 3}, {time.Millisecond, 9, 0}, {time.Millisecond, 7, -2}, {time.Millisecond, 12, 3}}
	for index, chunk := range chunks {
		congestion.getDelay(chunk.writeTime)
		if lagPercent := congestion.excuseLag(chunk.lagPercent); lagPercent != chunk.expectedLagPercent {
			t.Errorf("chunk %d: the lag is %d%%, expected %d%%", index, lagPercent, chunk.expectedLagPercent)
		}
	}
}

func TestCompactionsYieldUnlessTheyAreUrgent(t *testing.T) {
	store := openStore(t, getTestConfig(vfs.NewMem()))
	defer func() { requireNoError(t, store.Close()) }()
	pacer := store.newCompactionPacer()
	if normalDelay, congestedDelay := pacer.getMinDelay(time.Millisecond), pacer.getMinDelay(time.Second); normalDelay != 0 || congestedDelay != maxCongestionDelay {
		t.Errorf("the delay is %v after a normal write and %v after a slow one, expected 0 and %v", normalDelay, congestedDelay, maxCongestionDelay)
	}
	for _, checkpoint := range []struct{ interval, expectedDelay time.Duration }{{time.Minute, 0}, {10 * time.Second, peakWriteDelay}} {
		store.recordWriteRate(initialBufferBytes, checkpoint.interval)
		if delay := pacer.getMinDelay(time.Millisecond); delay != checkpoint.expectedDelay {
			t.Errorf("the delay is %v after a buffer has filled in %v, expected %v", delay, checkpoint.interval, checkpoint.expectedDelay)
		}
	}
	store.config.Options.RewriteInterval = time.Minute
	store.rewriteStartTime.Store(new(time.Now().Add(-time.Minute)))
	if delay := pacer.getMinDelay(time.Second); delay != 0 {
		t.Errorf("the delay of an overdue rewrite is %v, expected 0", delay)
	}
}

// beginBlockedCheckpoint returns a store whose checkpoint writes nothing until resume is closed.
func beginBlockedCheckpoint(t *testing.T, memoryBytes int) (store *DiskStore, resume chan struct{}) {
	config, resume := getTestConfig(nil), make(chan struct{})
	config.Options.MemoryBytes = memoryBytes
	config.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "staging") {
			<-resume
		}
		return nil
	}))
	store = openStore(t, config)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 1, Term: 1})
	return store, resume
}

func TestFillingBufferEndsThePauseOfACheckpoint(t *testing.T) {
	store, resume := beginBlockedCheckpoint(t, 16<<20)
	defer close(resume)
	pacer, isEnded := store.newCheckpointPacer(t.Context(), time.Now(), func() int { return 0 }), make(chan error, 1)
	go func() { isEnded <- pacer.waitAfterChunk(time.Hour) }()
	for index := 0; store.active.getFillPercent() < unpacedFillPercent/2; index++ {
		store.Put(getTestKey(index), make([]byte, 1000))
		store.Poll()
	}
	waitUntil(t, "the end of the pause", func() bool { return len(isEnded) > 0 })
}

func TestBufferIsExtendedWhileACheckpointYields(t *testing.T) {
	store, resume := beginBlockedCheckpoint(t, 512<<20)
	store.congestion.excusedPercent.Store(1)
	const rowCount = 1500
	value := strings.Repeat("v", initialBufferBytes/1000)
	for index := range rowCount {
		store.Put(getTestKey(index), []byte(value))
		store.Poll()
	}
	if percent := store.checkpointDuePercent.Load(); store.IsFull() || percent >= 100 {
		t.Errorf("IsFull is %t and %d%% of the checkpoint is due, expected a buffer with spare capacity", store.IsFull(), percent)
	}
	close(resume)
	waitForCheckpoint(t, store)
	if !store.NeedsCheckpoint() {
		t.Error("NeedsCheckpoint is false above the buffer's initial capacity, expected true")
	}
	for index := range rowCount {
		if _, isBuffered := store.active.findRecord(xxhash.Sum64String(getTestKey(index)), getTestKey(index)); !isBuffered {
			t.Fatalf("the extended buffer lacks row %d", index)
		}
	}
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 2, Term: 1})
	if store.active.capacityBytes != store.immutable.capacityBytes {
		t.Errorf("the next buffer's capacity is %d bytes, expected %d", store.active.capacityBytes, store.immutable.capacityBytes)
	}
}

func TestFullBufferAlwaysNeedsACheckpoint(t *testing.T) {
	config := getTestConfig(vfs.NewMem())
	config.Options.MemoryBytes = 512 << 20
	store := openStore(t, config)
	defer func() { requireNoError(t, store.Close()) }()
	value := make([]byte, 1<<20)
	for index := range uint64(4) {
		for row := 0; !store.IsFull(); row++ {
			store.Put(getTestKey(row), value)
		}
		if !store.NeedsCheckpoint() {
			t.Fatalf("NeedsCheckpoint is false for a full buffer after %d checkpoints, expected true", index)
		}
		// The buffer has filled so fast that the capacity doubles.
		store.lastCheckpointTime = time.Now()
		writeUnpacedCheckpoint(t, store)
	}
}
