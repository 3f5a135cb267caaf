package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	api "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

const (
	trainCount, coachCount, unitBits = 2, 2, 8
	// coachInfix and fareInfix follow a train's prefix. cartPrefix follows recorder.prefix in the row of a held put, which counts as 1.
	coachInfix, fareInfix, cartPrefix = "coach/", "fare/", "cart/"
)

// initialFares has two that sell out.
var initialFares = []int64{3, 6, 1 << 30}

func (r *recorder) formatTrainPrefix(train int) string {
	return fmt.Sprint(r.prefix, auditedPrefix, "{", r.name, "-", train, "}/")
}

func (r *recorder) listTrainKeys(train int, infix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(r.formatTrainPrefix(train), infix, index))
	}
	return keys
}

// addTrains makes t create the coaches and fares.
func (r *recorder) addTrains(t *transaction) {
	for train := range trainCount {
		for _, key := range r.listTrainKeys(train, coachInfix, coachCount) {
			put := &api.Put{Key: key, Content: &api.Put_Value{Value: string(make([]byte, verify.SeatCount))}}
			t.operations = append(t.operations, &api.Operation{Kind: &api.Operation_Put{Put: put}})
			verify.SetCoachCounters(t.Deltas, key, make([]byte, verify.SeatCount))
		}
		for tier, key := range r.listTrainKeys(train, fareInfix, len(initialFares)) {
			t.replaceCounter(&api.Row{Key: key}, initialFares[tier])
		}
	}
}

// addClaim takes seats and a fare of one train, and stores the selections in the order row.
func (a *actor) addClaim(t *transaction) {
	train, segmentCount := a.random.IntN(trainCount), a.drawAmount(verify.SegmentCount)
	t.Claim = &verify.Claim{
		CoachKeys: a.listTrainKeys(train, coachInfix, coachCount), FareKeys: a.listTrainKeys(train, fareInfix, len(initialFares)-a.random.IntN(5)/4),
		Mask: (1<<segmentCount - 1) << a.random.Int64N(verify.SegmentCount-segmentCount+1), Count: int(a.drawAmount(4)),
	}
	t.operations[0].GetPut().WithSelections = true
	t.operations = append(t.operations,
		&api.Operation{Kind: &api.Operation_ClaimBits{ClaimBits: &api.ClaimBits{Keys: t.Claim.CoachKeys, UnitBits: unitBits, Mask: t.Claim.Mask, Count: uint32(t.Claim.Count)}}},
		&api.Operation{Kind: &api.Operation_AddFirst{AddFirst: &api.AddFirst{Keys: t.Claim.FareKeys, Delta: -int64(t.Claim.Count)}}})
}

// isChoice reports whether a feed has another operation in place of this one.
func isChoice(operation *api.Operation) bool {
	return operation.GetAddFirst() != nil || operation.GetClaimBits().GetCount() > 0 || operation.GetPut().GetWithSelections()
}

func convertIntegers[To, From int | uint32](values []From) (converted []To) {
	for _, value := range values {
		converted = append(converted, To(value))
	}
	return converted
}

// applySelections completes a transaction with a claim from its first commit.
func applySelections(t *verify.Transaction, selections []verify.Selection) {
	if t.Claim == nil || t.SelectionDigest != 0 || !t.Claim.Permits(selections) {
		return
	}
	seats, fareKey := selections[0], selections[1].Key
	verify.AddBitDeltas(t.Deltas, seats.Key, t.Claim.Mask, seats.Units, 1)
	t.Deltas[fareKey] = -int64(t.Claim.Count)
	claim := &api.ClaimBits{Keys: []string{seats.Key}, UnitBits: unitBits, Mask: t.Claim.Mask, Units: convertIntegers[uint32](seats.Units)}
	put := &api.Put{Key: t.OrderKey, Content: &api.Put_Value{Value: t.ID + "\n" + verify.FormatSelections(selections)}}
	t.SelectionDigest = computeDigest([]*api.Operation{
		{Kind: &api.Operation_Put{Put: put}}, {Kind: &api.Operation_ClaimBits{ClaimBits: claim}}, newAddition(fareKey, t.Deltas[fareKey]),
	})
}

// listReturns returns the operations that undo the claim of a transaction that has committed.
func listReturns(t *verify.Transaction) []*api.Operation {
	selections := t.GetFinalCall().Selections
	release := &api.ReleaseBits{Key: selections[0].Key, UnitBits: unitBits, Mask: t.Claim.Mask, Units: convertIntegers[uint32](selections[0].Units)}
	return []*api.Operation{{Kind: &api.Operation_ReleaseBits{ReleaseBits: release}}, newAddition(selections[1].Key, int64(t.Claim.Count))}
}

// addReturnDeltas adds the effect of an operation of a reversal to deltas.
func addReturnDeltas(deltas map[string]int64, operation *api.Operation) {
	switch kind := operation.GetKind().(type) {
	case *api.Operation_Add:
		deltas[kind.Add.GetKey()] += kind.Add.GetDelta()
	case *api.Operation_ReleaseBits:
		verify.AddBitDeltas(deltas, kind.ReleaseBits.GetKey(), kind.ReleaseBits.GetMask(), convertIntegers[int](kind.ReleaseBits.GetUnits()), -1)
	case *api.Operation_Delete:
		deltas[kind.Delete.GetKey()]--
	}
}

// runSeatPurchase may fail at its wallet. It reads its train, and then sends one or two refunds.
func (a *actor) runSeatPurchase(ctx context.Context) {
	purchase := a.drawTransaction()
	a.addClaim(purchase)
	if a.addPayment(purchase, wallets); a.drawBool(0.3) {
		purchase.addDelta(a.drawKey(registers), -1<<50)
	}
	if a.commitTransaction(ctx, purchase) == verify.StatusCommitted && purchase.SelectionDigest != 0 {
		a.readCounters(ctx, slices.Concat(purchase.Claim.CoachKeys, purchase.Claim.FareKeys)...)
		a.refundSeats(ctx, purchase)
	}
}

func (a *actor) refundSeats(ctx context.Context, purchase *transaction) {
	for isRefunded := false; !isRefunded && sleepFor(ctx, a.drawDuration(time.Second)); {
		refunds := []*transaction{a.drawTransaction(), a.drawTransaction()}[:a.drawAmount(2)]
		for _, refund := range refunds {
			refund.createUniqueRow(a.prefix + "refund/" + purchase.ID)
			for _, operation := range listReturns(purchase.Transaction) {
				refund.operations = append(refund.operations, operation)
				addReturnDeltas(refund.Deltas, operation)
			}
		}
		a.commitConcurrently(ctx, refunds)
		isRefunded = slices.ContainsFunc(refunds, func(t *transaction) bool {
			return t.GetFinalCall() != nil && t.GetFinalCall().Status != verify.StatusAborted
		})
	}
}

// runSeatCheckout holds seats with a cart, and lets a confirmation or a release race with the expiry.
func (a *actor) runSeatCheckout(ctx context.Context) {
	hold, end := a.drawTransaction(), a.drawTransaction()
	a.addClaim(hold)
	hold.HeldKey = a.prefix + cartPrefix + hold.ID
	cart := &api.Put{Key: hold.HeldKey, Content: &api.Put_Value{Value: hold.ID}, Held: true}
	hold.Deltas[cart.Key], hold.operations = 1, append(hold.operations, &api.Operation{Kind: &api.Operation_Put{Put: cart}})
	hold.addHold(a.drawDuration(time.Second))
	if a.commitTransaction(ctx, hold) != verify.StatusCommitted || hold.SelectionDigest == 0 || !sleepFor(ctx, a.drawDuration(2*hold.HoldTimeout)) {
		return
	}
	if a.drawBool(0.5) {
		end.releaseHold(hold)
		end.reversal = append(listReturns(hold.Transaction), &api.Operation{Kind: &api.Operation_Delete{Delete: &api.Delete{Key: cart.Key}}})
	} else {
		end.confirmHold(hold)
	}
	if a.commitTransaction(ctx, end) == verify.StatusCommitted && end.EndState == verify.HoldConfirmed {
		a.refundSeats(ctx, hold)
	}
}

// runAgencyPurchase must leave some scarce stock.
func (a *actor) runAgencyPurchase(ctx context.Context) {
	t, key := a.drawTransaction(), a.drawKey(scarceStock)
	t.addDelta(key, -a.drawAmount(4))
	t.ResultMinimums = map[string]int64{key: a.drawAmount(8)}
	t.operations[1].GetAdd().ResultMin = new(t.ResultMinimums[key])
	a.commitTransaction(ctx, t)
}

// seatMap follows one train through all faults, at any node.
type seatMap struct {
	*recorder
	prefix string
	// mutex guards the other fields.
	mutex    sync.Mutex
	position string
	observed *verify.Observation
}

func (m *seatMap) followTrain(ctx context.Context) error {
	for sleepFor(ctx, retryInterval) {
		m.readStream(ctx)
	}
	return nil
}

// readStream ends after a few seconds, so that the next one resumes at another node.
func (m *seatMap) readStream(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	stream, err := m.nodes.drawClient().Watch(ctx, &api.WatchRequest{Prefix: m.prefix, MinPosition: m.position})
	if err != nil {
		return
	}
	defer stream.Close()
	for isFirst := true; stream.Receive(); isFirst = false {
		m.applyUpdate(stream.Msg(), isFirst)
	}
}

func (m *seatMap) applyUpdate(update *api.WatchUpdate, isFirst bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if update.GetPosition() < m.position || isFirst && !update.GetReset_() {
		m.addMalformedAnswer("a watch of %q at position %s got %v", m.prefix, m.position, update)
	}
	if m.position = update.GetPosition(); update.GetReset_() {
		m.observed = m.newObservation(verify.KindWatch)
	}
	for _, row := range update.GetRows() {
		m.addRow(m.observed, row)
	}
}

// recordLastState waits until the watch has the rows of final. If it never does, it leaves the last ones to the verifier.
func (m *seatMap) recordLastState(ctx context.Context, final *verify.Observation) {
	expected, last := maps.Clone(final.Counters), m.newObservation(verify.KindWatch)
	maps.DeleteFunc(expected, func(key string, _ int64) bool { return !strings.HasPrefix(key, m.prefix) })
	_ = retryStep(ctx, func() error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		for key := range expected {
			last.Counters[key] = m.observed.Counters[key]
		}
		if !maps.Equal(last.Counters, expected) {
			return errors.New("the watch lacks the final rows")
		}
		return nil
	})
	last.End, last.Timestamp = m.getElapsed(), final.Timestamp
	m.addObservation(last)
}

// startSeatMaps returns a function that records and ends the watches. Its argument is nil without a final state.
func (r *recorder) startSeatMaps(ctx context.Context) (finish func(final *verify.Observation)) {
	var finishes []func(*verify.Observation)
	for train := range trainCount {
		m := &seatMap{recorder: r, prefix: r.formatTrainPrefix(train), observed: r.newObservation(verify.KindWatch)}
		stop := runInBackground(ctx, m.followTrain)
		finishes = append(finishes, func(final *verify.Observation) {
			if final != nil {
				m.recordLastState(ctx, final)
			}
			_ = stop() // followTrain returns no error.
		})
	}
	return func(final *verify.Observation) {
		for _, finishMap := range finishes {
			finishMap(final)
		}
	}
}
