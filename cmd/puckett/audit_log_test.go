package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

func TestDeletionsDoNotFillTheAuditFile(t *testing.T) {
	var mainLog strings.Builder
	path := filepath.Join(t.TempDir(), "audit")
	logger := addAuditFile(slog.New(newLogHandler(&mainLog, false)), path, false).With("node", "0.0")
	logger.Info(admin.AuditMessage, "token", "on-call", "action", "backup")
	logger.Info(admin.AuditMessage, "token", "write", "action", "delete-prefix w/")
	logger.Info("token revoked", "token", "write")
	logger.Info("node stopped")
	content, err := os.ReadFile(path)
	if text := string(content); err != nil || strings.Count(text, "node=0.0") != 2 || !strings.Contains(text, "backup") || !strings.Contains(text, "revoked") {
		t.Errorf("the audit file has %q and the error %v, expected only the backup and the revocation", text, err)
	}
	if lineCount := strings.Count(mainLog.String(), "\n"); lineCount != 4 {
		t.Errorf("the main log has %d lines, expected 4", lineCount)
	}
}

func TestLogContinuesWithoutTheAuditFile(t *testing.T) {
	var mainLog strings.Builder
	logger := addAuditFile(slog.New(newLogHandler(&mainLog, false)), filepath.Join(t.TempDir(), "absent", "audit"), false)
	logger.Info(admin.AuditMessage, "token", "on-call", "action", "backup")
	if text := mainLog.String(); !strings.Contains(text, "cannot open the audit file") || !strings.Contains(text, "action=backup") {
		t.Errorf("the main log has %q, expected a warning and the entry", text)
	}
}

func TestDeletionsDoNotDisplaceTheAuditEntryOfAnotherToken(t *testing.T) {
	const prefixBytes = 1 << 10
	const deletionCount = 4 * logfile.MaxBytes / prefixBytes
	path := filepath.Join(t.TempDir(), "log")
	mainLog, err := openRotatedFile(path)
	if err != nil {
		t.Fatal(err)
	}
	logger := addAuditFile(slog.New(newLogHandler(mainLog, false)), path+auditLogSuffix, false)
	logger.Info(admin.AuditMessage, "token", "on-call", "action", "delete-prefix wallets/")
	for range deletionCount {
		logger.Info(admin.AuditMessage, "token", "write", "action", "delete-prefix "+strings.Repeat("x", prefixBytes))
	}
	for _, logPath := range []string{path, path + ".audit.on-call.deletions"} {
		if content, err := os.ReadFile(logPath); !strings.Contains(string(content), "delete-prefix wallets/") {
			t.Errorf("after %d further deletions, %s lacks the entry of the first; error %v", deletionCount, logPath, err)
		}
	}
}

func TestEveryDeletionIsInTheFileOfItsTokenOrInTheMainLog(t *testing.T) {
	const deletionCount = 10 * logfile.BurstEntryCount
	var mainLog strings.Builder
	path := filepath.Join(t.TempDir(), "audit")
	if err := os.Mkdir(path+".unwritable.deletions", 0o700); err != nil {
		t.Fatal(err)
	}
	logger := addAuditFile(slog.New(newLogHandler(&mainLog, false)), path, false).With("node", "0.0")
	for range deletionCount {
		logger.Info(admin.AuditMessage, "token", "write", "action", "delete-prefix w/")
		logger.Info(admin.AuditMessage, "token", "unwritable", "action", "delete-prefix w/")
	}
	content, err := os.ReadFile(path + ".write.deletions")
	fileCount, mainLogCount := strings.Count(string(content), "node=0.0 token=write"), strings.Count(mainLog.String(), "token=unwritable")
	if fileCount != deletionCount || mainLogCount != deletionCount {
		t.Errorf("the token's file has %d entries and the main log %d, expected %d each; error %v", fileCount, mainLogCount, deletionCount, err)
	}
}
