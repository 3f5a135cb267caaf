package logfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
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
