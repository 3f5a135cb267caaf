// Package deletion deletes the rows with a prefix, in one transaction for each page of a scan.
package deletion

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/session/scan"
	"github.com/puckett-rail/puckett/internal/core/session/transact"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Deletion selects the rows with Prefix and a key above StartAfter whose version is at most Timestamp. No such row
// can be created any more, so a page that runs late or twice deletes nothing else. See journal/prefix-deletion.md.
type Deletion struct {
	Prefix, StartAfter string
	Timestamp          uint64
}

// EncodeToken returns the deletion as an opaque token, which any client of the cluster can continue.
func (d Deletion) EncodeToken(clusterID uint64) []byte {
	token := codec.AppendUint(codec.AppendFixed(nil, clusterID), d.Timestamp)
	return codec.AppendBytes(codec.AppendBytes(token, d.Prefix), d.StartAfter)
}

// DecodeToken is the inverse of Deletion.EncodeToken, for a deletion of prefix. It retains token.
func DecodeToken(token []byte, prefix string, clusterID uint64) (Deletion, error) {
	r := codec.NewReader(token)
	tokenClusterID, deletion := r.ReadFixed(), Deletion{Timestamp: r.ReadUint(), Prefix: r.ReadString(), StartAfter: r.ReadString()}
	switch {
	case r.Finish() != nil:
		return Deletion{}, fmt.Errorf("%w: page_token is malformed, expected the next_page_token of the deletion's previous page", kv.ErrInvalid)
	case tokenClusterID != clusterID || deletion.Prefix != prefix:
		return Deletion{}, fmt.Errorf("%w: page_token belongs to a deletion of the prefix %.40q in cluster %016x, expected %.40q in %016x",
			kv.ErrInvalid, deletion.Prefix, tokenClusterID, prefix, clusterID)
	}
	return deletion, deletion.validateKeys()
}

func (d Deletion) validateKeys() error {
	if d.Prefix == "" {
		return fmt.Errorf("%w: prefix is empty, which would delete every row", kv.ErrInvalid)
	}
	return d.getScanRequest().Validate()
}

func (d Deletion) getScanRequest() scan.Request {
	return scan.Request{Prefix: d.Prefix, StartAfter: d.StartAfter}
}

// Deleter runs deletions.
type Deleter struct {
	router       *exchange.Router
	scanner      *scan.Scanner
	transactions *transact.Runner
}

// NewDeleter returns a Deleter that finds rows with scanner, and deletes them with transactions.
func NewDeleter(router *exchange.Router, scanner *scan.Scanner, transactions *transact.Runner) *Deleter {
	return &Deleter{router: router, scanner: scanner, transactions: transactions}
}

// BeginDeletion deletes nothing. The Timestamp of its result is at least that of every commit that was
// acknowledged before the call, and below that of every transaction that begins after it.
func (d *Deleter) BeginDeletion(options exchange.Options, prefix string, done func(Deletion, error)) {
	deletion, scope := Deletion{Prefix: prefix}, d.router.NewScope(options)
	if err := deletion.validateKeys(); err != nil {
		done(Deletion{}, err)
		return
	}
	d.router.ReadClocks(scope, func(highestClock uint64, err error) {
		if err != nil {
			done(Deletion{}, err)
			return
		}
		deletion.Timestamp = highestClock + exchange.ClockMargin
		request := wire.Request{MinTimestamp: deletion.Timestamp, Body: &wire.BeginDeletionRequest{Prefix: prefix}}
		if mutation.IsActive("deletion-advances-no-clock") {
			request.MinTimestamp = 0
		}
		d.router.CallAllShards(scope, request, func(_ uint64, err error) { done(deletion, err) })
	})
}

// PageCall holds the callbacks of DeletePage.
type PageCall struct {
	// Observe is that of transact.Call.
	Observe func(*transact.AttemptRecord)
	// ObserveAbort is that of transact.Call.
	ObserveAbort func()
	// Done receives a *RefusedError if the transaction was refused or is unknown.
	Done func(DeletedPage, error)
}

// DeletedPage is the result of DeletePage.
type DeletedPage struct {
	// Outcome is that of the transaction. Its status is kv.StatusNotFound if no row had to be deleted.
	Outcome  kv.Outcome
	RowCount int
	// NextStartAfter continues the deletion. It is empty on the last page.
	NextStartAfter string
}

// errNoRowSelected ends the transaction of a page without a commit.
var errNoRowSelected = errors.New("the page has no row to delete")

// pageDeletion is the transaction of one page.
type pageDeletion struct {
	PageCall
	timestamp      uint64
	keys           []string
	nextStartAfter string
	// rowCounts has the number of deletions for the request hash of each attempt.
	rowCounts map[uint64]int
}

// DeletePage deletes the selected rows of one page of a scan. It uses Transact and not version checks,
// which a counter that keeps receiving additions would always fail.
func (d *Deleter) DeletePage(options exchange.Options, transactionID string, deletion Deletion, call PageCall) {
	deadline := d.router.NewScope(options).Deadline
	d.scanner.Scan(options, deletion.getScanRequest(), func(page scan.Page, err error) {
		if err != nil {
			outcome, _ := exchange.GetFailedOutcome(err, false)
			call.Done(DeletedPage{Outcome: outcome}, err)
			return
		}
		p := &pageDeletion{PageCall: call, timestamp: deletion.Timestamp, nextStartAfter: page.NextStartAfter, rowCounts: map[uint64]int{}}
		for _, entry := range page.Entries {
			if p.isSelected(&entry.Row) {
				p.keys = append(p.keys, entry.Key)
			}
		}
		options.Timeout = cmp.Or(deadline-d.router.GetTime(), -1)
		d.transactions.Transact(options, transactionID, transact.Call{Run: p.runAttempt, Observe: p.observeAttempt, ObserveAbort: call.ObserveAbort, Done: p.finishPage})
	})
}

func (d *pageDeletion) isSelected(row *kv.Row) bool {
	return row.Exists() && row.Version.Timestamp <= d.timestamp
}

func (d *pageDeletion) runAttempt(a *transact.Attempt) {
	transact.FetchCommitted(a, d.keys, func(rows []kv.Row, _ error) {
		rowCount := 0
		// After an error there are no rows, and Finish reports that error.
		for index := range rows {
			if d.isSelected(&rows[index]) || mutation.IsActive("deletion-trusts-its-scan") && rows[index].Exists() {
				a.Write(kv.Delete(d.keys[index]))
				rowCount++
			}
		}
		if rowCount == 0 {
			a.Finish(errNoRowSelected)
		} else {
			a.Finish(nil)
		}
	})
}

func (d *pageDeletion) observeAttempt(attempt *transact.AttemptRecord) {
	if d.rowCounts[attempt.RequestHash] = len(attempt.Operations); d.Observe != nil {
		d.Observe(attempt)
	}
}

func (d *pageDeletion) finishPage(outcome kv.Outcome, err error) {
	switch {
	case outcome.Status == kv.StatusCommitted || errors.Is(err, errNoRowSelected):
		d.Done(DeletedPage{Outcome: outcome, RowCount: d.rowCounts[outcome.RequestHash], NextStartAfter: d.nextStartAfter}, nil)
	case err != nil:
		d.Done(DeletedPage{Outcome: outcome}, err)
	default:
		refused := &exchange.RefusedError{Reason: cmp.Or(outcome.Refusal, kv.RefusalTimeout), RetryAfter: outcome.RetryAfter}
		d.Done(DeletedPage{Outcome: outcome}, fmt.Errorf("the deletion of %d rows ended as %v: %w", len(d.keys), outcome.Status, refused))
	}
}
