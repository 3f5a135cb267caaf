package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/kv"
)

// A client's timestamp may advance the clock by freeHintAdvance, and by more out of a budget. At the
// budget's rate a clock would overflow after thousands of years.
const (
	freeHintAdvance          = 1 << 12
	maxHintBudget            = 1 << 40
	hintBudgetPerMillisecond = 1 << 14
)

// hintLimiter bounds how fast clients can advance a shard's clock. Other shards are trusted.
type hintLimiter struct {
	// spentBudget is as of lastSpendTime.
	spentBudget   uint64
	lastSpendTime time.Duration
}

// allowAdvance reports whether the clock may advance by distance, and accounts for that.
func (h *hintLimiter) allowAdvance(now time.Duration, distance uint64) bool {
	if distance <= freeHintAdvance {
		return true
	}
	spentBudget := h.spentBudget - min(h.spentBudget, uint64((now-h.lastSpendTime).Milliseconds())*hintBudgetPerMillisecond)
	if distance > maxHintBudget-spentBudget {
		return false
	}
	h.spentBudget, h.lastSpendTime = spentBudget+distance, now
	return true
}

// applyHint advances the clock to a MinTimestamp above it, or refuses the request and returns
// false. If another shard really is that far ahead, its pong advances the clock for the next try.
func (l *leader) applyHint(request *env.Request) bool {
	if l.cuts.IsExemptAdvance(request.MinTimestamp) || l.hints.allowAdvance(l.Now, request.MinTimestamp-l.log.GetClock()) {
		l.log.AdvanceClock(request.MinTimestamp)
		return true
	}
	l.peers.PingAllLeaders()
	if mutation.IsActive("spent-clock-budget-ends-feeds") {
		l.SendInvalid(request.ReplyTo, kv.ErrInvalid)
		return false
	}
	l.SendRefusal(request.ReplyTo, kv.RefusalUnavailable, 0)
	return false
}
