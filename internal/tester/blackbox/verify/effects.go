package verify

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const never time.Duration = math.MaxInt64

// effect is a transaction that took effect, or an expiry. It did so at some instant of its interval.
type effect struct {
	*Transaction
	Interval
	timestamp uint64
	// index is its position in verifier.effects.
	index int
}

func (e *effect) String() string {
	return fmt.Sprintf("transaction %q %v from %s at timestamp %d", e.ID, e.Deltas, e.formatPeriod(), e.timestamp)
}

// GetFinalCall returns the call that first received a final status, or nil.
func (t *Transaction) GetFinalCall() (first *Call) {
	for index := range t.Calls {
		if call := &t.Calls[index]; call.Status.IsFinal() && (first == nil || call.End < first.End) {
			first = call
		}
	}
	return first
}

// MayHaveEffect reports whether any request to commit was not refused.
func (t *Transaction) MayHaveEffect() bool { return t.getInterval().Start != never }

// getInterval runs from the first request to commit that was not refused until the first final status.
func (t *Transaction) getInterval() Interval {
	interval := Interval{never, never}
	for _, call := range t.Calls {
		if call.Method == MethodCommit && call.Status != StatusRefused {
			interval.Start = min(interval.Start, call.Start)
		}
	}
	if final := t.GetFinalCall(); final != nil {
		interval.End = final.End
	}
	return interval
}

// GetReversal returns what the release or expiry of a hold adds.
func (t *Transaction) GetReversal() map[string]int64 {
	reversal := map[string]int64{}
	for key, delta := range t.Deltas {
		reversal[key] = -delta
	}
	return reversal
}

// deriveEffects takes the transactions from the final order rows, and the expiries from the feed.
func (v *verifier) deriveEffects(deliveries map[string]Delivery) {
	final := v.Observations[slices.IndexFunc(v.Observations, func(o *Observation) bool { return o.Kind == KindFinal })]
	for _, transaction := range v.Transactions {
		if !final.Orders[transaction.ID] {
			continue
		}
		timestamp := deliveries[transaction.ID].Timestamp
		if call := transaction.GetFinalCall(); call != nil {
			timestamp = call.Timestamp
		}
		v.addEffect(transaction, transaction.getInterval(), timestamp)
		if delivery, isExpired := deliveries[ExpiryPrefix+transaction.ID]; isExpired && transaction.HoldTimeout > 0 {
			v.addExpiry(transaction, delivery)
		}
	}
}

func (v *verifier) addExpiry(hold *Transaction, delivery Delivery) {
	interval := Interval{hold.getInterval().Start, never}
	for _, call := range hold.Calls {
		if call.HoldState == HoldExpired {
			interval.End = min(interval.End, call.End)
		}
	}
	v.addEffect(&Transaction{ID: delivery.ID, Deltas: hold.GetReversal(), EndedHoldID: hold.ID, EndState: HoldExpired}, interval, delivery.Timestamp)
}

func (v *verifier) addEffect(transaction *Transaction, interval Interval, timestamp uint64) {
	added := &effect{transaction, interval, timestamp, len(v.effects)}
	v.effects, v.effectsByID[added.ID] = append(v.effects, added), added
	if added.ExtendedHoldID != "" {
		v.holdExtensions[added.ExtendedHoldID] = append(v.holdExtensions[added.ExtendedHoldID], added)
	}
	if added.EndedHoldID != "" {
		v.holdEnds[added.EndedHoldID] = append(v.holdEnds[added.EndedHoldID], added)
	}
}
