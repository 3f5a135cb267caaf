package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// deletedPrefix is the key family of deletions by prefix. Its rows are counters, and the maximum of each identifies its put.
const deletedPrefix = "deleted/"

// firstPutMaximum is the maximum of the first put.
const firstPutMaximum = 1000

// BeginDeletion starts session.Session.BeginDeletion, and stores its result in deletion.
func (c *Client) BeginDeletion(prefix string, deletion *session.Deletion) *Call {
	call, options := c.beginRead("begin deletion "+prefix, func(*Call) {})
	c.session.BeginDeletion(options, prefix, func(result session.Deletion, err error) {
		*deletion = result
		c.endCall(call, err)
	})
	return call
}

// DeletePage starts session.Session.DeletePage. Call.Rows has the rows that any of its attempts asked to delete.
func (c *Client) DeletePage(transactionID string, deletion session.Deletion) *Call {
	call, options, done := c.beginOutcomeCall("delete page", transactionID)
	record := history.Transact{TransactionID: transactionID}
	call.record = func() {
		if record.Interval, record.Outcome = call.interval, call.Outcome; call.Outcome.Status == kv.StatusNotFound {
			record.Outcome = kv.Outcome{Status: kv.StatusRefused}
		}
		c.recordTransact(call, &record)
	}
	c.session.DeletePage(options, transactionID, deletion, session.DeletePageCall{
		Observe: func(attempt *session.AttemptRecord) {
			record.Attempts = append(record.Attempts, history.Attempt{Hash: attempt.RequestHash, Reads: attempt.Reads, Operations: attempt.Operations})
			for _, read := range attempt.Reads {
				if slices.ContainsFunc(attempt.Operations, func(operation kv.Operation) bool { return operation.Key == read.Key }) {
					call.Rows = append(call.Rows, read.Row)
				}
			}
		},
		ObserveAbort: call.markAborting,
		Done: func(page session.DeletedPage, err error) {
			call.Page.NextStartAfter = page.NextStartAfter
			done(page.Outcome, err)
		},
	})
	return call
}

// deletionWorkload deletes a prefix while its rows are put and changed, and compares the results with the real-time order.
type deletionWorkload struct {
	*run
	puts      []*Call
	pageCount int
}

// enableDeletions adds deletions by prefix to the workload.
func (r *run) enableDeletions() {
	d := &deletionWorkload{run: r}
	r.workload.kinds = append(r.workload.kinds, d.putRow, d.putRow, d.addToRow, d.deletePrefix)
}

func (d *deletionWorkload) putRow(w *workload, client *Client) *Call {
	put := kv.PutCounter(w.drawKey(deletedPrefix), 0, 0, firstPutMaximum+int64(len(d.puts)))
	// Other calls repeat the workload's own IDs.
	transactionID := fmt.Sprint("put", len(d.puts))
	if w.random.IntN(2) == 0 {
		d.puts = append(d.puts, client.Commit(transactionID, put))
	} else {
		d.puts = append(d.puts, client.Transact(transactionID, Transaction{Rounds: [][]string{{put.Key}}, Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{put} }}))
	}
	return d.puts[len(d.puts)-1]
}

func (*deletionWorkload) addToRow(w *workload, client *Client) *Call {
	return w.startCommit(client, kv.Add(w.drawKey(deletedPrefix), 1))
}

func (d *deletionWorkload) deletePrefix(_ *workload, client *Client) *Call {
	var deletion session.Deletion
	begin := client.BeginDeletion(deletedPrefix, &deletion)
	begin.onDone = func() {
		// The later pages are requests that were repeated or delayed.
		for _, delay := range []time.Duration{0, d.drawDuration(maxBurstSpread), d.drawDuration(time.Second)} {
			d.ScheduleAction(delay, func() {
				if begin.Err == nil && !d.isHealing {
					d.deletePage(simcluster.DrawOne(d.random, d.activeClients...), begin, deletion)
				}
			})
		}
	}
	return begin
}

func (d *deletionWorkload) deletePage(client *Client, begin *Call, deletion session.Deletion) {
	d.pageCount++
	page := client.DeletePage(fmt.Sprint("page", d.pageCount), deletion)
	page.onDone = func() {
		for _, row := range page.Rows {
			if put := d.puts[row.Max-firstPutMaximum]; put.interval.Invoked > begin.interval.Completed {
				d.Fail(fmt.Errorf("%s asked to delete the row of %s, which was invoked after the deletion had begun", page.name, put.name))
			}
		}
		switch deletion.StartAfter = page.Page.NextStartAfter; {
		case page.Err != nil || d.isHealing:
		case deletion.StartAfter != "":
			d.deletePage(client, begin, deletion)
		default:
			d.checkRemainingRows(client, begin, page)
		}
	}
}

func (d *deletionWorkload) checkRemainingRows(client *Client, begin, page *Call) {
	scan := client.Scan(session.ScanRequest{Prefix: deletedPrefix})
	scan.onDone = func() {
		for _, entry := range scan.Page.Entries {
			if put := d.puts[entry.Row.Max-firstPutMaximum]; put.Outcome.Status == kv.StatusCommitted && put.interval.Completed < begin.interval.Invoked {
				d.Fail(fmt.Errorf("%s kept the row of %s, which was acknowledged before the deletion began", page.name, put.name))
			}
		}
	}
}
