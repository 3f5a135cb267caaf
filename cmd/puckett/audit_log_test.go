package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
