package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// createStore returns a file system with a closed store that has one checkpoint of rowCount rows.
func createStore(t *testing.T, rowCount int) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	store := openStore(t, getTestConfig(fs))
	putRows(store, rowCount, "value")
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 1})
	waitForCheckpoint(t, store)
	requireNoError(t, store.Close())
	return fs
}

func openWarmStore(t *testing.T, rowCount, memoryBytes int) *DiskStore {
	config := getTestConfig(createStore(t, rowCount))
	config.Options.MemoryBytes = memoryBytes
	store := openStore(t, config)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	return store
}

func checkValue(t *testing.T, store rowstore.Store, key, expected string) {
	t.Helper()
	if actual, found := store.Get(key); string(actual) != expected || found != (expected != "") {
		t.Fatalf("Get(%q) = %q, %t, expected %q", key, actual, found, expected)
	}
}

func TestWarmStoreAnswersFromMemory(t *testing.T) {
	const rowCount = 20000
	store := openWarmStore(t, rowCount, 16<<20)
	waitForWarmup(t, store)
	for index := range rowCount {
		checkValue(t, store, getTestKey(index), "value")
		checkValue(t, store, fmt.Sprint(keyspace.OutcomePrefix, index), "")
	}
	if statistics := store.GetStatistics(); statistics.DiskGetCount != 0 || statistics.CachedRowCount != rowCount {
		t.Errorf("statistics are %+v, expected no disk lookups and %d cached rows", statistics, rowCount)
	}
}

func TestWarmupKeepsLaterWrites(t *testing.T) {
	store := openWarmStore(t, 100, 16<<20)
	largeValue := strings.Repeat("x", maxReadRowBytes)
	store.Put(getTestKey(0), []byte("later"))
	store.Put(getTestKey(1), []byte(largeValue))
	store.Delete(getTestKey(2))
	store.drainWrites()
	waitForWarmup(t, store)
	for index, expected := range []string{"later", largeValue, "", "value"} {
		checkValue(t, store, getTestKey(index), expected)
	}
}

func TestDataLargerThanMemory(t *testing.T) {
	// The rows saturate the key filter too, so the warm-up ends early.
	const rowCount = 100000
	store := openWarmStore(t, rowCount, MinMemoryBytes)
	waitForWarmup(t, store)
	for index := 0; index < rowCount; index += 17 {
		checkValue(t, store, getTestKey(index), "value")
	}
	checkValue(t, store, getTestKey(rowCount), "")
	if statistics := store.GetStatistics(); statistics.EvictionCount == 0 || store.filters[clientFilter].isComplete {
		t.Errorf("statistics are %+v, expected evictions and an incomplete filter", statistics)
	}
	if _, presence := store.GetCached(keyspace.OutcomePrefix + "new"); presence != rowstore.Absent {
		t.Errorf("presence of a new transaction ID is %d, expected Absent without a read", presence)
	}
}

func TestCompactionBoundsReadAmplification(t *testing.T) {
	subject := newDiskSubject(t)
	const checkpointCount = 3 * maxSublevelCount
	for index := range uint64(checkpointCount) {
		putRows(subject.store, 100, fmt.Sprint(index))
		writeCheckpoint(subject, index+1)
	}
	waitUntil(t, "compaction", func() bool { return subject.store.getSublevelCount() < maxCompactionSublevelCount })
	subject.crashStore()
	checkValue(t, subject.store, getTestKey(0), fmt.Sprint(checkpointCount-1))
}

func TestOpenRefusesAnotherIdentity(t *testing.T) {
	config := getTestConfig(createStore(t, 1))
	config.Identity = "test 0.1"
	if _, err := Open(config); !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), `"test 0.0"`) {
		t.Errorf("error is %v, expected ErrIncompatible and the stored identity", err)
	}
}

func TestOpenDoesNotReportIntactFilesAsCorrupt(t *testing.T) {
	t.Run("directory in use", func(t *testing.T) {
		config := Config{Directory: t.TempDir()}
		store := openStore(t, config)
		if _, err := Open(config); err == nil || errors.Is(err, ErrCorrupt) {
			t.Errorf("error is %v, expected one without ErrCorrupt", err)
		}
		requireNoError(t, store.Close())
	})
	t.Run("later table format", func(t *testing.T) {
		fs := createStore(t, 1)
		marker, err := fs.Create("store/tables/marker.format-version.000099.999", vfs.WriteCategoryUnspecified)
		requireNoError(t, errors.Join(err, marker.Close()))
		if _, err := Open(getTestConfig(fs)); !errors.Is(err, ErrIncompatible) || errors.Is(err, ErrCorrupt) {
			t.Errorf("error is %v, expected only ErrIncompatible", err)
		}
	})
}

func TestNoCallWaitsForAStalledDisk(t *testing.T) {
	var stall sync.RWMutex
	store := openStore(t, getTestConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		stall.RLock()
		defer stall.RUnlock()
		return nil
	}))))
	defer func() { requireNoError(t, store.Close()) }()
	putRows(store, 1000, "first")
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 1})
	waitForCheckpoint(t, store)
	source := newFilledStore(modelState{map[string]string{"only": "row"}, rowstore.Checkpoint{Index: 3}})
	aborted, installed := stageStateTransfer(t, source, source.OpenStateTransfer(), store), stageStateTransfer(t, source, source.OpenStateTransfer(), store)
	isInstalled := false
	stall.Lock()
	for _, call := range []struct {
		name string
		run  func()
	}{
		{"OpenStateTransfer", func() { store.OpenStateTransfer().Close() }},
		{"BeginCheckpoint", func() { putRows(store, 1000, "second"); store.BeginCheckpoint(rowstore.Checkpoint{Index: 2}) }},
		{"OpenStateTransfer during a checkpoint", func() { store.OpenStateTransfer().Close() }},
		{"OpenView", func() { store.OpenView().Close() }},
		{"GetStatistics", func() { store.GetStatistics() }},
		{"Abort", aborted.Abort},
		{"BeginInstall", func() { installed.BeginInstall(func() { isInstalled = true }) }},
		{"Poll", store.Poll},
	} {
		resume := time.AfterFunc(5*time.Second, stall.Unlock)
		if call.run(); !resume.Stop() {
			t.Errorf("%s waited for the disk", call.name)
			stall.Lock()
		}
	}
	stall.Unlock()
	waitUntil(t, "the installed state transfer", func() bool { store.Poll(); return isInstalled })
	if actual, expected := computeDigest(t, store, 3), computeDigest(t, source, 3); actual != expected {
		t.Errorf("digest is %+v, expected %+v", actual, expected)
	}
}

// TestCrashAtEveryFileOperation cuts the power before each write of two checkpoints and a state transfer.
func TestCrashAtEveryFileOperation(t *testing.T) {
	fs := vfs.NewCrashableMem()
	type crash struct {
		fs           *vfs.MemFS
		durableIndex uint64
	}
	var (
		mutex        sync.Mutex
		crashes      []crash
		durableIndex atomic.Uint64
	)
	store := openStore(t, getTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crashes = append(crashes, crash{durableIndex: durableIndex.Load(), fs: fs.CrashClone(vfs.CrashCloneCfg{})})
		}
		return nil
	}))))
	expectedDigests := []rowstore.Digest{computeDigest(t, store, 0)}
	for index := uint64(1); index <= 3; index++ {
		if index == 2 {
			source := newFilledStore(modelState{map[string]string{"only": "row"}, rowstore.Checkpoint{Index: index}})
			installStateTransfer(t, store, stageStateTransfer(t, source, source.OpenStateTransfer(), store))
		} else {
			putRows(store, 1000, fmt.Sprint(index))
			store.BeginCheckpoint(rowstore.Checkpoint{Index: index})
			waitForCheckpoint(t, store)
		}
		durableIndex.Store(index)
		expectedDigests = append(expectedDigests, computeDigest(t, store, index))
	}
	requireNoError(t, store.Close())

	for crashIndex, crash := range crashes {
		restarted := openStore(t, getTestConfig(crash.fs))
		index := restarted.GetCheckpoint().Index
		if actual := computeDigest(t, restarted, index); index < crash.durableIndex || actual != expectedDigests[index] {
			t.Errorf("crash %d: digest is %+v, expected %+v and an index of at least %d", crashIndex, actual, expectedDigests[index], crash.durableIndex)
		}
		requireNoError(t, restarted.Close())
	}
}

// fatalRecorder is a Config.OnFatal that keeps the first error.
type fatalRecorder struct{ first atomic.Pointer[error] }

func (r *fatalRecorder) recordError(err error) { r.first.CompareAndSwap(nil, &err) }

func TestFullDiskIsFatalAndKeepsCheckpoint(t *testing.T) {
	fs := createStore(t, 10)
	var recorder fatalRecorder
	config := getTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})))
	config.OnFatal = recorder.recordError
	store := openStore(t, config)
	putRows(store, 10, "later")
	store.BeginCheckpoint(rowstore.Checkpoint{Index: 2})
	waitUntil(t, "the fatal error", func() bool { return recorder.first.Load() != nil })
	store.Poll()
	if err := *recorder.first.Load(); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) || store.GetCheckpoint().Index != 1 {
		t.Errorf("error is %v and checkpoint %+v, expected ENOSPC and index 1", err, store.GetCheckpoint())
	}
	requireNoError(t, store.Close())
	store = openStore(t, getTestConfig(fs))
	checkValue(t, store, getTestKey(0), "value")
	requireNoError(t, store.Close())
}

func TestOpenOnFullDiskReturnsError(t *testing.T) {
	fs := errorfs.Wrap(createStore(t, 10), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	if _, err := Open(getTestConfig(fs)); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrCorrupt) {
		t.Errorf("error is %v, expected only ENOSPC", err)
	}
}

// TestDamageIsNeverAnAbsentRow damages each file in several ways. The store must report corruption,
// or be an intact checkpoint. That may be the empty one, which the replica treats as an old disk.
func TestDamageIsNeverAnAbsentRow(t *testing.T) {
	const rowCount = 3000
	original := createStore(t, rowCount)
	directory := original.PathJoin(getTestConfig(original).Directory, "tables")
	names, err := original.List(directory)
	requireNoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	reportCount := 0
	for _, name := range names {
		for attempt := range 40 {
			fs := original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			damageFile(t, fs, fs.PathJoin(directory, name), attempt, random)
			if err := readAllRows(t, fs, rowCount); errors.Is(err, ErrCorrupt) {
				reportCount++
			} else if err != nil {
				t.Errorf("%s, attempt %d: error is %v, expected ErrCorrupt", name, attempt, err)
			}
		}
	}
	if reportCount == 0 {
		t.Error("no corruption was reported")
	}
}

// damageFile removes the file in attempt 0, truncates it in the next three, and then flips a bit.
func damageFile(t *testing.T, fs vfs.FS, path string, attempt int, random *rand.Rand) {
	file, err := fs.Open(path)
	requireNoError(t, err)
	data, err := io.ReadAll(file)
	requireNoError(t, errors.Join(err, file.Close(), fs.Remove(path)))
	if attempt == 0 || len(data) == 0 {
		return
	}
	if offset := random.IntN(len(data)); attempt < 4 {
		data = data[:offset]
	} else {
		data[offset] ^= 1 << random.IntN(8)
	}
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(data)
	requireNoError(t, errors.Join(err, file.Close()))
}

// readAllRows returns the error of Open or the first fatal error, and fails the test on a wrong row.
func readAllRows(t *testing.T, fs vfs.FS, rowCount int) (err error) {
	var recorder fatalRecorder
	config := getTestConfig(fs)
	config.OnFatal = recorder.recordError
	store, err := Open(config)
	if err != nil {
		return err
	}
	defer func() {
		if cause := recover(); recorder.first.Load() != nil {
			err = *recorder.first.Load()
		} else if cause != nil {
			panic(cause)
		}
		requireNoError(t, store.Close())
	}()
	if store.GetCheckpoint().Index == 0 {
		rowCount = 0
	}
	for index := 0; index < rowCount; index += 50 {
		checkValue(t, store, getTestKey(index), "value")
	}
	var page *rowstore.Page
	store.BeginScan(rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 2*rowCount + 1, ByteLimit: 1 << 30}, func(result rowstore.Page) { page = &result })
	waitUntil(t, "the page or an error", func() bool { store.Poll(); return page != nil || recorder.first.Load() != nil })
	if page == nil {
		return nil
	}
	for index, row := range page.Rows {
		if row.Key != getTestKey(index) || !bytes.Equal(row.Value, []byte("value")) {
			t.Fatalf("row %d is %q=%q", index, row.Key, row.Value)
		}
	}
	scannedCount := len(page.Rows)
	if scannedCount != rowCount {
		t.Fatalf("scanned %d rows, expected %d", scannedCount, rowCount)
	}
	return nil
}

func TestViewIgnoresLaterWritesAndCheckpoints(t *testing.T) {
	const rowCount = 3*runLength + 100
	store := newDiskSubject(t).store
	putRows(store, rowCount, "first")
	view := store.OpenView()
	for index, value := range []string{"other", "", "a longer value"} {
		putRows(store, rowCount, value)
		store.BeginCheckpoint(rowstore.Checkpoint{Index: uint64(index + 1)})
		waitUntil(t, "the checkpoint", func() bool { store.Poll(); return !store.IsCheckpointing() })
	}
	rows := scanRows(t, store, view, "", rowstore.KeyLimit, rowCount)
	if len(rows) != rowCount || slices.ContainsFunc(rows, func(row rowstore.Row) bool { return string(row.Value) != "first" }) {
		t.Errorf("the view has %d rows, expected %d with their first value", len(rows), rowCount)
	}
}
