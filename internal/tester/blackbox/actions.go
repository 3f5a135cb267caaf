package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	api "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

// runPurchase may read the rows of its purchase, or send two concurrent refunds of it.
func (a *actor) runPurchase(ctx context.Context) {
	purchase := a.drawTransaction()
	a.addLegs(purchase, 0.5)
	returnedSeats := purchase.GetReversal()
	a.addPayment(purchase, wallets)
	if a.commitTransaction(ctx, purchase) != verify.StatusCommitted {
		return
	}
	if a.drawBool(0.2) {
		a.readCounters(ctx, slices.Sorted(maps.Keys(returnedSeats))...)
	} else if a.drawBool(0.2) {
		refunds := []*transaction{a.drawTransaction(), a.drawTransaction()}
		for _, refund := range refunds {
			refund.createUniqueRow(a.prefix + "refund/" + purchase.ID)
			for key, seatCount := range returnedSeats {
				refund.addDelta(key, seatCount)
			}
		}
		a.commitConcurrently(ctx, refunds)
	}
}

// runCheckout lets up to two extensions, confirmations or releases of a hold race with each other and with its expiry.
func (a *actor) runCheckout(ctx context.Context) {
	hold := a.drawTransaction()
	a.addLegs(hold, 0.5)
	hold.addHold(a.drawDuration(2 * time.Second))
	if a.commitTransaction(ctx, hold) != verify.StatusCommitted && a.drawBool(0.8) {
		return
	}
	sleepFor(ctx, min(a.drawDuration(2*hold.HoldTimeout), hold.HoldTimeout+a.drawDuration(100*time.Millisecond)))
	var racing []*transaction
	for range a.random.IntN(3) {
		t := a.drawTransaction()
		switch racing = append(racing, t); a.random.IntN(3) {
		case 0:
			t.confirmHold(hold)
			a.addPayment(t, wallets)
		case 1:
			t.releaseHold(hold)
		default:
			t.extendHold(hold, a.drawDuration(2*time.Second))
		}
	}
	a.commitConcurrently(ctx, racing)
	sleepFor(ctx, a.drawDuration(time.Second))
	a.queryOutcome(ctx, hold.Transaction, verify.MethodGet)
}

// runRestock keeps scarce stock and wallets near their minimum.
func (a *actor) runRestock(ctx context.Context) {
	t := a.drawTransaction()
	t.addDelta(a.drawKey(scarceStock), a.drawAmount(8))
	t.addDelta(a.drawKey(wallets), a.drawAmount(2*maxPrice))
	a.commitTransaction(ctx, t)
}

// runTransfer is a read-then-write transaction on two counters.
func (a *actor) runTransfer(ctx context.Context) {
	t := a.drawTransaction()
	request := &api.FetchRequest{Keys: []string{a.drawKey(registers, ampleStock, streamWallets), a.drawKey(wallets)}}
	amount := a.drawAmount(maxPrice)
	for range maxAttemptCount {
		fetched, err := callNode(ctx, a.nodes, storeClient.Fetch, request)
		if err != nil {
			continue
		}
		if request.Token = fetched.GetToken(); fetched.Refusal != nil {
			continue
		}
		t.operations, t.token = t.operations[:1], fetched.GetToken()
		t.replaceCounter(fetched.GetRows()[0], -amount)
		t.replaceCounter(fetched.GetRows()[1], amount)
		status, retryToken := a.sendRequest(ctx, t, verify.MethodCommit)
		if status.IsFinal() {
			a.queryOutcome(ctx, t.Transaction, verify.MethodGet)
			if a.drawBool(0.8) {
				return
			}
		}
		request.Token = retryToken
	}
}

func (a *actor) runConditionalUpdate(ctx context.Context) {
	read := a.readCounters(ctx, a.drawKey(wallets, registers, scarceStock))
	if read == nil {
		return
	}
	t, row := a.drawTransaction(), read.GetRows()[0]
	t.VersionTimestamp = read.GetTimestamp()
	t.addCheck(&api.Check{Key: row.GetKey(), Condition: &api.Check_Version{Version: row.GetVersion()}})
	t.replaceCounter(row, a.drawAmount(4))
	a.commitTransaction(ctx, t)
}

func (a *actor) drawPurchases(count int, scarceFraction float64) (purchases []*transaction) {
	for range count {
		t := a.drawTransaction()
		a.addLegs(t, scarceFraction)
		a.addPayment(t, streamWallets)
		purchases = append(purchases, t)
	}
	return purchases
}

// runBatch sends purchases and a duplicate of one. It may send them all again.
func (a *actor) runBatch(ctx context.Context) {
	purchases := a.drawPurchases(int(a.drawAmount(2*requestsPerMessage)), 0.02)
	for range a.drawAmount(2) {
		a.sendBatch(ctx, append(purchases, purchases[0]), a.drawDuration(callTimeout), a.drawBool(0.5))
	}
}

// runBurst overloads the cluster through several streams, whose timeouts are too short for all purchases.
func (a *actor) runBurst(ctx context.Context, purchaseCount int) {
	timeouts := []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, time.Second, callTimeout}
	var group sync.WaitGroup
	for _, timeout := range timeouts {
		forked := a.forkActor()
		group.Go(func() { forked.sendBatch(ctx, forked.drawPurchases(purchaseCount/len(timeouts), 0.02), timeout, true) })
	}
	group.Wait()
}

// runProbe sends a transaction that needs only the shard of its ID.
func (a *actor) runProbe(ctx context.Context) { a.sendCommit(ctx, a.newTransaction(true)) }

func (a *actor) runRead(ctx context.Context) {
	a.readCounters(ctx, a.drawKeys(ampleStock, scarceStock, wallets, registers, streamWallets)...)
}

func (a *actor) runBounds(ctx context.Context) {
	a.readBounds(ctx, a.drawKeys(ampleStock, scarceStock, wallets, revenue)...)
}

// scanSample reads the audited counters and the orders with one random suffix.
func (a *actor) scanSample(ctx context.Context, s *scanner) error {
	s.OrderSuffix = fmt.Sprintf("%016x", a.random.Uint64())[:orderSuffixLength]
	return errors.Join(s.scanRows(ctx, orderPrefix+s.OrderSuffix), s.scanRows(ctx, auditedPrefix))
}

func (a *actor) runScan(ctx context.Context) {
	if s := a.newScanner(a.nodes, verify.KindScan); a.scanSample(ctx, s) == nil {
		s.End = a.getElapsed()
		a.addObservation(s.Observation)
	}
}

// runSnapshot pauses after opening its snapshot, so that commits and faults precede the reads.
func (a *actor) runSnapshot(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	s := a.newScanner(a.nodes, verify.KindSnapshot)
	err := s.readSnapshot(ctx, func() error {
		sleepFor(ctx, a.drawDuration(time.Second/2))
		read, err := callUntilSuccess(ctx, a.nodes, storeClient.Read, &api.ReadRequest{Keys: a.listKeys(revenue), Snapshot: s.snapshot})
		for _, row := range read.GetRows() {
			a.addRow(s.Observation, row)
		}
		return errors.Join(err, a.scanSample(ctx, s))
	})
	if err == nil {
		a.addObservation(s.Observation)
	}
}
