package scan_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestScanWithTagReadsOneShard(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	h.Scan(session.Options{}, session.ScanRequest{Prefix: "order/{" + sessiontest.GetKey(2, "rider") + "}/"}, func(session.ScanPage, error) {})
	sessiontest.RequireEqual(t, "shard", h.TakeRequest(wire.MethodScan).To.GetShard(), 2)
	h.Scan(session.Options{}, session.ScanRequest{Prefix: "order/{rider"}, func(session.ScanPage, error) {})
	h.TakeRequests(wire.MethodScan, sessiontest.ShardCount)
}

func TestScanReturnsEveryKeyInOrderFromShortPages(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		h := sessiontest.NewHarness(t, session.Config{})
		keys := slices.Sorted(maps.Keys(rapid.MapOf(rapid.StringMatching("[a-z]{1,3}"), rapid.Bool()).Draw(r, "keys")))
		request := session.ScanRequest{Limit: rapid.IntRange(1, 20).Draw(r, "limit")}
		var scanned []string
		for hasMore := true; hasMore; {
			h.Scan(session.Options{}, request, func(page session.ScanPage, err error) {
				if err != nil || len(page.Entries) > request.Limit {
					r.Fatalf("page of %d rows with error %v, the limit is %d", len(page.Entries), err, request.Limit)
				}
				for _, entry := range page.Entries {
					scanned = append(scanned, entry.Key)
				}
				request.StartAfter, hasMore = page.NextStartAfter, page.NextStartAfter != ""
			})
			for _, sent := range h.TakeRequests(wire.MethodScan, sessiontest.ShardCount) {
				response := newScanResponse(h, sent, keys, rapid.IntRange(1, sent.Body.(*wire.ScanRequest).Limit).Draw(r, "page length"))
				h.SendResponse(sent, response)
			}
		}
		if !slices.Equal(scanned, keys) {
			r.Fatalf("scanned %v, expected %v", scanned, keys)
		}
	})
}

func newScanResponse(h *sessiontest.Harness, request sessiontest.SentRequest, keys []string, pageLength int) (response wire.Response) {
	for _, key := range keys {
		if key < request.Body.(*wire.ScanRequest).StartKey || h.Router.GetKeyspace().GetShard(key) != request.To.GetShard() {
			continue
		}
		if len(response.StoredRows) == pageLength {
			response.NextKey = cmp.Or(response.NextKey, key)
		} else {
			response.StoredRows = append(response.StoredRows, wire.StoredRow{Key: key, Value: format.AppendRow(nil, &kv.Row{Kind: kv.RowBytes})})
		}
	}
	return response
}
