package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

const (
	maxAttemptCount = 4
	maxPrice        = 5000
)

// actor is one client. It is not safe for concurrent use.
type actor struct {
	*recorder
	random *rand.Rand
}

func (a *actor) forkActor() *actor {
	return &actor{a.recorder, rand.New(rand.NewPCG(a.random.Uint64(), 0))}
}

func (a *actor) drawBool(probability float64) bool { return a.random.Float64() < probability }

func (a *actor) drawAmount(highest int64) int64 { return 1 + a.random.Int64N(highest) }

func (a *actor) drawDuration(highest time.Duration) time.Duration {
	return time.Duration(a.drawAmount(highest.Milliseconds())) * time.Millisecond
}

func (a *actor) drawKey(tables ...table) string {
	rows := tables[a.random.IntN(len(tables))]
	return a.formatKey(rows, a.random.IntN(rows.rowCount))
}

func (a *actor) drawKeys(tables ...table) (keys []string) {
	for range a.drawAmount(6) {
		keys = append(keys, a.drawKey(tables...))
	}
	return keys
}

func (a *actor) drawTransaction() *transaction { return a.newTransaction(a.drawBool(0.7)) }

func (a *actor) addLegs(t *transaction, scarceFraction float64) {
	for range a.drawAmount(2) {
		if a.drawBool(scarceFraction) {
			t.addDelta(a.drawKey(scarceStock), -a.drawAmount(4))
		} else {
			// Large amounts make it unlikely that two sets of transactions have the same sum.
			t.addDelta(a.drawKey(ampleStock), -a.drawAmount(1<<16))
		}
	}
}

func (a *actor) addPayment(t *transaction, payers table) {
	price := a.drawAmount(maxPrice)
	t.addDelta(a.drawKey(payers), -price)
	t.addDelta(a.drawKey(revenue), price)
}

// commitTransaction sends t, at times with a short deadline, a concurrent duplicate or a concurrent
// resolution. It then retries or resolves t, and may ask for its outcome again.
func (a *actor) commitTransaction(ctx context.Context, t *transaction) verify.Status {
	var concurrent sync.WaitGroup
	defer concurrent.Wait()
	timeout := callTimeout
	switch delay := a.drawDuration(20 * time.Millisecond); a.random.IntN(15) {
	case 0:
		timeout = delay
	case 1:
		concurrent.Go(func() { a.sendCommit(ctx, t) })
	case 2:
		concurrent.Go(func() {
			sleepFor(ctx, delay/10)
			a.queryOutcome(ctx, t.Transaction, verify.MethodResolve)
		})
	}
	firstContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status := a.sendCommit(firstContext, t)
	for retryCount := a.random.IntN(maxAttemptCount); retryCount > 0 && !status.IsFinal() && sleepFor(ctx, retryInterval); retryCount-- {
		status = a.sendCommit(ctx, t)
	}
	if status == verify.StatusUnknown {
		status = a.resolveOutcome(ctx, t.Transaction)
	}
	if status.IsFinal() {
		a.repeatQuery(ctx, t)
	}
	return status
}

func (a *actor) repeatQuery(ctx context.Context, t *transaction) {
	switch a.random.IntN(12) {
	case 0:
		a.sendCommit(ctx, t)
	case 1:
		other := a.drawTransaction()
		a.addPayment(other, wallets)
		other.Transaction = t.Transaction
		if a.queryOutcome(ctx, t.Transaction, verify.MethodGet).Status == verify.StatusCommitted {
			a.sendRequest(ctx, other, verify.MethodReuse)
		}
	case 2, 3:
		a.queryOutcome(ctx, t.Transaction, verify.MethodGet)
	}
}

func (a *actor) commitConcurrently(ctx context.Context, transactions []*transaction) {
	var group sync.WaitGroup
	for _, t := range transactions {
		forked := a.forkActor()
		group.Go(func() { forked.commitTransaction(ctx, t) })
	}
	group.Wait()
}
