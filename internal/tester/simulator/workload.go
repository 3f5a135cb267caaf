package simulator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// The key families. Wallets change only by transfers, stock only by additions and new
// maxima, and lists only by appends. A mixed key gets every operation.
const (
	walletPrefix = "wallet/"
	stockPrefix  = "stock/"
	listPrefix   = "list/"
	mixedPrefix  = "mixed/"

	initialBalance = 10
	initialStock   = 5
	maxStock       = 12
	// recentCount is how far back a call may refer to an earlier transaction.
	recentCount = 8
)

func getAssets(key string, row kv.Row) history.Assets {
	if strings.HasPrefix(key, walletPrefix) {
		return history.Assets{Money: row.Counter}
	}
	return history.Assets{}
}

type callKind func(*workload, *Client) *Call

var (
	writeKinds = []callKind{
		(*workload).commitPurchase, (*workload).commitPurchase, (*workload).commitTransfer, (*workload).commitMixed, (*workload).commitToggle,
		(*workload).commitResize, (*workload).transactTransfer, (*workload).transactStock, (*workload).transactAppend, (*workload).transactMixed,
	}
	otherKinds = []callKind{
		(*workload).readKeys, (*workload).readKeys, (*workload).readBounds, (*workload).scanPrefix,
		(*workload).repeatTransaction, (*workload).reuseTransactionID, (*workload).queryOutcome, (*workload).takeBackup,
		(*workload).auditSnapshot, (*workload).callWithMinTimestamp, (*workload).readWithWrongMinTimestamp,
	}
)

// workload starts random calls on a few contended keys.
type workload struct {
	scenario *Scenario
	random   *rand.Rand
	// idPrefix separates the transaction IDs of two workloads on one cluster.
	idPrefix string
	// keySuffix depends on the seed, and moves the keys between shards.
	keySuffix uint64
	// keyCount is the number of keys of each family.
	keyCount int
	// stockScale multiplies the stock rows and their maxima.
	stockScale int64
	kinds      []callKind
	// transactions has the ID of each earlier transaction, with the function that starts it again.
	transactions []pastTransaction
	// reads has the earlier calls that read a mixed key first, as a source of versions.
	reads      []pastRead
	hasHolds   bool
	holdIDs    []string
	valueCount int
	// drawHeldOperations is nil in a run without seats.
	drawHeldOperations func() []kv.Operation
}

type pastTransaction struct {
	id    string
	start func(*Client) *Call
}

type pastRead struct {
	key  string
	call *Call
}

// newWorkload enables a random subset of the kinds of call, so that some runs repeat a few often.
func newWorkload(scenario *Scenario, random *rand.Rand) *workload {
	w := &workload{scenario: scenario, random: random, keyCount: simcluster.DrawOne(random, 1, 2, 2, 3, 5), stockScale: 1}
	w.keySuffix = simcluster.GetFeatureSeed(scenario.config.Cluster.Seed, "key suffix") % 16
	if random.IntN(2) == 0 {
		w.stockScale = simcluster.DrawOne[int64](random, 2, 10, 30, 100)
	}
	for _, kinds := range [][]callKind{writeKinds, otherKinds} {
		for _, index := range random.Perm(len(kinds))[:1+random.IntN(len(kinds))] {
			w.kinds = append(w.kinds, kinds[index])
		}
	}
	return w
}

func (w *workload) getKey(prefix string, index int) string {
	return fmt.Sprintf("%s%d-%d", prefix, index, w.keySuffix)
}

func (w *workload) loadRows(client *Client) *Call {
	var operations []kv.Operation
	for index := range w.keyCount {
		operations = append(operations,
			kv.PutCounter(w.getKey(walletPrefix, index), initialBalance, 0, math.MaxInt64),
			kv.PutCounter(w.getKey(stockPrefix, index), w.stockScale*initialStock, 0, w.stockScale*maxStock))
	}
	client.Inflow = history.Assets{Money: int64(w.keyCount) * initialBalance}
	return client.Commit(w.idPrefix+"load", operations...)
}

func (w *workload) startCall(client *Client) *Call {
	return simcluster.DrawOne(w.random, w.kinds...)(w, client)
}

func (w *workload) drawKey(prefixes ...string) string {
	return w.getKey(simcluster.DrawOne(w.random, prefixes...), w.random.IntN(w.keyCount))
}

// drawKeys returns 1 to limit distinct keys, in random order.
func (w *workload) drawKeys(limit int, prefixes ...string) []string {
	var keys []string
	for range 1 + w.random.IntN(limit) {
		if key := w.drawKey(prefixes...); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (w *workload) drawDelta() int64 {
	return simcluster.DrawOne[int64](w.random, -4, -2, -1, -1, 0, 1, 1, 2, 4)
}

func (w *workload) newValue() []byte {
	w.valueCount++
	return fmt.Append(nil, w.valueCount, ",")
}

// newMixedValue pads every third value to a size that the lock table omits from the rows that it loads.
func (w *workload) newMixedValue() []byte {
	const paddedBytes = 3 << 10
	if w.valueCount%3 == 0 {
		return fmt.Appendf(nil, "%*s", paddedBytes, w.newValue())
	}
	return w.newValue()
}

func (w *workload) drawMixedOperation() kv.Operation {
	key := w.drawKey(mixedPrefix)
	switch w.random.IntN(17) {
	case 0:
		return kv.Put(key, w.newMixedValue())
	case 1, 2:
		return kv.PutCounter(key, w.random.Int64N(6), 0, 4+w.random.Int64N(6))
	case 3, 4:
		return kv.Add(key, w.drawDelta())
	case 5, 6, 7:
		return kv.AddOrCreate(key, w.drawDelta(), -3, 6)
	case 8:
		return kv.Delete(key)
	case 9:
		return kv.CheckAbsent(key)
	case 12, 13:
		// Two of these additions overflow.
		return kv.AddOrCreate(key, simcluster.DrawOne[int64](w.random, math.MinInt64, math.MaxInt64-2, math.MaxInt64), math.MinInt64, math.MaxInt64)
	case 14:
		return kv.SetCounter(key, w.random.Int64N(8))
	case 15, 16:
		minimum, maximum := w.random.Int64N(5)-2, 2+w.random.Int64N(6)
		return simcluster.DrawOne(w.random, kv.SetBounds(key, minimum, maximum), kv.SetMin(key, minimum), kv.SetMax(key, maximum))
	case 10:
		if len(w.reads) > 0 {
			if read := drawRecent(w.random, w.reads); len(read.call.Rows) > 0 && read.call.Rows[0].Exists() {
				return kv.CheckVersion(read.key, read.call.Rows[0].Version)
			}
		}
	}
	return kv.CheckExists(key)
}

func (w *workload) drawMixedOperations() []kv.Operation {
	var operations []kv.Operation
	for range 1 + w.random.IntN(3) {
		operations = append(operations, w.drawMixedOperation())
	}
	if w.random.IntN(3) == 0 {
		operations = append(operations, kv.Add(w.drawKey(stockPrefix), w.drawDelta()))
	}
	return operations
}

func drawRecent[T any](random *rand.Rand, elements []T) T {
	return simcluster.DrawOne(random, elements[max(len(elements)-recentCount, 0):]...)
}

func (w *workload) getNextTransactionID() string {
	if w.scenario.config.Transaction.OutcomeRetention > 0 && len(w.transactions)%4 != 0 {
		return w.scenario.NewUUIDv7(len(w.transactions))
	}
	return fmt.Sprint(w.idPrefix, "t", len(w.transactions))
}

func (w *workload) startTransaction(client *Client, start func(client *Client, id string) *Call) *Call {
	id := w.getNextTransactionID()
	w.transactions = append(w.transactions, pastTransaction{id, func(client *Client) *Call { return start(client, id) }})
	return start(client, id)
}

func (w *workload) startCommit(client *Client, operations ...kv.Operation) *Call {
	return w.startTransaction(client, func(client *Client, id string) *Call { return client.Commit(id, operations...) })
}

// startTransact fetches keys in one round or in two.
func (w *workload) startTransact(client *Client, keys []string, decide func([]kv.Row) []kv.Operation) *Call {
	transaction := Transaction{Rounds: [][]string{keys}, Decide: decide}
	if split := w.random.IntN(len(keys)); split > 0 {
		transaction.Rounds = [][]string{keys[:split], keys[split:]}
	}
	if len(w.transactions)%2 == 0 {
		transaction.Fingerprint = fmt.Sprint(keys)
	}
	transaction.ThinkTime = simcluster.DrawOne(w.random, 0, 0, 0, time.Millisecond, 10*time.Millisecond, 40*time.Millisecond)
	return w.startTransaction(client, func(client *Client, id string) *Call { return client.Transact(id, transaction) })
}

func (w *workload) commitPurchase(client *Client) *Call {
	operations := []kv.Operation{w.newOrder()}
	for range 1 + w.random.IntN(3) {
		operations = append(operations, kv.Add(w.drawKey(stockPrefix), w.drawDelta()))
	}
	return w.startCommit(client, operations...)
}

func (w *workload) commitTransfer(client *Client) *Call {
	amount := 1 + w.random.Int64N(initialBalance)
	return w.startCommit(client, kv.Add(w.drawKey(walletPrefix), -amount), kv.Add(w.drawKey(walletPrefix), amount))
}

func (w *workload) commitMixed(client *Client) *Call {
	return w.startCommit(client, w.drawMixedOperations()...)
}

// commitToggle creates or deletes a row, so that a reader often sees it absent before and after.
func (w *workload) commitToggle(client *Client) *Call {
	key := w.getKey(mixedPrefix, 0)
	return w.startCommit(client, simcluster.DrawOne(w.random, kv.Put(key, w.newMixedValue()), kv.Delete(key), kv.Delete(key)))
}

// commitResize changes the maximum of a stock row, while additions to it are undecided.
func (w *workload) commitResize(client *Client) *Call {
	return w.startCommit(client, kv.SetMax(w.drawKey(stockPrefix), w.stockScale*(initialStock+w.random.Int64N(maxStock))))
}

// commitInsert writes only on the shard of its ID, so that it does not advance any other clock.
func (w *workload) commitInsert(client *Client) *Call { return w.startCommit(client, w.newOrder()) }

// commitLocalDelta adds to a stock row with an ID of the same shard, so that it does not advance any other clock.
func (w *workload) commitLocalDelta(client *Client) *Call {
	key := w.drawKey(stockPrefix)
	return client.Commit(w.scenario.NewKey("local", w.scenario.shards.GetShard(key)), kv.Add(key, w.drawDelta()))
}

func (w *workload) listKeys(prefix string) (keys []string) {
	for index := range w.keyCount {
		keys = append(keys, w.getKey(prefix, index))
	}
	return keys
}

func (w *workload) newOrder() kv.Operation {
	return kv.Put("order/{"+w.getNextTransactionID()+"}", w.newValue())
}

// transactTransfer overwrites both balances, so that a lost update changes the total.
func (w *workload) transactTransfer(client *Client) *Call {
	keys, amount := w.drawKeys(3, walletPrefix), 1+w.random.Int64N(initialBalance)
	return w.startTransact(client, keys, func(rows []kv.Row) []kv.Operation {
		if len(rows) < 2 || rows[0].Counter < amount {
			return nil
		}
		return []kv.Operation{
			kv.PutCounter(keys[0], rows[0].Counter-amount, 0, math.MaxInt64), kv.PutCounter(keys[1], rows[1].Counter+amount, 0, math.MaxInt64),
		}
	})
}

func (w *workload) transactStock(client *Client) *Call {
	keys := w.drawKeys(2, stockPrefix)
	operations := []kv.Operation{kv.Add(keys[0], w.drawDelta()), kv.Add(w.drawKey(stockPrefix), w.drawDelta())}[:1+w.random.IntN(2)]
	return w.startTransact(client, keys, func([]kv.Row) []kv.Operation { return operations })
}

// transactAppend leaves some of the lists that it reads unchanged, which invites write skew.
func (w *workload) transactAppend(client *Client) *Call {
	keys := w.drawKeys(3, listPrefix)
	writeCount := 1 + w.random.IntN(len(keys))
	return w.startTransact(client, keys, func(rows []kv.Row) (operations []kv.Operation) {
		for index := range writeCount {
			operations = append(operations, kv.Put(keys[index], slices.Concat(rows[index].Value, w.newValue())))
		}
		return operations
	})
}

func (w *workload) transactMixed(client *Client) *Call {
	keys, operations := w.drawKeys(3, mixedPrefix, mixedPrefix, stockPrefix), w.drawMixedOperations()
	declinedKind := kv.RowKind(w.random.IntN(8))
	return w.startTransact(client, keys, func(rows []kv.Row) []kv.Operation {
		if rows[0].Kind == declinedKind {
			return nil
		}
		return operations
	})
}

func (w *workload) readKeys(client *Client) *Call {
	keys := w.drawKeys(4, walletPrefix, stockPrefix, listPrefix, mixedPrefix)
	call := client.Read(keys...)
	if strings.HasPrefix(keys[0], mixedPrefix) {
		w.reads = append(w.reads, pastRead{keys[0], call})
	}
	return call
}

func (w *workload) readBounds(client *Client) *Call {
	return client.GetBounds(w.drawKeys(3, walletPrefix, stockPrefix, mixedPrefix)...)
}

func (w *workload) scanPrefix(client *Client) *Call {
	return w.startScan(client, simcluster.DrawOne(w.random, "", "order/", stockPrefix, mixedPrefix))
}

func (w *workload) startScan(client *Client, prefix string) *Call {
	request := session.ScanRequest{Prefix: prefix, Limit: simcluster.DrawOne(w.random, 1, 3, 100)}
	if w.random.IntN(3) == 0 {
		request.StartAfter = w.getKey(request.Prefix, 0)
	}
	return client.Scan(request)
}

// drawTransaction returns a recent transaction, which may still be running.
func (w *workload) drawTransaction(client *Client) pastTransaction {
	if len(w.transactions) == 0 {
		w.commitPurchase(client)
	}
	return drawRecent(w.random, w.transactions)
}

func (w *workload) repeatTransaction(client *Client) *Call {
	return w.drawTransaction(client).start(client)
}

func (w *workload) reuseTransactionID(client *Client) *Call {
	return client.Commit(w.drawTransaction(client).id, kv.Put(w.drawKey(mixedPrefix), w.newValue()))
}

func (w *workload) queryOutcome(client *Client) *Call {
	return client.queryOutcome(w.drawTransaction(client).id, w.random.IntN(2) == 0)
}

func (w *workload) takeBackup(client *Client) *Call { return client.Backup() }
