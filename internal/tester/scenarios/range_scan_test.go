package scenarios

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// scanAllPages returns "KEY=VALUE" for each row.
func (f *fixture) scanAllPages(options session.Options, request session.ScanRequest) (rows []string, err error) {
	for hasMore := true; hasMore && err == nil; {
		isDone := false
		f.client.GetSession().Scan(options, request, func(page session.ScanPage, pageErr error) {
			f.requireTrue(request.Limit == 0 || len(page.Entries) <= request.Limit, "%+v has %d rows", request, len(page.Entries))
			for _, entry := range page.Entries {
				rows = append(rows, entry.Key+"="+string(entry.Row.Value))
			}
			request, hasMore = request.ContinueAfter(page.GetLastKey())
			isDone, err = true, pageErr
		})
		f.waitUntil("the page arrives", func() bool { return isDone })
	}
	return rows, err
}

func selectRows(rows map[string]string, request session.ScanRequest) (selected []string) {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if strings.HasPrefix(key, request.Prefix) && key > request.StartAfter && (request.EndBefore == "" || key < request.EndBefore) {
			selected = append(selected, key+"="+rows[key])
		}
	}
	if request.IsReverse {
		slices.Reverse(selected)
	}
	return selected
}

// The rows change between the snapshot's barrier and its capture, so that its views have preserved rows.
func TestRangeScansMatchAModel(t *testing.T) {
	c := newConfig(3)
	c.Cluster.MaxPageRowCount = 3
	runScenario(t, c, func(f *fixture) {
		random, rows := rand.New(rand.NewPCG(f.GetTraceHash(), 0)), map[string]string{}
		drawKey := func() string { return fmt.Sprintf("%c/%02d", 'k'+random.IntN(3), random.IntN(30)) }
		changeRows := func(value string) {
			var operations []kv.Operation
			for range 60 {
				if key := drawKey(); random.IntN(3) == 0 {
					delete(rows, key)
					operations = append(operations, kv.Delete(key))
				} else {
					rows[key], operations = value, append(operations, kv.Put(key, []byte(value)))
				}
			}
			f.commitOperations(0, operations...)
		}
		changeRows("before")
		var timestamp uint64
		snapshotRows, captures := maps.Clone(rows), f.DeferMessages(simcluster.MatchName("cut-capture-request"))
		f.client.GetSession().OpenSnapshot(session.Options{}, func(opened uint64, _ error) { timestamp = opened })
		f.waitForMessage(captures)
		changeRows("after")
		captures.Release()
		f.waitUntil("the snapshot is open", func() bool { return timestamp != 0 })

		for range 40 {
			request := session.ScanRequest{
				Prefix: simcluster.DrawOne(random, "", "", "l/", "m/1"), StartAfter: simcluster.DrawOne(random, "", drawKey()),
				EndBefore: simcluster.DrawOne(random, "", drawKey()), Limit: simcluster.DrawOne(random, 0, 1, 2, 7), IsReverse: random.IntN(3) > 0,
			}
			for index, options := range []session.Options{{}, session.AtSnapshot(session.Options{}, timestamp)} {
				actual, err := f.scanAllPages(options, request)
				expected := selectRows([]map[string]string{rows, snapshotRows}[index], request)
				f.requireTrue(err == nil && slices.Equal(actual, expected), "%+v with %+v has %q and the error %v, expected %q", request, options, actual, err, expected)
			}
		}
		f.client.GetSession().CloseSnapshot(session.Options{}, timestamp, func(error) {})
	})
}

// Rule: a reverse scan returns the rows above an in-doubt writer, and none below it.
func TestRangeScanAtAnInDoubtWriter(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		prefix, options := "{"+f.NewKey("tag", 1)+"}", session.Options{Timeout: waitTimeout / 2}
		f.commitOperations(1, kv.Put(prefix+"a", nil), kv.Put(prefix+"b", nil), kv.Put(prefix+"d", nil))
		f.commitInDoubt(kv.Put(prefix+"c", nil))
		rows, err := f.scanAllPages(options, session.ScanRequest{Prefix: prefix, IsReverse: true})
		f.requireTrue(slices.Equal(rows, []string{prefix + "d="}) && exchange.GetRefusal(err) == kv.RefusalInDoubt, "the scan has %q and the error %v, expected row d and then a refusal as in doubt", rows, err)
		rows, err = f.scanAllPages(options, session.ScanRequest{Prefix: prefix, EndBefore: prefix + "c", IsReverse: true})
		f.requireTrue(err == nil && len(rows) == 2, "the scan below the writer has %q and the error %v, expected 2 rows", rows, err)
	})
}

func TestRangeScanMergesShardsUpToTheNearestInDoubtRow(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		var keys, expected []string
		for index := range 10 {
			key := f.NewKey(fmt.Sprintf("row/%d/", index), keyspace.ShardID(1+index%2))
			keys, expected = append(keys, key), append(expected, key+"=")
			f.commitOperations(1, kv.Put(key, nil))
		}
		// The coordinator still answers scans, but its participant does not hear from it.
		decisions := f.DropMessages(matchDecisions)
		f.commitOperations(0, kv.Put(keys[2], nil), kv.Put(keys[6], nil))
		f.DropMessages(simcluster.MatchBetween(getAddresses(f.GetGroup(0)...), getAddresses(f.GetGroup(1)...)))
		f.RunFor(3 * time.Second)
		decisions.Remove()
		for _, limit := range []int{0, 1, 2} {
			request := session.ScanRequest{Prefix: "row/", Limit: limit, IsReverse: true}
			rows, err := f.scanAllPages(session.Options{Timeout: waitTimeout / 2}, request)
			f.requireTrue(slices.Equal(rows, []string{expected[9], expected[8], expected[7]}) && exchange.GetRefusal(err) == kv.RefusalInDoubt,
				"%+v has %q and the error %v, expected rows 9 to 7 and then a refusal as in doubt", request, rows, err)
		}
		f.HealFaults()
	})
}
