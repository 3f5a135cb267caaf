package logfile

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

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

func TestPanicEndsAProcessWhoseStandardErrorIsFull(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can reopen a pipe")
	}
	const childVariable, pathVariable = "PUCKETT_TEST_PANICS", "PUCKETT_TEST_LOG_PATH"
	if os.Getenv(childVariable) != "" {
		log, err := Open(Options{Output: os.Stderr, Path: os.Getenv(pathVariable)})
		requireNoError(t, err)
		log.GetLogger().Info("entry")
		log.queue.waitForTasks(t.Context())
		// The report exceeds the buffer of a pipe or a socket.
		go panic(strings.Repeat("x", 16<<20))
		select {}
	}
	for name, openPair := range map[string]func() (reader, writer *os.File, _ error){
		"pipe":        os.Pipe,
		"/dev/stderr": os.Pipe,
		"socket": func() (reader, writer *os.File, _ error) {
			descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
			return os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer"), err
		},
	} {
		reader, writer, err := openPair()
		requireNoError(t, err)
		defer reader.Close()
		defer writer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.Stderr = append(os.Environ(), childVariable+"=true"), writer
		if filepath.IsAbs(name) {
			child.Env = append(child.Env, pathVariable+"="+name)
		}
		if err := child.Run(); child.ProcessState.ExitCode() != 2 {
			t.Errorf("%s: the process has ended with %v, expected status 2", name, err)
		}
	}
}
