package client

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// DefaultSlowCommitTime is the default of Config.SlowCommitTime.
	DefaultSlowCommitTime = 250 * time.Millisecond
	// The log takes slowEntryBurst entries at once, and then one in each slowEntryInterval.
	slowEntryBurst, slowEntryInterval = 10, time.Second
)

// slowCommitLogger writes the entries of all loops of a client.
type slowCommitLogger struct {
	logger  *slog.Logger
	limiter *rate.Limiter
	// omittedCount counts the slow commits since the last entry.
	omittedCount atomic.Int64
}

func newSlowCommitLog(config *Config) exchange.SlowCommitLog {
	if config.Logger == nil {
		return exchange.SlowCommitLog{}
	}
	l := &slowCommitLogger{logger: config.Logger, limiter: rate.NewLimiter(rate.Every(slowEntryInterval), slowEntryBurst)}
	return exchange.SlowCommitLog{Threshold: cmp.Or(config.SlowCommitTime, DefaultSlowCommitTime), AllowEntry: l.allowEntry, WriteEntry: l.writeEntry}
}

func (l *slowCommitLogger) allowEntry() bool {
	if l.limiter.Allow() {
		return true
	}
	l.omittedCount.Add(1)
	return false
}

func (l *slowCommitLogger) writeEntry(transactionID, traceparent string, outcome kv.Outcome) {
	e := outcome.Explanation
	attributes := []any{"transaction_id", transactionID, "status", outcome.Status.String()}
	if outcome.Status == kv.StatusRefused {
		attributes = append(attributes, "refusal", outcome.Refusal.String())
	}
	if traceparent != "" {
		attributes = append(attributes, "traceparent", traceparent)
	}
	toMilliseconds := func(duration time.Duration) int64 { return duration.Round(time.Millisecond).Milliseconds() }
	attributes = append(attributes, "total_ms", toMilliseconds(e.GetTotal()), "client_ms", toMilliseconds(e.Client), "admission_ms", toMilliseconds(e.Admission),
		"lock_ms", toMilliseconds(e.Lock), "vote_ms", toMilliseconds(e.Vote), "decision_ms", toMilliseconds(e.Decision), "blocking_key", e.BlockingKey,
		"coordinator", e.Coordinator, "attempt_count", outcome.AttemptCount, "omitted_count", l.omittedCount.Swap(0))
	// A handler may block, which the client's loop must not.
	go l.logger.Warn("slow transaction", attributes...)
}
