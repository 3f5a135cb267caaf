package main

import (
	"context"
	"fmt"

	api "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

// These follow recorder.prefix in keys.
const (
	// auditedPrefix starts the counters that scans and snapshots read during the load.
	auditedPrefix = "audited/"
	// orderPrefix is followed by the last orderSuffixLength characters of the ID, so that a scan can read a sample.
	orderPrefix       = "order/"
	orderSuffixLength = 2
)

// table is a group of numbered counters.
type table struct {
	prefix       string
	rowCount     int
	initialValue int64
}

var (
	ampleStock  = table{auditedPrefix + "ample/", 12, 1 << 40}
	scarceStock = table{auditedPrefix + "scarce/", 6, 100}
	wallets     = table{auditedPrefix + "wallet/", 200, 100_000}
	// registers are written only by read-then-write transactions.
	registers = table{auditedPrefix + "register/", 3, 1 << 40}
	// streamWallets pay for the purchases of batches, so that those do not all conflict.
	streamWallets = table{"wallet/", 2000, 1 << 40}
	// revenue is read only through GetBounds and snapshots, because exact reads would prevent escrow blocks.
	revenue = table{"revenue/", 1, 1}
)

func (r *recorder) formatKey(rows table, index int) string {
	return fmt.Sprint(r.prefix, rows.prefix, index)
}

func (r *recorder) listKeys(tables ...table) (keys []string) {
	for _, rows := range tables {
		for index := range rows.rowCount {
			keys = append(keys, r.formatKey(rows, index))
		}
	}
	return keys
}

func (r *recorder) createCounters(ctx context.Context) error {
	t := r.newTransaction(true)
	for _, rows := range []table{ampleStock, scarceStock, wallets, registers, streamWallets, revenue} {
		for _, key := range r.listKeys(rows) {
			t.replaceCounter(&api.Row{Key: key}, rows.initialValue)
		}
	}
	r.addTrains(t)
	return retryStep(ctx, func() error {
		if status := r.sendCommit(ctx, t); status != verify.StatusCommitted {
			return fmt.Errorf("status is %s", status)
		}
		return nil
	})
}
