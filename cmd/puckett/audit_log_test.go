package main

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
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
	logPaths, err := filepath.Glob(path + "*")
	if err != nil || len(logPaths) == 0 {
		t.Fatalf("the log files are %q with the error %v, expected at least one", logPaths, err)
	}
	violation := fmt.Errorf("after %d further deletions, no log file has the entry of the first", deletionCount)
	for _, logPath := range logPaths {
		content, err := os.ReadFile(logPath)
		if err != nil {
			t.Fatal(err)
		}
		if strings.Contains(string(content), "delete-prefix wallets/") {
			violation = nil
		}
	}
	knownbug.ExpectFailure(t, "A write token can flood a log", violation)
}
