package client

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

type lineChannel chan string

func (c lineChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

func TestSlowCommitLogIsLimitedAndCountsWhatItOmits(t *testing.T) {
	lines := make(lineChannel)
	log, allowedCount := newSlowCommitLog(&Config{Logger: slog.New(slog.NewTextHandler(lines, nil))}), 0
	for log.AllowEntry() {
		allowedCount++
	}
	// The handler blocks until the line is received.
	log.WriteEntry("t", "a\nb", kv.Outcome{Status: kv.StatusCommitted, Explanation: &kv.Explanation{Lock: 3e8, BlockingKey: "k"}})
	line := <-lines
	if allowedCount < slowEntryBurst || !strings.Contains(line, `traceparent="a\nb"`) || !strings.HasSuffix(line, " lock_ms=300 vote_ms=0 decision_ms=0 blocking_key=k coordinator=0 attempt_count=0 omitted_count=1\n") {
		t.Errorf("%d entries are allowed, and the line is %q", allowedCount, line)
	}
}
