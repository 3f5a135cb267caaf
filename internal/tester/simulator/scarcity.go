package simulator

import (
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// startScarceSale starts sequences of transactions that ask for more stock than there is, so that its shards defer them.
// Many fail on another key, and some return stock.
func (r *run) startScarceSale() {
	w, sign := r.workload, simcluster.DrawOne[int64](r.random, -1, -1, 1)
	drawLegs := func(sign int64) (operations []kv.Operation) {
		for _, key := range w.drawKeys(3, stockPrefix) {
			operations = append(operations, kv.Add(key, sign*w.stockScale*simcluster.DrawOne[int64](r.random, 1, 1, 1, 2, 3, initialStock)))
		}
		return operations
	}
	drawPurchase := func() []kv.Operation {
		newCheck, transactionID := simcluster.DrawOne(r.random, kv.CheckAbsent, kv.CheckExists, kv.CheckExists), w.getNextTransactionID()
		return append(drawLegs(sign), kv.CheckAbsent("order/"+transactionID), newCheck("account/"+transactionID))
	}
	commitPurchase := func(w *workload, client *Client) *Call { return w.startCommit(client, drawPurchase()...) }
	commitReturn := func(w *workload, client *Client) *Call { return w.startCommit(client, drawLegs(-sign)...) }
	transactPurchase := func(w *workload, client *Client) *Call {
		// Rejected readers of the stock lead to dry runs.
		operations, keys := drawPurchase(), simcluster.DrawOne(r.random, w.drawKeys(2, walletPrefix, mixedPrefix), w.drawKeys(3, stockPrefix))
		return w.startTransact(client, keys, func([]kv.Row) []kv.Operation { return operations })
	}
	client := r.addSkewedClient()
	for range 4 + r.random.IntN(5) {
		r.continueSequence(client, &Call{}, maxSequenceLength, commitPurchase, commitPurchase, commitPurchase, commitReturn, transactPurchase, transactPurchase)
	}
	// Guards reject most readers of one row, so that the others have dry runs, which they pass.
	readKeys := w.drawKeys(1, stockPrefix)
	transactCheck := func(w *workload, client *Client) *Call {
		check := simcluster.DrawOne(r.random, kv.CheckAbsent, kv.CheckExists, kv.CheckExists)("account/" + w.getNextTransactionID())
		operations := []kv.Operation{kv.Add(readKeys[0], -sign*w.stockScale), check}
		return w.startTransact(client, readKeys, func([]kv.Row) []kv.Operation { return operations })
	}
	for range 3 {
		r.continueSequence(client, &Call{}, maxSequenceLength, transactCheck)
	}
}
