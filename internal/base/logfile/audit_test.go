package logfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

const auditMessage = "administrative request"

func TestDeletionsDoNotFillTheAuditFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log := openTestLog(t, path)
	logger := log.GetLogger().With("node", "0.0")
	logger.Info(auditMessage, "token", "on-call", "action", "backup")
	logger.Info(auditMessage, "token", "write", "action", "delete-prefix w/")
	logger.Info("token revoked", "token", "write")
	logger.Info("node stopped")
	flushWithoutTimeout(t, log)
	if text := readText(t, path+auditSuffix); strings.Count(text, "node=0.0") != 2 || !strings.Contains(text, "backup") || !strings.Contains(text, "revoked") {
		t.Errorf("the audit file has %q, expected only the backup and the revocation", text)
	}
	if lineCount := strings.Count(readText(t, path), "\n"); lineCount != 4 {
		t.Errorf("the main log has %d lines, expected 4", lineCount)
	}
}

func TestLogContinuesWithoutTheAuditFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	requireNoError(t, os.Mkdir(path+auditSuffix, 0o700))
	log := openTestLog(t, path)
	log.GetLogger().Info(auditMessage, "token", "on-call", "action", "backup")
	flushWithoutTimeout(t, log)
	if text := readText(t, path); !strings.Contains(text, "cannot open the audit file") || !strings.Contains(text, "action=backup") {
		t.Errorf("the main log has %q, expected a warning and the entry", text)
	}
}

func TestLogContinuesBesideStalledAuditFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	for _, suffix := range []string{"", ".write.deletions"} {
		requireNoError(t, unix.Mkfifo(path+auditSuffix+suffix, 0o600))
	}
	log := openTestLog(t, path)
	log.GetLogger().Info(auditMessage, "token", "on-call", "action", "backup")
	log.GetLogger().Info(auditMessage, "token", "write", "action", "delete-prefix w/")
	log.queue.waitForTasks(t.Context())
	if text := readText(t, path); strings.Count(text, auditMessage) != 2 {
		t.Errorf("the main log has %q, expected both entries", text)
	}
}

func TestDeletionsDoNotDisplaceTheAuditEntryOfAnotherToken(t *testing.T) {
	const prefixBytes = 1 << 10
	const deletionCount = 4 * MaxBytes / prefixBytes
	path := filepath.Join(t.TempDir(), "log")
	log := openTestLog(t, path)
	log.GetLogger().Info(auditMessage, "token", "on-call", "action", "delete-prefix wallets/")
	for index := range deletionCount {
		log.GetLogger().Info(auditMessage, "token", "write", "action", "delete-prefix "+strings.Repeat("x", prefixBytes))
		if (index+1)%(maxQueuedBytes/prefixBytes/2) == 0 {
			flushWithoutTimeout(t, log)
		}
	}
	for _, logPath := range []string{path, path + ".audit.on-call.deletions"} {
		if !strings.Contains(readText(t, logPath), "delete-prefix wallets/") {
			t.Errorf("after %d further deletions, %s lacks the entry of the first", deletionCount, logPath)
		}
	}
}

func TestEveryDeletionIsInTheFileOfItsTokenOrInTheMainLog(t *testing.T) {
	const deletionCount = 10 * BurstEntryCount
	path := filepath.Join(t.TempDir(), "log")
	requireNoError(t, os.Mkdir(path+".audit.unwritable.deletions", 0o700))
	log := openTestLog(t, path)
	logger := log.GetLogger().With("node", "0.0")
	for range deletionCount {
		logger.Info(auditMessage, "token", "write", "action", "delete-prefix w/")
		logger.Info(auditMessage, "token", "unwritable", "action", "delete-prefix w/")
	}
	flushWithoutTimeout(t, log)
	fileCount, mainLogCount := strings.Count(readText(t, path+".audit.write.deletions"), "node=0.0 token=write"), strings.Count(readText(t, path), "token=unwritable")
	if fileCount != deletionCount || mainLogCount != deletionCount {
		t.Errorf("the token's file has %d entries and the main log %d, expected %d each", fileCount, mainLogCount, deletionCount)
	}
}

func TestAuditEntriesOutlastAStalledLog(t *testing.T) {
	const entryCount = 2 * maxQueuedTaskCount
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	log, err := Open(Options{Output: writer})
	requireNoError(t, err)
	for range entryCount {
		log.GetLogger().Info("entry")
		log.GetLogger().Info(auditMessage, "token", "on-call", "action", "backup")
	}
	go func() {
		log.queue.waitForTasks(t.Context())
		_ = writer.Close() // The reader would otherwise report no end.
	}()
	content, err := io.ReadAll(reader)
	if writtenCount := strings.Count(string(content), auditMessage); err != nil || writtenCount != entryCount {
		t.Errorf("the log has %d audit entries with the error %v, expected %d", writtenCount, err, entryCount)
	}
}

// failingOutput is a destination that takes half of each write while isFull is set.
type failingOutput struct {
	isFull atomic.Bool
	text   strings.Builder
}

func (f *failingOutput) Write(content []byte) (int, error) {
	if f.isFull.Load() {
		f.text.Write(content[:len(content)/2])
		return len(content) / 2, unix.ENOSPC
	}
	return f.text.Write(content)
}

func TestFailingLogRetainsEachAuditEntryOrRefusesItsAction(t *testing.T) {
	log, err := Open(Options{})
	requireNoError(t, err)
	output := &failingOutput{}
	output.isFull.Store(true)
	log.output = output
	action, acceptedCount := strings.Repeat("x", 1<<10), 0
	for ; err == nil && acceptedCount <= maxBacklogBytes>>10; acceptedCount++ {
		err = WriteAuditEntry(log.GetLogger(), auditMessage, "token", "script", "action", action)
	}
	if acceptedCount--; !errors.Is(err, ErrAuditLogFull) {
		t.Fatalf("after %d entries the error is %v, expected %v", acceptedCount, err, ErrAuditLogFull)
	}
	requireNoError(t, QueueAuditEntry(log.GetLogger(), auditMessage, "token", "on-call", "action", "backup"))
	log.queue.waitForTasks(t.Context())
	output.isFull.Store(false)
	log.queue.waitForTasks(t.Context())
	text := output.text.String()
	if writtenCount := strings.Count(text, "action="+action+"\n"); writtenCount != acceptedCount || !strings.Contains(text, "token=on-call action=backup\n") {
		t.Errorf("the log has %d whole entries of the first token, expected %d and the entry of the second", writtenCount, acceptedCount)
	}
	requireNoError(t, WriteAuditEntry(log.GetLogger(), auditMessage, "token", "script", "action", action))
}

func TestKnownIssueDeletionsOfATokenDisplaceItsEarlierEntry(t *testing.T) {
	const prefixBytes = 1 << 10
	const deletionCount = 5 * MaxBytes / prefixBytes
	directory := t.TempDir()
	log := openTestLog(t, filepath.Join(directory, "log"))
	for index := range deletionCount {
		prefix := strings.Repeat("x", prefixBytes)
		// The main log has the first BurstEntryCount entries of a token.
		if index == 2*BurstEntryCount {
			prefix = "wallets/"
		}
		log.GetLogger().Info(auditMessage, "token", "write", "action", "delete-prefix "+prefix)
		if (index+1)%(maxQueuedBytes/prefixBytes/2) == 0 {
			flushWithoutTimeout(t, log)
		}
	}
	flushWithoutTimeout(t, log)
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	requireNoError(t, err)
	var violation error
	if !slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(readText(t, path), "wallets/") }) {
		violation = fmt.Errorf("after %d deletions none of %d files has the entry of wallets/", deletionCount, len(paths))
	}
	knownbug.ExpectFailure(t, "Audit entries can be lost", violation)
}
