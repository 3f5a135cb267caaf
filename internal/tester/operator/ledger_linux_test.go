package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/kv"
)

const (
	accountCount, coachCount, seatsPerCoach = 256, 256, 1024
	maxBalance                              = 1 << 40
	buyerCount                              = 12
	purchaseInterval                        = 40 * time.Millisecond
)

// purchase moves one unit between two accounts, claims one seat and stores an order.
type purchase struct {
	id                        string
	buyer                     int
	payer, payee, coach, seat int
}

func formatAccountKey(index int) string { return "account/" + strconv.Itoa(index) }
func formatCoachKey(index int) string   { return "coach/" + strconv.Itoa(index) }
func (p *purchase) getOrderKey() string { return "order/" + p.id }

// ledger is the load. Its buyers repeat each ID until its outcome is final, so it knows the exact content of the store.
type ledger struct {
	// store has the cluster file of the first start.
	store      *client.Client
	buyers     sync.WaitGroup
	isStopping atomic.Bool

	mutex sync.Mutex
	// purchases is in the order of the confirmations.
	purchases []purchase
	// unfinishedCalls has the last answer to each buyer that has not stopped.
	unfinishedCalls map[int]string
	violation       error
}

// startLedger creates the rows, and starts buyers that run until requestStop or the end of ctx.
func startLedger(ctx context.Context, directory string, seed uint64) (*ledger, error) {
	store, err := client.Open(directory, client.Config{Timeout: 10 * time.Second})
	if err != nil {
		return nil, err
	}
	l := &ledger{store: store, unfinishedCalls: map[int]string{}}
	for key, row := range buildExpectedRows(nil) {
		operation := kv.Put(key, row.Value)
		if row.Value == nil {
			operation = kv.PutCounter(key, 0, -maxBalance, maxBalance)
		}
		l.buyers.Go(func() { l.commitUntilFinal(ctx, 0, "create-"+key, operation) })
	}
	l.buyers.Wait()
	for buyer := range buyerCount {
		l.unfinishedCalls[buyer] = "no answer"
	}
	for buyer := range buyerCount {
		l.buyers.Go(func() { l.runBuyer(ctx, buyer, rand.New(rand.NewPCG(seed, uint64(buyer)))) })
	}
	return l, nil
}

func (l *ledger) runBuyer(ctx context.Context, buyer int, random *rand.Rand) {
	for index := 0; !l.isStopping.Load() && retry.Sleep(ctx, purchaseInterval) == nil; index++ {
		p := purchase{id: fmt.Sprintf("%d-%d", buyer, index), buyer: buyer, payer: random.IntN(accountCount), coach: random.IntN(coachCount)}
		p.payee = (p.payer + 1 + random.IntN(accountCount-1)) % accountCount
		outcome := l.commitUntilFinal(ctx, buyer, p.id, kv.Add(formatAccountKey(p.payer), -1), kv.Add(formatAccountKey(p.payee), 1),
			kv.ClaimBits([]string{formatCoachKey(p.coach)}, 8, 1, 1, seatsPerCoach), kv.Put(p.getOrderKey(), []byte(p.id)))
		if outcome.Status != kv.StatusCommitted {
			break
		}
		p.seat = outcome.Selections[0].Units[0]
		l.mutex.Lock()
		l.purchases = append(l.purchases, p)
		l.mutex.Unlock()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.unfinishedCalls, buyer)
}

// commitUntilFinal records a violation for a final outcome that is no commit, because all operations can succeed.
func (l *ledger) commitUntilFinal(ctx context.Context, buyer int, id string, operations ...kv.Operation) (outcome kv.Outcome) {
	// The only error is the end of ctx.
	_ = retry.RunUntilSuccess(ctx, pollInterval, func() (err error) {
		outcome, err = l.store.Commit(ctx, id, operations...)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		switch {
		case err != nil || !hasFinalAnswer(outcome):
			l.unfinishedCalls[buyer] = fmt.Sprintf("%s has the status %v, the refusal %v and the error %v", id, outcome.Status, outcome.Refusal, err)
			return errors.New(l.unfinishedCalls[buyer])
		case outcome.Status != kv.StatusCommitted:
			l.violation = fmt.Errorf("transaction %s has the outcome %+v, expected a commit", id, outcome)
		}
		return nil
	})
	return outcome
}

func (l *ledger) getConfirmedCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.purchases)
}

// checkProgress fails unless each buyer has a confirmation after the first initialCount ones.
func (l *ledger) checkProgress(initialCount int) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.violation != nil {
		return retry.MarkPermanent(l.violation)
	}
	waitingBuyers := maps.Clone(l.unfinishedCalls)
	for _, p := range l.purchases[initialCount:] {
		delete(waitingBuyers, p.buyer)
	}
	if len(waitingBuyers) > 0 {
		return fmt.Errorf("buyers have no new confirmation; their last failures are %v", waitingBuyers)
	}
	return nil
}

// requestStop fails until each buyer has received its last confirmation.
func (l *ledger) requestStop() error {
	l.isStopping.Store(true)
	return l.checkProgress(l.getConfirmedCount())
}

// buildExpectedRows returns the rows after purchases. Only a counter has no Value.
func buildExpectedRows(purchases []purchase) map[string]*kv.Row {
	rows := map[string]*kv.Row{}
	for index := range accountCount {
		rows[formatAccountKey(index)] = &kv.Row{}
	}
	for index := range coachCount {
		rows[formatCoachKey(index)] = &kv.Row{Value: make([]byte, seatsPerCoach)}
	}
	for _, p := range purchases {
		rows[formatAccountKey(p.payer)].Counter--
		rows[formatAccountKey(p.payee)].Counter++
		// A seat that was sold twice gets a value that no claim stores.
		rows[formatCoachKey(p.coach)].Value[p.seat]++
		rows[p.getOrderKey()] = &kv.Row{Value: []byte(p.id)}
	}
	return rows
}

// verifyRows requires that rows is exactly the result of the first requiredCount purchases and of some later ones. The buyers must have stopped.
func (l *ledger) verifyRows(rows map[string]kv.Row, requiredCount int) error {
	var included []purchase
	for index, p := range l.purchases {
		if _, exists := rows[p.getOrderKey()]; exists {
			included = append(included, p)
		} else if index < requiredCount {
			return fmt.Errorf("the order of the confirmed purchase %s is absent; it is number %d of %d required ones", p.id, index+1, requiredCount)
		}
	}
	expectedRows := buildExpectedRows(included)
	for key, expected := range expectedRows {
		if row, exists := rows[key]; !exists || row.Counter != expected.Counter || !bytes.Equal(row.Value, expected.Value) {
			return fmt.Errorf("row %s is %+v, expected the counter %d and the value %v", key, row, expected.Counter, expected.Value)
		}
	}
	if len(rows) != len(expectedRows) {
		return fmt.Errorf("the store has %d rows, expected %d", len(rows), len(expectedRows))
	}
	return nil
}

// verifyOutcomes requires that store has the outcomes of the first requiredCount purchases, without which a retry would commit again.
func (l *ledger) verifyOutcomes(ctx context.Context, store *client.Client, requiredCount int) error {
	const concurrency = 256
	var queries errgroup.Group
	queries.SetLimit(concurrency)
	for _, p := range l.purchases[:requiredCount] {
		queries.Go(func() error {
			switch outcome, err := store.GetOutcome(ctx, p.id); {
			case err != nil || !hasFinalAnswer(outcome):
				return errors.Join(fmt.Errorf("the query of the outcome of %s has the status %v", p.id, outcome.Status), err)
			case outcome.Status != kv.StatusCommitted || !slices.Equal(outcome.Selections[0].Units, []int{p.seat}):
				return retry.MarkPermanent(fmt.Errorf("the outcome of the confirmed purchase %s is %+v, expected a commit with seat %d", p.id, outcome, p.seat))
			}
			return nil
		})
	}
	return queries.Wait()
}

func hasFinalAnswer(outcome kv.Outcome) bool {
	return outcome.Status != kv.StatusUnknown && outcome.Status != kv.StatusRefused
}

func scanRows(ctx context.Context, store *client.Client) (map[string]kv.Row, error) {
	rows := map[string]kv.Row{}
	for request := (client.ScanRequest{Limit: 1000}); ; {
		page, err := store.Scan(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			rows[entry.Key] = entry.Row
		}
		if request.StartAfter = page.NextStartAfter; request.StartAfter == "" {
			return rows, nil
		}
	}
}
