// Command accounting is an example consumer of a change feed. It prints a confirmation for each order at
// least once, where a real service would send an e-mail, and counts each order exactly once in a ledger file.
// It logs each value that is not an order of package rail, and counts those separately.
// Without the ledger file it counts from zero and acknowledges what it reads, so always pass the same -ledger.
// It does not subtract refunds.
//
//	puckett feed create orders --prefix order/
//	go run ./examples/accounting -ledger ledger.json
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// ledger has the cursor together with the totals up to it, so a crash can neither lose nor repeat an order.
// With a database, update both in one of its transactions.
type ledger struct {
	Cursor     string `json:"cursor"`
	OrderCount int64  `json:"order_count"`
	Cents      int64  `json:"cents"`
	// SkippedCount is the number of values under rail.OrderPrefix that are not in the format of rail.Order.
	SkippedCount int64 `json:"skipped_count"`
}

func main() {
	clusterPath := flag.String("cluster", os.Getenv("PUCKETT_CLUSTER"), "cluster file")
	ledgerPath := flag.String("ledger", "ledger.json", "file with the totals and the cursor")
	partition := flag.Int("partition", 0, "partition of the feed, if it has several; each needs its own ledger")
	flag.Parse()
	store, err := client.Open(*clusterPath, client.Config{})
	for err == nil {
		err = processOrders(context.Background(), store, client.FeedPosition{Name: "orders", Partition: *partition}, *ledgerPath, os.Stdout)
		if _, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
			log.Printf("retrying: %v", err)
			time.Sleep(time.Second)
			err = nil
		}
	}
	log.Fatal(err)
}

// processOrders resumes from the ledger at ledgerPath, and runs until an error.
func processOrders(ctx context.Context, store *client.Client, position client.FeedPosition, ledgerPath string, confirmations io.Writer) error {
	totals, err := loadLedger(ledgerPath)
	if err != nil {
		return err
	}
	position.Cursor = totals.Cursor
	subscription, err := store.Subscribe(ctx, position)
	for err == nil {
		var batch kv.FeedBatch
		if batch, err = subscription.Next(ctx); err == nil {
			err = totals.addBatch(&batch, confirmations)
		}
		if err == nil {
			err = totals.saveLedger(ledgerPath)
		}
		// The acknowledgement comes last, because it discards the transactions.
		if err == nil {
			err = store.AcknowledgeFeed(ctx, batch.Cursor)
		}
	}
	return err
}

func (l *ledger) addBatch(batch *kv.FeedBatch, confirmations io.Writer) error {
	for _, transaction := range batch.Transactions {
		for _, operation := range transaction.Operations {
			if operation.Kind != kv.OperationPut || !strings.HasPrefix(operation.Key, rail.OrderPrefix) {
				continue
			}
			order, err := rail.ParseOrder(operation.Value)
			if err != nil {
				// An error would recur at every start, because the cursor could not pass this transaction.
				log.Printf("skipping key %q: %v", operation.Key, err)
				l.SkippedCount++
				continue
			}
			if _, err := fmt.Fprintf(confirmations, "order %q: %d seats for %q\n", transaction.TransactionID, order.GetSeatCount(), order.WalletKey); err != nil {
				return err
			}
			l.OrderCount, l.Cents = l.OrderCount+1, l.Cents+order.Amount
		}
	}
	l.Cursor = batch.Cursor
	return nil
}

func loadLedger(path string) (l ledger, _ error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return l, err
	}
	err = json.Unmarshal(content, &l)
	return l, err
}

// saveLedger replaces the file atomically and durably.
func (l *ledger) saveLedger(path string) error {
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(l), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
