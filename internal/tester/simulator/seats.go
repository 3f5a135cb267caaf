package simulator

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// A train's coaches and fares have its hash tag. Coaches are rows of bits, and fares are counters.
const (
	coachPrefix  = "coach/"
	farePrefix   = "fare/"
	cartPrefix   = "cart/"
	ticketPrefix = "ticket/"

	candidatesPerTrain = 3
	maxFare            = 8
)

// seatFeatures selects the operations that a seatWorkload draws.
type seatFeatures uint8

const (
	featureBits seatFeatures = 1 << iota
	featureAddFirst
	featureResultBounds
	featureHeldPut
)

const supportedSeatFeatures = featureBits | featureAddFirst | featureResultBounds | featureHeldPut

// seatWorkload claims and releases a few bits, takes fares in order, and makes additions conditional.
type seatWorkload struct {
	*run
	features   seatFeatures
	trainCount int
	// unitBits and unitCount describe a coach. A few operations use another width.
	unitBits, unitCount int
	// replacementPeriod is the mean number of transactions for each one that replaces or deletes a row, or 0.
	replacementPeriod int
	// purchases has the earlier calls with their operations, as a source of bits to release.
	purchases []pastPurchase
}

type pastPurchase struct {
	call       *Call
	operations []kv.Operation
}

// enableSeats adds those calls to the workload.
func (r *run) enableSeats() {
	s := &seatWorkload{
		run: r, trainCount: simcluster.DrawOne(r.random, 1, 1, 2, 3),
		features: simcluster.DrawOne(r.random, supportedSeatFeatures, supportedSeatFeatures, featureBits, featureBits|featureHeldPut, featureAddFirst, featureResultBounds, featureAddFirst|featureResultBounds),
		unitBits: simcluster.DrawOne(r.random, 8, 8, 16, 32, 64), unitCount: simcluster.DrawOne(r.random, 2, 4, 6, 16),
		replacementPeriod: simcluster.DrawOne(r.random, 0, 0, 3, 10),
	}
	r.seats, r.workload.drawHeldOperations = s, s.drawHeldOperations
	kinds := []callKind{s.commitPurchase, s.commitPurchase, s.commitPurchase, s.commitRefund, s.commitRefund, s.commitExchange, s.transactPurchase, s.transactUpdate, s.observeRows}
	if r.random.IntN(2) == 0 {
		kinds = slices.Repeat(kinds, 4)
	}
	r.workload.kinds = append(r.workload.kinds, kinds...)
}

func (s *seatWorkload) hasFeature(feature seatFeatures) bool { return s.features&feature != 0 }

func (s *seatWorkload) listCandidates(prefix string, train int) (keys []string) {
	for index := range byte(candidatesPerTrain) {
		keys = append(keys, prefix+"{"+s.workload.getKey("train", train)+"}"+string('a'+index))
	}
	return keys
}

func (s *seatWorkload) listKeys() (keys []string) {
	for train := range s.trainCount {
		keys = slices.Concat(keys, s.listCandidates(coachPrefix, train), s.listCandidates(farePrefix, train))
	}
	return keys
}

// drawCandidates returns some keys of one train, usually in their order.
func (s *seatWorkload) drawCandidates(prefix string) []string {
	keys := s.listCandidates(prefix, s.random.IntN(s.trainCount))
	if s.random.IntN(4) == 0 {
		s.random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
	}
	return keys[:simcluster.DrawOne(s.random, 1, 2, candidatesPerTrain, candidatesPerTrain)]
}

func (s *seatWorkload) drawCandidate(prefix string) string {
	return simcluster.DrawOne(s.random, s.drawCandidates(prefix)...)
}

func (s *seatWorkload) newCoach() []byte { return make([]byte, s.unitCount*s.unitBits/8) }

func (s *seatWorkload) loadRows(client *Client) *Call {
	var operations []kv.Operation
	for train := range s.trainCount {
		for index, fare := range s.listCandidates(farePrefix, train) {
			operations = append(operations, kv.Put(s.listCandidates(coachPrefix, train)[index], s.newCoach()), kv.PutCounter(fare, s.random.Int64N(maxFare), 0, maxFare))
		}
	}
	return client.Commit("load seats", operations...)
}

// drawMask returns a width, and a range of three segments at one of its ends.
func (s *seatWorkload) drawMask() (unitBits int, mask uint64) {
	if unitBits = s.unitBits; s.random.IntN(20) == 0 {
		unitBits = simcluster.DrawOne(s.random, 8, 16, 32, 64)
	}
	return unitBits, simcluster.DrawOne[uint64](s.random, 1, 2, 3, 4, 6, 7, 7, 7) << (s.unitCount / 2 % 2 * (unitBits - 3))
}

// drawUnits sometimes includes the first unit that a coach lacks.
func (s *seatWorkload) drawUnits() []int {
	return s.random.Perm(s.unitCount + s.random.IntN(8)/7)[:1+s.random.IntN(2)]
}

func (s *seatWorkload) drawClaim() kv.Operation {
	unitBits, mask := s.drawMask()
	if s.random.IntN(5) == 0 {
		return kv.ClaimUnits(s.drawCandidate(coachPrefix), unitBits, mask, s.drawUnits())
	}
	count := simcluster.DrawOne(s.random, 1, 1, 2, 2, 3)
	return kv.ClaimBits(s.drawCandidates(coachPrefix), unitBits, mask, count, simcluster.DrawOne(s.random, 0, 0, count, 4))
}

func (s *seatWorkload) drawConditionalAddition() kv.Operation {
	addition := kv.Add(simcluster.DrawOne(s.random, s.drawCandidate(farePrefix), s.workload.drawKey(stockPrefix)), s.workload.drawDelta())
	minimum := s.random.Int64N(maxFare / 2)
	maximum := minimum + s.random.Int64N(maxFare)
	return simcluster.DrawOne(s.random, addition.WithResultMin(minimum), addition.WithResultMax(maximum), addition.WithResultMin(minimum).WithResultMax(maximum))
}

// drawReversibleOperation returns an operation that a hold may have.
func (s *seatWorkload) drawReversibleOperation() kv.Operation {
	for {
		switch choice := s.random.IntN(9); {
		case choice < 4 && s.hasFeature(featureBits):
			return s.drawClaim()
		case choice >= 4 && choice < 6 && s.hasFeature(featureAddFirst):
			return kv.AddFirst(s.drawCandidates(farePrefix), simcluster.DrawOne[int64](s.random, -3, -2, -1, -1, -1, 1, 2))
		case choice >= 6 && choice < 8 && s.hasFeature(featureResultBounds):
			return s.drawConditionalAddition()
		case choice == 8 && s.hasFeature(featureAddFirst|featureResultBounds|featureHeldPut):
			return kv.Add(s.drawCandidate(farePrefix), s.workload.drawDelta())
		}
	}
}

// drawPurchase sometimes adds a debit that may fail on another shard, so that its reservations return. A ticket has the selections.
func (s *seatWorkload) drawPurchase() (operations []kv.Operation) {
	for range simcluster.DrawOne(s.random, 1, 1, 1, 2, 3) {
		operations = append(operations, s.drawReversibleOperation())
	}
	switch s.random.IntN(6) {
	case 0, 1:
		operations = append(operations, kv.Add(s.workload.drawKey(stockPrefix), s.workload.drawDelta()))
	case 2:
		operations = append(operations, kv.CheckExists("account/"+s.workload.getNextTransactionID()))
	}
	if slices.ContainsFunc(operations, func(operation kv.Operation) bool { return operation.Kind.HasSelection() }) && s.random.IntN(3) == 0 {
		key := simcluster.DrawOne(s.random, s.workload.drawKey(ticketPrefix), ticketPrefix+"{"+s.workload.getNextTransactionID()+"}")
		operations = append(operations, kv.PutWithSelections(key, simcluster.DrawOne(s.random, nil, s.workload.newValue())))
	}
	return operations
}

// drawHeldOperations sometimes has a held put, whose row other calls replace and delete.
func (s *seatWorkload) drawHeldOperations() []kv.Operation {
	operations := s.drawPurchase()
	if s.hasFeature(featureHeldPut) && s.random.IntN(2) == 0 {
		key := simcluster.DrawOne(s.random, s.workload.drawKey(cartPrefix, mixedPrefix), cartPrefix+"{"+s.workload.getNextTransactionID()+"}")
		operations = slices.Insert(operations, s.random.IntN(len(operations)+1), kv.PutHeld(key, s.workload.newValue()))
	}
	return operations
}

func (s *seatWorkload) commitPurchase(w *workload, client *Client) *Call {
	if s.replacementPeriod > 0 && s.random.IntN(s.replacementPeriod) == 0 {
		return s.commitReplacement(w, client)
	}
	operations := s.drawPurchase()
	call := w.startCommit(client, operations...)
	s.purchases = append(s.purchases, pastPurchase{call, operations})
	return call
}

// drawRefund returns what a recent purchase has taken, which may have been returned already, or else arbitrary bits or a fare.
func (s *seatWorkload) drawRefund() (operations []kv.Operation) {
	if len(s.purchases) > 0 && s.random.IntN(6) > 0 {
		purchase := drawRecent(s.random, s.purchases)
		for _, selection := range purchase.call.Outcome.Selections {
			// The selections of a mismatch are those of another request.
			if purchase.call.Err != nil || selection.OperationIndex >= len(purchase.operations) {
				break
			}
			if requested := purchase.operations[selection.OperationIndex]; requested.Kind == kv.OperationClaimBits {
				operations = append(operations, kv.ReleaseBits(selection.Key, requested.GetBits().UnitBits, requested.GetBits().Mask, selection.Units))
			} else {
				operations = append(operations, kv.Add(selection.Key, -requested.Number))
			}
		}
	}
	switch unitBits, mask := s.drawMask(); {
	case len(operations) > 0:
		return operations
	case s.hasFeature(featureBits) && s.random.IntN(3) > 0:
		return []kv.Operation{kv.ReleaseBits(s.drawCandidate(coachPrefix), unitBits, mask, s.drawUnits())}
	}
	return []kv.Operation{kv.Add(s.drawCandidate(farePrefix), 1+s.random.Int64N(3))}
}

func (s *seatWorkload) commitRefund(w *workload, client *Client) *Call {
	operations := s.drawRefund()
	if s.random.IntN(3) == 0 {
		operations = append(operations, kv.Add(w.drawKey(stockPrefix), w.drawDelta()))
	}
	return w.startCommit(client, operations...)
}

// commitExchange releases and claims in one transaction, in any order.
func (s *seatWorkload) commitExchange(w *workload, client *Client) *Call {
	operations := append(s.drawRefund(), s.drawPurchase()...)
	if s.random.IntN(3) == 0 {
		slices.Reverse(operations)
	}
	return w.startCommit(client, operations...)
}

// commitReplacement usually leaves a row of the expected kind.
func (s *seatWorkload) commitReplacement(w *workload, client *Client) *Call {
	coach, fare := s.drawCandidate(coachPrefix), s.drawCandidate(farePrefix)
	emptyCoach, newFare := kv.Put(coach, s.newCoach()), kv.PutCounter(fare, s.random.Int64N(maxFare), 0, maxFare)
	rareOperation := simcluster.DrawOne(s.random, kv.Delete(coach), kv.Delete(fare), kv.PutCounter(coach, 1, 0, 2), kv.Put(fare, w.newValue()),
		kv.Put(coach, make([]byte, kv.MaxBitRowBytes+1)), kv.Put(coach, append(s.newCoach(), w.newMixedValue()...)))
	return w.startCommit(client, simcluster.DrawOne(s.random, emptyCoach, emptyCoach, emptyCoach, newFare, newFare, rareOperation,
		kv.SetMax(fare, maxFare-s.random.Int64N(3)), kv.CheckAbsent(coach), kv.Delete(w.drawKey(cartPrefix))))
}

func (s *seatWorkload) transactPurchase(w *workload, client *Client) *Call {
	keys := simcluster.DrawOne(s.random, s.drawCandidates(coachPrefix), s.drawCandidates(farePrefix), w.drawKeys(2, walletPrefix, stockPrefix, ticketPrefix))
	operations := simcluster.DrawOne(s.random, s.drawPurchase, s.drawPurchase, s.drawRefund)()
	return w.startTransact(client, keys, func([]kv.Row) []kv.Operation { return operations })
}

// transactUpdate inverts one byte of a coach that it has read, which continues the row for earlier holds.
func (s *seatWorkload) transactUpdate(w *workload, client *Client) *Call {
	key, offset := s.drawCandidate(coachPrefix), s.random.IntN(len(s.newCoach()))
	return w.startTransact(client, []string{key}, func(rows []kv.Row) []kv.Operation {
		if offset >= len(rows[0].Value) {
			return []kv.Operation{kv.Put(key, s.newCoach())}
		}
		value := slices.Clone(rows[0].Value)
		value[offset] = ^value[offset]
		return []kv.Operation{kv.Put(key, value)}
	})
}

func (s *seatWorkload) observeRows(w *workload, client *Client) *Call {
	prefix := simcluster.DrawOne(s.random, coachPrefix, coachPrefix, farePrefix)
	keys := s.drawCandidates(prefix)
	switch s.random.IntN(6) {
	case 0:
		return client.GetBounds(keys...)
	case 1:
		return w.startScan(client, prefix)
	case 2:
		return client.AuditSnapshot(prefix, keys...)
	}
	return client.Read(append(keys, w.drawKey(stockPrefix))...)
}

// checkOut starts a hold, and ends it soon after its answer, or sometimes before.
func (s *seatWorkload) checkOut(w *workload, client *Client) *Call {
	holdID, call := w.getNextTransactionID(), w.startHold(client)
	var endHold func()
	endHold = func() {
		switch {
		case !client.IsRunning() || s.isHealing || call.Outcome.Status == kv.StatusRejected:
		case call.IsDone || s.random.IntN(50) == 0:
			w.endHolds(client, holdID)
		default:
			s.ScheduleAction(s.drawDuration(maxBurstSpread/4), endHold)
		}
	}
	endHold()
	return call
}

// scheduleSales starts sequences of calls that contend for the same seats, and reads that may use a barrier meanwhile.
func (s *seatWorkload) scheduleSales(duration time.Duration) {
	kinds := []callKind{s.commitPurchase, s.commitPurchase, s.commitRefund, s.commitRefund, s.commitExchange, s.transactPurchase}
	if s.workload.hasHolds {
		kinds = append(kinds, s.checkOut, s.checkOut, s.checkOut, s.checkOut, s.transactUpdate)
	}
	for range 1 + s.random.IntN(3) {
		s.ScheduleAction(s.drawDuration(duration), func() {
			client := s.addSkewedClient()
			for range 2 + s.random.IntN(5) {
				s.continueSequence(client, &Call{}, maxSequenceLength/2, kinds...)
			}
		})
		s.ScheduleAction(s.drawDuration(duration), func() {
			s.startUnevenBarrier(func(client *Client) *Call { return client.Read(s.listKeys()...) }, s.commitPurchase, s.commitRefund)
		})
	}
}
