package logfile

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// logDeletions returns the text of a log without audit files, in which the token "write" deletes prefixes, and then another token "wallets/".
func logDeletions(t *testing.T, prefixes []string) string {
	output, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	requireNoError(t, err)
	defer output.Close()
	log, err := Open(Options{Output: output, IsJSON: true})
	requireNoError(t, err)
	logger := log.GetLogger().With("node", "0.0")
	for _, prefix := range prefixes {
		logger.Info(auditMessage, "token", "write", "action", "delete-prefix "+prefix)
	}
	logger.Info(auditMessage, "token", "on-call", "action", "delete-prefix wallets/")
	log.Flush()
	log.queue.waitForTasks(t.Context())
	text := readText(t, output.Name())
	if !strings.Contains(text, `"token":"on-call","action":"delete-prefix wallets/"`) {
		t.Error("the log lacks the entry of the token on-call")
	}
	return text
}

func formatPrefixes(format string, prefixCount int) (prefixes []string) {
	for index := range prefixCount {
		prefixes = append(prefixes, fmt.Sprintf(format, index))
	}
	return prefixes
}

func TestMergedDeletionsKeepTheirPrefixes(t *testing.T) {
	prefixes := formatPrefixes("rider/%d/", 10*BurstEntryCount)
	text := logDeletions(t, prefixes)
	for _, prefix := range prefixes {
		if !strings.Contains(text, prefix+`"`) {
			t.Fatalf("the log lacks the prefix %s", prefix)
		}
	}
	if lineCount := strings.Count(text, "\n"); lineCount > 2*BurstEntryCount || strings.Count(text, `"node":"0.0"`) != lineCount {
		t.Errorf("the log has %d lines, expected at most %d that all name the node", lineCount, 2*BurstEntryCount)
	}
}

func TestDeletionsOfOneTokenAddBoundedBytes(t *testing.T) {
	const maxLogBytes = 400 << 10
	text := logDeletions(t, formatPrefixes("%01000d", 10_000))
	if len(text) > maxLogBytes || !strings.Contains(text, `"omitted_count":`) || strings.Contains(text, "dropped") {
		t.Errorf("the log has %d bytes and ends with %q, expected at most %d with a count of the omitted prefixes", len(text), text[len(text)-100:], maxLogBytes)
	}
}

func TestRefusedDeletionIsAdmittedOnceItsBytesAreAvailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var summaries deletionSummaries
		defer summaries.writeAllSummaries()
		event := auditEvent{tokenName: "gateway", receipt: &receipt{}}
		for _, event.deletedPrefix = range formatPrefixes("%040d", 10_000) {
			_, _ = summaries.mergeDeletion(event, slog.DiscardHandler) // The next call checks the refusal.
		}
		if _, err := summaries.mergeDeletion(event, slog.DiscardHandler); !errors.Is(err, ErrAuditLogFull) {
			t.Fatalf("the deletion beyond the burst has the error %v, expected %v", err, ErrAuditLogFull)
		}
		time.Sleep(20 * time.Millisecond)
		_, err := summaries.mergeDeletion(event, slog.DiscardHandler)
		requireNoError(t, err)
	})
}
