package logfile

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestLog(t *testing.T, path string) *Log {
	descriptor, err := os.Open(os.DevNull)
	requireNoError(t, err)
	log, err := Open(Options{Output: descriptor, Path: path})
	requireNoError(t, err)
	return log
}

// flushWithoutTimeout is Flush for a busy machine.
func flushWithoutTimeout(t *testing.T, log *Log) {
	for _, queue := range []*taskQueue{log.audit.Load().eventQueue, log.audit.Load().deletionQueue, log.queue} {
		queue.waitForTasks(t.Context())
	}
}

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}

// A named pipe without a reader blocks its open, as a stalled file system does.
func TestEveryEntryOfAStalledLogIsWrittenOrCounted(t *testing.T) {
	t.Parallel()
	for name, valueBytes := range map[string]int{"many entries": 1, "large entries": 2 * maxQueuedBytes / maxQueuedTaskCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const entryCount = 2 * maxQueuedTaskCount
			path := filepath.Join(t.TempDir(), "log")
			requireNoError(t, unix.Mkfifo(path, 0o600))
			log := openTestLog(t, path)
			for range entryCount {
				log.GetLogger().Info("entry", "value", strings.Repeat("x", valueBytes))
			}
			log.Flush()
			reader, err := os.Open(path)
			requireNoError(t, err)
			defer reader.Close()
			lines, writtenCount, writtenBytes := bufio.NewScanner(reader), 0, 0
			for lines.Scan() && strings.Contains(lines.Text(), "msg=entry") {
				writtenCount, writtenBytes = writtenCount+1, writtenBytes+len(lines.Bytes())
			}
			if expected := fmt.Sprint(" count=", entryCount-writtenCount); !strings.HasSuffix(lines.Text(), expected) || writtenBytes > maxQueuedBytes {
				t.Errorf("%d bytes precede the line %q, expected at most %d and %q", writtenBytes, lines.Text(), maxQueuedBytes, expected)
			}
		})
	}
}

func TestOpenReportsABadPath(t *testing.T) {
	if _, err := Open(Options{Output: os.Stderr, Path: t.TempDir()}); err == nil {
		t.Error("a directory was opened as a log, expected an error")
	}
}
