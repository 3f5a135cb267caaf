package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

const (
	testIdentity     = "node 0.0 of cluster test"
	testSegmentBytes = 8 * blockSize
)

// testingT is the part of testing.T that rapid.T has too.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// testLog is a Log whose syncs can be awaited.
type testLog struct {
	*Log
	t        testingT
	wakeups  chan struct{}
	sequence uint64
}

func tryOpenTestLog(t testingT, config Config) (*testLog, error) {
	log := &testLog{t: t, wakeups: make(chan struct{}, 1)}
	config.Identity, config.Options.SegmentBytes = testIdentity, testSegmentBytes
	config.Wake = func() {
		select {
		case log.wakeups <- struct{}{}:
		default:
		}
	}
	var err error
	log.Log, err = Open(config)
	return log, err
}

func openTestLog(t testingT, config Config) *testLog {
	t.Helper()
	log, err := tryOpenTestLog(t, config)
	if err != nil {
		t.Fatalf("open: %v", err)
	}
	return log
}

func (l *testLog) startSync() {
	l.sequence++
	l.Sync(l.sequence)
	l.Submit()
}

func (l *testLog) waitForSync() {
	l.t.Helper()
	for {
		sequence, err := l.Poll()
		if err != nil {
			l.t.Fatalf("poll: %v", err)
		}
		if sequence == l.sequence {
			break
		}
		l.Submit()
		select {
		case <-l.wakeups:
		case <-time.After(time.Minute):
			l.t.Fatalf("sync %d did not complete", l.sequence)
		}
	}
	// Waiting for the spare segment makes the layout of the files deterministic.
	if l.segments.isTaskRunning && l.segments.unpermittedCount == 0 {
		l.segments.waitForTask()
	}
}

func (l *testLog) syncAndWait() {
	l.t.Helper()
	l.startSync()
	l.waitForSync()
}

func (l *testLog) requireClose() {
	l.t.Helper()
	if err := l.Close(); err != nil {
		l.t.Fatalf("close: %v", err)
	}
}

// logContent is the model of a log.
type logContent struct {
	entries []logEntry
	state   string
}

func (c logContent) isEqual(other logContent) bool {
	return c.state == other.state && slices.EqualFunc(c.entries, other.entries, func(a, b logEntry) bool {
		return a.index == b.index && a.term == b.term && bytes.Equal(a.data, b.data)
	})
}

// isSuffixOf reports whether c is other without some of the entries below checkpointIndex.
func (c logContent) isSuffixOf(other logContent, checkpointIndex uint64) bool {
	for len(other.entries) > len(c.entries) && other.entries[0].index < checkpointIndex {
		other.entries = other.entries[1:]
	}
	return c.isEqual(other)
}

func (c logContent) clone() logContent { return logContent{slices.Clone(c.entries), c.state} }

func (l *testLog) readContent() logContent {
	l.t.Helper()
	content := logContent{state: string(l.GetState())}
	first, end := l.GetIndexRange()
	for index := first; index < end; index++ {
		data, err := l.ReadData(index)
		term, dataSize := l.DescribeEntry(index)
		if err != nil || dataSize != len(data) {
			l.t.Fatalf("read entry %d: %d bytes, expected %d: %v", index, len(data), dataSize, err)
		}
		content.entries = append(content.entries, logEntry{index, term, data})
	}
	return content
}

// crashModel applies random operations to a log and to its model.
type crashModel struct {
	fs  *vfs.MemFS
	log *testLog
	// current is the expected content. After a crash the log has one of durable.
	current logContent
	durable []logContent
	term    uint64
}

func (m *crashModel) appendEntry(t *rapid.T) {
	index := rapid.Uint64Range(1, 50).Draw(t, "first index")
	if count := len(m.current.entries); count > 0 {
		keptCount := count - rapid.SampledFrom([]int{0, 0, 0, 1, count}).Draw(t, "replaced count")
		index, m.current.entries = m.current.entries[0].index+uint64(keptCount), m.current.entries[:keptCount]
	}
	m.term++
	size := rapid.SampledFrom([]int{0, 100, blockSize, 3 * blockSize, 2 * testSegmentBytes}).Draw(t, "size")
	entry := logEntry{index, m.term, bytes.Repeat([]byte{byte(m.term)}, size)}
	m.current.entries = append(m.current.entries, entry)
	m.log.Append(entry.index, entry.term, entry.data)
}

func (m *crashModel) truncateEntries(t *rapid.T) {
	if len(m.current.entries) == 0 {
		t.Skip("the log is empty")
	}
	count := rapid.IntRange(1, len(m.current.entries)).Draw(t, "truncated count")
	m.log.Truncate(m.current.entries[count-1].index)
	m.current.entries = m.current.entries[count:]
}

func (m *crashModel) startSync(*rapid.T) {
	m.log.startSync()
	m.durable = append(m.durable, m.current.clone())
}

func (m *crashModel) completeSync(t *rapid.T) {
	m.startSync(t)
	m.log.waitForSync()
	m.durable = m.durable[len(m.durable)-1:]
}

func (m *crashModel) crashAndReopen(t *rapid.T) {
	percent := rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "surviving percent of unsynced data")
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(m.term, 0))})
	m.log.requireClose()
	checkpointIndex := rapid.SampledFrom([]uint64{0, 0, 20, 40, 100}).Draw(t, "checkpoint index")
	m.log = openTestLog(t, Config{FS: m.fs, Directory: "/log", CheckpointIndex: checkpointIndex, CheckpointTerm: m.term})
	m.current = m.log.readContent()
	m.durable = slices.DeleteFunc(m.durable, func(durable logContent) bool { return !m.current.isSuffixOf(durable, checkpointIndex) })
	if len(m.durable) == 0 {
		t.Fatalf("the %d recovered entries match no permitted state", len(m.current.entries))
	}
}

func TestLogMatchesModelAcrossCrashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &crashModel{fs: vfs.NewCrashableMem(), durable: []logContent{{}}}
		m.log = openTestLog(t, Config{FS: m.fs, Directory: "/log"})
		defer func() { m.log.requireClose() }()
		t.Repeat(map[string]func(*rapid.T){
			"append": m.appendEntry, "append again": m.appendEntry, "truncate": m.truncateEntries,
			"start sync": m.startSync, "complete sync": m.completeSync, "crash": m.crashAndReopen,
			"reset": func(*rapid.T) { m.log.Reset(); m.current.entries = nil },
			"save state": func(t *rapid.T) {
				m.current.state = rapid.StringN(0, 50, 200).Draw(t, "state")
				m.log.SaveState([]byte(m.current.state))
			},
			"": func(t *rapid.T) {
				if !m.log.readContent().isEqual(m.current) {
					t.Fatalf("the log differs from its model of %d entries", len(m.current.entries))
				}
			},
		})
	})
}

// writeFrames writes one frame of one block for each index in [first, end).
func writeFrames(log *testLog, first, end uint64) {
	log.t.Helper()
	for index := first; index < end; index++ {
		log.Append(index, 1, bytes.Repeat([]byte{byte(index)}, blockSize/2))
		log.syncAndWait()
	}
}

func TestOldSegmentsAreRemovedInsteadOfRecycled(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	log := openTestLog(t, config)
	writeFrames(log, 1, 41)
	log.requireClose()
	config.Options.MaxSegmentAge = time.Nanosecond
	log = openTestLog(t, config)
	oldPaths, _ := filepath.Glob(filepath.Join(config.Directory, "*.log"))
	exists := func(path string) bool { _, err := os.Stat(path); return err == nil }
	for index, deadline := uint64(41), time.Now().Add(time.Minute); slices.ContainsFunc(oldPaths, exists); index++ {
		if time.Now().After(deadline) {
			t.Fatalf("one of %q remains after %d frames", oldPaths, index)
		}
		writeFrames(log, index, index+1)
		log.Truncate(index - 1)
	}
	log.syncAndWait()
	expected := log.readContent()
	log.requireClose()
	log = openTestLog(t, config)
	defer log.requireClose()
	if actual := log.readContent(); len(oldPaths) < 2 || !actual.isEqual(expected) {
		t.Errorf("recovered %d entries after removing %d segments, expected %d after at least 2", len(actual.entries), len(oldPaths), len(expected.entries))
	}
}

func TestTruncatedSegmentsAreRecycled(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	log := openTestLog(t, config)
	for round := range uint64(20) {
		writeFrames(log, 1+10*round, 11+10*round)
		log.Truncate(10 * round)
	}
	statistics, expected := log.GetStatistics(), log.readContent()
	if statistics.DiskBytes > 5*testSegmentBytes || statistics.ExtendingSyncs > 1 {
		t.Errorf("statistics %+v, expected at most %d bytes on disk and 1 extending sync", statistics, 5*testSegmentBytes)
	}
	log.requireClose()
	log = openTestLog(t, config)
	defer log.requireClose()
	if actual := log.readContent(); !actual.isEqual(expected) {
		t.Errorf("recovered %d entries, expected %d", len(actual.entries), len(expected.entries))
	}
}

func flipBit(t *testing.T, path string, offset int64) {
	data, err := os.ReadFile(path)
	if err == nil {
		data[offset] ^= 1
		err = os.WriteFile(path, data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (l *testLog) locateFrame(number uint64) (path string, offset int64) {
	owner := l.segments.findSegment(number)
	return owner.path, owner.getFrameOffset(number)
}

func TestDamageIsCorruptionExceptInLastFrame(t *testing.T) {
	const frameCount = 12
	config := Config{Directory: t.TempDir()}
	log := openTestLog(t, config)
	writeFrames(log, 1, frameCount+1)
	log.requireClose()
	for number := uint64(1); number <= frameCount; number++ {
		path, frameOffset := log.locateFrame(number)
		for _, offset := range []int64{0, 8, 16, frameHeaderSize + 100} {
			flipBit(t, path, frameOffset+offset)
			damaged, err := tryOpenTestLog(t, config)
			if isCorrupt := errors.Is(err, ErrCorrupt); isCorrupt != (number < frameCount) {
				t.Fatalf("frame %d of %d, offset %d: error %v", number, frameCount, offset, err)
			}
			if err == nil {
				if count := len(damaged.readContent().entries); count != frameCount-1 {
					t.Errorf("offset %d: %d entries, expected %d", offset, count, frameCount-1)
				}
				damaged.requireClose()
			}
			flipBit(t, path, frameOffset+offset)
		}
	}
}

func TestMissingOrDamagedFilesAreCorruption(t *testing.T) {
	damages := map[string]func(log *testLog, headerPath string) error{
		"missing header": func(_ *testLog, headerPath string) error { return os.Remove(headerPath) },
		"short header":   func(_ *testLog, headerPath string) error { return os.Truncate(headerPath, 20) },
		"missing segment": func(log *testLog, _ string) error {
			path, _ := log.locateFrame(1)
			return os.Remove(path)
		},
	}
	for name, damage := range damages {
		config := Config{Directory: t.TempDir()}
		log := openTestLog(t, config)
		writeFrames(log, 1, 10)
		log.requireClose()
		if err := damage(log, filepath.Join(config.Directory, headerFileName)); err != nil {
			t.Fatal(err)
		}
		if _, err := tryOpenTestLog(t, config); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error %v, expected %v", name, err, ErrCorrupt)
		}
	}
}

func TestReadDetectsDamageAfterOpen(t *testing.T) {
	log := openTestLog(t, Config{Directory: t.TempDir()})
	defer log.requireClose()
	writeFrames(log, 1, 4)
	path, offset := log.locateFrame(2)
	flipBit(t, path, offset+frameHeaderSize+100)
	if _, err := log.ReadData(2); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error %v, expected %v", err, ErrCorrupt)
	}
}

func TestOnlyInitializeMarksLogInitialized(t *testing.T) {
	initialized, created := filepath.Join(t.TempDir(), "log"), t.TempDir()
	if err := Initialize(initialized, testIdentity); err != nil {
		t.Fatal(err)
	}
	if err := Initialize(initialized, testIdentity); !errors.Is(err, os.ErrExist) {
		t.Errorf("second Initialize: error %v, expected %v", err, os.ErrExist)
	}
	for _, directory := range []string{initialized, created, initialized, created} {
		log := openTestLog(t, Config{Directory: directory})
		if log.IsInitialized() != (directory == initialized) {
			t.Errorf("%s: IsInitialized is %v", directory, log.IsInitialized())
		}
		log.requireClose()
	}
}

func TestOtherIdentityIsRefusedByName(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "log")
	if err := Initialize(directory, "node 7.1 of cluster other"); err != nil {
		t.Fatal(err)
	}
	_, err := tryOpenTestLog(t, Config{Directory: directory})
	if !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), "node 7.1 of cluster other") {
		t.Errorf("error %v, expected %v with the owner's name", err, ErrIncompatible)
	}
}

func TestCopyOfASegmentIsRefusedByName(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	log := openTestLog(t, config)
	writeFrames(log, 1, 3)
	path, _ := log.locateFrame(1)
	log.requireClose()
	if err := os.Link(path, path+".bak"); err != nil {
		t.Fatal(err)
	}
	if _, err := tryOpenTestLog(t, config); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), path+".bak") {
		t.Errorf("error %v, expected a refusal that names the copy and is not %v", err, ErrCorrupt)
	}
}

// FuzzRecovery opens a log with one frame that has valid checksums and arbitrary content.
func FuzzRecovery(f *testing.F) {
	f.Add(appendEntry(appendEntry(nil, logEntry{1, 1, []byte("a")}), logEntry{2, 1, nil}), uint64(0), uint64(1))
	f.Add(appendEntry(appendEntry(nil, logEntry{5, 1, nil}), logEntry{9, 1, nil}), uint64(4), uint64(7))
	f.Fuzz(func(t *testing.T, entries []byte, baseIndex, number uint64) {
		config := Config{FS: vfs.NewMem(), Directory: "/log"}
		log := openTestLog(t, config)
		log.index.baseIndex, log.pending.number = baseIndex, max(number%(1<<62), 1)
		log.pending.data = append(growAligned(log.pending.data, len(entries)), entries...)
		log.syncAndWait()
		log.requireClose()
		log, err := tryOpenTestLog(t, config)
		if err == nil {
			log.readContent()
			log.requireClose()
		} else if !errors.Is(err, ErrCorrupt) {
			t.Errorf("error %v, expected none or %v", err, ErrCorrupt)
		}
	})
}

func TestStoredFormatVersion1IsReadable(t *testing.T) {
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("testdata/format-1")); err != nil {
		t.Fatal(err)
	}
	log := openTestLog(t, Config{Directory: directory})
	defer log.requireClose()
	expected := logContent{entries: []logEntry{{2, 1, []byte("kept")}, {3, 2, []byte("replacement")}}, state: "state"}
	if actual := log.readContent(); !actual.isEqual(expected) || !log.IsInitialized() {
		t.Errorf("content %+v (initialized: %v), expected %+v", actual, log.IsInitialized(), expected)
	}
}
