package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/disk/diskfault"
)

// aioTestLog is a testLog that uses AIO wherever the log of a node does.
type aioTestLog struct {
	*testLog
	eventFD int
	onReady func()
}

func openAIOTestLog(tb testing.TB, config Config) *aioTestLog {
	log := &aioTestLog{}
	config.WatchDescriptor = func(descriptor int, onReady func()) error {
		log.eventFD, log.onReady = descriptor, onReady
		return nil
	}
	log.testLog = openTestLog(tb, config)
	if log.writer.aio == nil || log.segments.live[0].aioFile == nil {
		log.requireClose()
		tb.Skip("this system has no AIO or no O_DIRECT")
	}
	return log
}

// submitFrame starts to write entry index with dataSize bytes, and reports whether AIO may perform the write.
func (l *aioTestLog) submitFrame(index uint64, dataSize int) (isAIO bool) {
	l.Append(index, 1, bytes.Repeat([]byte{byte(index) | 1}, dataSize))
	l.startSync()
	return !l.writer.current.isExtending
}

func (l *aioTestLog) writeFrame(index uint64, dataSize int) {
	if l.submitFrame(index, dataSize) {
		l.waitForAIO()
	}
	l.waitForSync()
}

// waitForAIO passes the completion of an AIO write to the log, as the poller of a node does.
func (l *aioTestLog) waitForAIO() {
	const timeoutMillis = 60_000
	for {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(l.eventFD), Events: unix.POLLIN}}, timeoutMillis)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if _, err := unix.Read(l.eventFD, make([]byte, 8)); count != 1 || err != nil {
			l.t.Fatalf("no AIO completion within %d ms: %v", timeoutMillis, err)
		}
		l.onReady()
		return
	}
}

// newInjectedConfig returns the configuration of a log whose writes a new injector observes, as in a node.
func newInjectedConfig(tb testing.TB) (Config, *diskfault.Injector) {
	injector := diskfault.NewInjector(vfs.Default)
	return Config{
		FS: injector, Directory: filepath.Join(tb.TempDir(), "log"),
		ObserveAIO: func(path string, descriptor uintptr) (AIOObserver, error) {
			return injector.ObserveAIO(path, descriptor)
		},
	}, injector
}

func expectRecovery(t *testing.T, directory string, expected logContent) {
	t.Helper()
	log := openTestLog(t, Config{Directory: directory})
	defer log.requireClose()
	if actual := log.readContent(); !actual.isEqual(expected) {
		t.Errorf("recovered %d entries, expected the %d that were synced", len(actual.entries), len(expected.entries))
	}
}

// gVisor's io_submit ignores the flags of a control block, and applies those of the descriptor.
func TestAIOWriteUsesSynchronousDescriptor(t *testing.T) {
	log := openAIOTestLog(t, Config{Directory: t.TempDir()})
	defer log.requireClose()
	log.writeFrame(1, 1) // The first write extends the file, so the goroutine performs it.
	log.writeFrame(2, 1)
	flags, err := unix.FcntlInt(uintptr(log.writer.aio.block.descriptor), unix.F_GETFL, 0)
	if err != nil || flags&unix.O_DSYNC == 0 {
		t.Errorf("descriptor flags %#o and error %v, expected O_DSYNC", flags, err)
	}
}

// The log cannot be closed after CutPower, which blocks every later change.
func TestPowerLossKeepsSyncedWrites(t *testing.T) {
	for name, frameCount := range map[string]uint64{"extending write": 1, "AIO writes": 40} {
		t.Run(name, func(t *testing.T) {
			config, injector := newInjectedConfig(t)
			log := openAIOTestLog(t, config)
			for index := range frameCount {
				log.writeFrame(index+1, blockSize/2)
			}
			expected := log.readContent()
			if loss, err := injector.CutPower(); err != nil || loss.IsLogTorn {
				t.Errorf("power loss %+v and error %v, expected no torn write", loss, err)
			}
			expectRecovery(t, config.Directory, expected)
		})
	}
}

func TestPowerLossTearsUnreportedAIOWrite(t *testing.T) {
	config, injector := newInjectedConfig(t)
	log := openAIOTestLog(t, config)
	log.writeFrame(1, blockSize/2)
	log.writeFrame(2, blockSize/2)
	expected, reportCompletion := log.readContent(), log.onReady
	// The power fails after the kernel has completed the write, and before the log reads the completion.
	log.onReady = func() {
		if loss, err := injector.CutPower(); err != nil || !loss.IsLogTorn {
			t.Errorf("power loss %+v and error %v, expected a torn write", loss, err)
		}
		reportCompletion()
	}
	log.submitFrame(3, blockSize/2)
	log.waitForAIO()
	if sequence, err := log.Poll(); sequence != 0 || err != nil {
		t.Errorf("Poll returned sequence %d and error %v for a torn write, expected neither", sequence, err)
	}
	expectRecovery(t, config.Directory, expected)
}

func TestDescriptorCountDoesNotGrowWithTheLog(t *testing.T) {
	const segmentCount, maxDescriptorCount = 20, 6
	config := Config{Directory: t.TempDir()}
	expectFewDescriptors := func() {
		t.Helper()
		links, err := filepath.Glob("/proc/self/fd/*")
		links = slices.DeleteFunc(links, func(link string) bool {
			target, _ := os.Readlink(link) // The descriptor of the listing is already closed.
			return filepath.Dir(target) != config.Directory
		})
		if err != nil || len(links) == 0 || len(links) > maxDescriptorCount {
			t.Errorf("%d open descriptors and error %v, expected 1 to %d", len(links), err, maxDescriptorCount)
		}
	}
	log := openAIOTestLog(t, config)
	for index := uint64(1); log.GetStatistics().SegmentCount < segmentCount; index++ {
		log.writeFrame(index, blockSize)
	}
	expectFewDescriptors()
	log.requireClose()
	log = openAIOTestLog(t, config)
	defer log.requireClose()
	expectFewDescriptors()
}

// BenchmarkSync measures the time from Append until Poll reports the sync, for frames of 12 KiB in
// recycled segments.
func BenchmarkSync(b *testing.B) {
	const dataSize = 2*blockSize + blockSize/2
	b.Run("aio", func(b *testing.B) {
		log := openAIOTestLog(b, Config{Directory: b.TempDir()})
		measureSyncs(b, log.testLog, func(index uint64) { log.writeFrame(index, dataSize) })
	})
	b.Run("aio_with_injector", func(b *testing.B) {
		config, _ := newInjectedConfig(b)
		log := openAIOTestLog(b, config)
		measureSyncs(b, log.testLog, func(index uint64) { log.writeFrame(index, dataSize) })
	})
	b.Run("goroutine", func(b *testing.B) {
		log := &aioTestLog{testLog: openTestLog(b, Config{Directory: b.TempDir()})}
		measureSyncs(b, log.testLog, func(index uint64) {
			log.submitFrame(index, dataSize)
			log.waitForSync()
		})
	})
}

func measureSyncs(b *testing.B, log *testLog, writeFrame func(index uint64)) {
	defer log.requireClose()
	const warmupCount = 100
	var latencies []time.Duration
	for index := uint64(1); index <= warmupCount || b.Loop(); index++ {
		log.Truncate(max(index, 2) - 2)
		startTime := time.Now()
		writeFrame(index)
		latencies = append(latencies, time.Since(startTime))
	}
	latencies = slices.Sorted(slices.Values(latencies[warmupCount:]))
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
}
