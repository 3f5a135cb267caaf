package simulator

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/cut"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// ErrSnapshotFailed ends an audit whose snapshot could not be opened, or was lost on all replicas of a shard.
var ErrSnapshotFailed = errors.New("the snapshot failed")

// auditCall scans all rows and holds of a snapshot, which the checker compares with the history. It then repeats a part
// of them with a scan of a prefix and a read of keys, which must agree.
type auditCall struct {
	client   *Client
	call     *Call
	options  session.Options
	prefix   string
	keys     []string
	snapshot history.Snapshot
	entries  []kv.Entry
	holds    []kv.ActiveHold
}

// AuditSnapshot opens a snapshot, reads all its rows, and closes it.
func (c *Client) AuditSnapshot(prefix string, keys ...string) *Call {
	a := &auditCall{client: c, prefix: prefix, keys: keys}
	a.call, a.options = c.beginRead("snapshot", func(*Call) { a.recordRows() })
	c.session.OpenSnapshot(a.options, func(timestamp uint64, err error) {
		if err != nil {
			a.endAudit(err)
			return
		}
		a.call.Outcome.Timestamp, a.snapshot.Opened, a.options = timestamp, c.scenario.takeHistoryTime(), session.AtSnapshot(a.options, timestamp)
		a.scanRows(session.ScanRequest{Limit: backupPageRowCount}, nil, a.scanPrefix)
	})
	return a.call
}

func (a *auditCall) scanRows(request session.ScanRequest, entries []kv.Entry, done func([]kv.Entry)) {
	a.client.session.Scan(a.options, request, func(page session.ScanPage, err error) {
		next, hasMore := request.ContinueAfter(page.GetLastKey())
		switch entries = append(entries, page.Entries...); {
		case err != nil:
			a.closeSnapshot(err)
		case hasMore:
			a.scanRows(next, entries, done)
		default:
			done(entries)
		}
	})
}

func (a *auditCall) scanPrefix(allEntries []kv.Entry) {
	a.entries = allEntries
	// The number of rows varies the direction and the bound without a random draw.
	request := session.ScanRequest{Prefix: a.prefix, Limit: 2, IsReverse: len(allEntries)%2 == 1}
	if len(allEntries)%3 == 1 {
		request.EndBefore = a.prefix + "2"
	}
	a.scanRows(request, nil, func(entries []kv.Entry) {
		expected := slices.DeleteFunc(slices.Clone(allEntries), func(entry kv.Entry) bool {
			return !strings.HasPrefix(entry.Key, a.prefix) || request.EndBefore != "" && entry.Key >= request.EndBefore
		})
		if request.IsReverse {
			slices.Reverse(expected)
		}
		if !slices.EqualFunc(entries, expected, func(a, b kv.Entry) bool { return reflect.DeepEqual(a, b) }) {
			a.client.scenario.Fail(fmt.Errorf("the snapshot's rows for %+v are %v, expected %v", request, entries, expected))
		}
		a.client.session.Read(a.options, a.keys, a.compareRead)
	})
}

func (a *auditCall) compareRead(result session.ReadResult, err error) {
	for index, row := range result.Rows {
		var expected kv.Row
		if position := slices.IndexFunc(a.entries, func(entry kv.Entry) bool { return entry.Key == a.keys[index] }); position >= 0 {
			expected = a.entries[position].Row
		}
		if !reflect.DeepEqual(row, expected) {
			a.client.scenario.Fail(fmt.Errorf("the snapshot's row %q is %+v in a read, and %+v in a scan", a.keys[index], row, expected))
		}
	}
	if err != nil {
		a.closeSnapshot(err)
		return
	}
	a.scanHolds("")
}

func (a *auditCall) scanHolds(startAfter string) {
	a.client.session.ScanHolds(a.options, startAfter, func(page session.HoldPage, err error) {
		if a.holds = append(a.holds, page.Holds...); err != nil || page.NextStartAfter == "" {
			a.closeSnapshot(err)
		} else {
			a.scanHolds(page.NextStartAfter)
		}
	})
}

func (a *auditCall) closeSnapshot(err error) {
	a.client.session.CloseSnapshot(session.Options{Timeout: cut.CloseTimeout}, a.call.Outcome.Timestamp, func(error) { a.endAudit(err) })
}

func (a *auditCall) endAudit(err error) {
	if err != nil && !errors.Is(err, kv.ErrInvalid) {
		err = fmt.Errorf("%w: %s", ErrSnapshotFailed, err.Error())
	}
	a.client.endCall(a.call, err)
}

func (a *auditCall) recordRows() {
	s, timestamp := a.client.scenario, a.call.Outcome.Timestamp
	for _, entry := range a.entries {
		if s.recorder.RecordBackupRow(timestamp, entry.Key, entry.Row); s.config.History.GetAssets != nil {
			a.snapshot.Assets.Add(s.config.History.GetAssets(entry.Key, entry.Row), 1)
		}
	}
	for index := range a.holds {
		s.recorder.RecordSnapshotHold(timestamp, &a.holds[index])
	}
	s.history.AddBackup(history.Backup{Timestamp: timestamp, Invoked: a.call.interval.Invoked, Snapshot: &a.snapshot})
}

func (w *workload) auditSnapshot(client *Client) *Call {
	prefixes := []string{walletPrefix, stockPrefix, listPrefix, mixedPrefix}
	return client.AuditSnapshot(prefixes[w.random.IntN(len(prefixes))], w.drawKeys(6, prefixes...)...)
}

// GetSession returns the client's session, for one immediate call that the history does not record.
func (c *Client) GetSession() *session.Session {
	c.Wake()
	return c.session
}
