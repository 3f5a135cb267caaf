package logfile

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"
)

// A token writes at most one summary in summaryInterval, with maxSummaryBytes of prefixes.
const summaryInterval, maxSummaryBytes = 10 * time.Second, 16 << 10

// deletionSummaries bounds what the deletions of one token add to a log without audit files. Those that a Limiter
// does not allow are merged, so a token can displace only its own entries. The zero value is ready.
type deletionSummaries struct {
	limiter Limiter

	mutex   sync.Mutex
	byToken map[string]*deletionSummary
}

// deletionSummary has the deletions of one token that are not yet in the log.
type deletionSummary struct {
	// handler has the attributes of the logger of the first.
	handler  slog.Handler
	timer    *time.Timer
	prefixes map[string]struct{}
	// omittedCount of deletionCount are those whose prefix would have taken byteCount past maxSummaryBytes.
	deletionCount, omittedCount, byteCount int
}

// mergeDeletion returns false if event should have an entry of its own. Otherwise handler later receives a summary with it.
func (d *deletionSummaries) mergeDeletion(event auditEvent, handler slog.Handler) (isMerged bool) {
	if d.limiter.AllowEntry(event.tokenName) {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	summary := d.byToken[event.tokenName]
	if summary == nil {
		summary = &deletionSummary{handler: handler, prefixes: map[string]struct{}{}, timer: time.AfterFunc(summaryInterval, func() { d.writeSummary(event.tokenName) })}
		if d.byToken == nil {
			d.byToken = map[string]*deletionSummary{}
		}
		d.byToken[event.tokenName] = summary
	}
	summary.deletionCount++
	if _, isListed := summary.prefixes[event.deletedPrefix]; isListed {
		return true
	}
	encoded, _ := json.Marshal(event.deletedPrefix) // It cannot fail for a string.
	if summary.byteCount+len(encoded) > maxSummaryBytes {
		summary.omittedCount++
	} else {
		summary.prefixes[event.deletedPrefix], summary.byteCount = struct{}{}, summary.byteCount+len(encoded)
	}
	return true
}

func (d *deletionSummaries) writeSummary(tokenName string) {
	d.mutex.Lock()
	summary := d.byToken[tokenName]
	delete(d.byToken, tokenName)
	if d.mutex.Unlock(); summary == nil {
		return
	}
	summary.timer.Stop()
	prefixes, _ := json.Marshal(slices.Sorted(maps.Keys(summary.prefixes))) // It cannot fail for strings.
	slog.New(summary.handler).LogAttrs(context.Background(), slog.LevelInfo, "deletions by prefix", slog.String("token", tokenName),
		slog.Int("count", summary.deletionCount), slog.Int("omitted_count", summary.omittedCount), slog.Any("prefixes", json.RawMessage(prefixes)))
}

// writeAllSummaries does not wait for their interval.
func (d *deletionSummaries) writeAllSummaries() {
	d.mutex.Lock()
	tokenNames := slices.Collect(maps.Keys(d.byToken))
	d.mutex.Unlock()
	for _, tokenName := range tokenNames {
		d.writeSummary(tokenName)
	}
}
