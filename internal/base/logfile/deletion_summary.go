package logfile

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A summary is written after summaryInterval, with up to maxSummaryBytes of prefixes.
	summaryInterval, maxSummaryBytes = 10 * time.Second, 16 << 10
	// A full one is written at once. These limit the prefixes of each token.
	burstPrefixBytes, prefixBytesPerSecond = 160 << 10, 4 << 10
)

// deletionSummaries bounds what the deletions of one token add to a log without audit files. Those that a Limiter
// does not allow are merged, so a token can displace only its own entries. The zero value is ready.
type deletionSummaries struct {
	limiter Limiter

	mutex   sync.Mutex
	byToken map[string]*deletionSummary
	// byteLimiters limits the bytes of each token's prefixes.
	byteLimiters map[string]*rate.Limiter
}

// deletionSummary has the deletions of one token that are not yet in the log.
type deletionSummary struct {
	// handler has the attributes of the logger of the first.
	handler  slog.Handler
	timer    *time.Timer
	prefixes map[string]struct{}
	// omittedCount of deletionCount are those that could be neither listed nor refused.
	deletionCount, omittedCount, byteCount int
}

// mergeDeletion returns false if event should have an entry of its own. Otherwise handler later receives a summary with it.
// It returns ErrAuditLogFull for an event with a receipt whose prefix no summary can take.
func (d *deletionSummaries) mergeDeletion(event auditEvent, handler slog.Handler) (isMerged bool, _ error) {
	if d.limiter.AllowEntry(event.tokenName) {
		return false, nil
	}
	encoded, _ := json.Marshal(event.deletedPrefix) // It cannot fail for a string.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	summary := d.openSummary(event.tokenName, handler)
	_, isListed := summary.prefixes[event.deletedPrefix]
	switch {
	case isListed:
		summary.deletionCount++
		return true, nil
	case d.byteLimiters[event.tokenName].Tokens() > 0:
		// The balance may become negative, so that short prefixes cannot starve a long one.
		d.byteLimiters[event.tokenName].ReserveN(time.Now(), len(encoded))
		if summary.byteCount+len(encoded) > maxSummaryBytes {
			d.writeSummary(event.tokenName)
			summary = d.openSummary(event.tokenName, handler)
		}
	case event.receipt != nil:
		return false, ErrAuditLogFull
	default:
		summary.deletionCount, summary.omittedCount = summary.deletionCount+1, summary.omittedCount+1
		return true, nil
	}
	summary.prefixes[event.deletedPrefix] = struct{}{}
	summary.deletionCount, summary.byteCount = summary.deletionCount+1, summary.byteCount+len(encoded)
	return true, nil
}

// openSummary returns the token's summary, which it begins if there is none. The caller holds mutex.
func (d *deletionSummaries) openSummary(tokenName string, handler slog.Handler) *deletionSummary {
	if d.byToken == nil {
		d.byToken, d.byteLimiters = map[string]*deletionSummary{}, map[string]*rate.Limiter{}
	}
	if d.byteLimiters[tokenName] == nil {
		d.byteLimiters[tokenName] = rate.NewLimiter(prefixBytesPerSecond, burstPrefixBytes)
	}
	if d.byToken[tokenName] == nil {
		d.byToken[tokenName] = &deletionSummary{handler: handler, prefixes: map[string]struct{}{}, timer: time.AfterFunc(summaryInterval, func() {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			d.writeSummary(tokenName)
		})}
	}
	return d.byToken[tokenName]
}

// writeSummary only queues the entry. The caller holds mutex.
func (d *deletionSummaries) writeSummary(tokenName string) {
	summary := d.byToken[tokenName]
	if summary == nil {
		return
	}
	delete(d.byToken, tokenName)
	summary.timer.Stop()
	prefixes, _ := json.Marshal(slices.Sorted(maps.Keys(summary.prefixes))) // It cannot fail for strings.
	slog.New(summary.handler).LogAttrs(context.Background(), slog.LevelInfo, "deletions by prefix", slog.String("token", tokenName),
		slog.Int("count", summary.deletionCount), slog.Int("omitted_count", summary.omittedCount), slog.Any("prefixes", json.RawMessage(prefixes)))
}

// writeAllSummaries does not wait for their interval.
func (d *deletionSummaries) writeAllSummaries() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for tokenName := range d.byToken {
		d.writeSummary(tokenName)
	}
}
