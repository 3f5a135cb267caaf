package session

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

func TestSingleShardReadTakesOneRound(t *testing.T) {
	h := newHarness(t, Config{})
	var result ReadResult
	h.Read(Options{}, []string{"key", "key"}, func(r ReadResult, _ error) { result = r })
	request := h.takeRequest(wire.MethodFetch)
	requireEqual(t, "IsConfirmed", request.IsConfirmed, true)
	h.sendResponse(request, newFetchResponse(3, 12, 0))
	requireEqual(t, "timestamp", result.Timestamp, 12)
	requireEqual(t, "repeated key's counter", result.Rows[1].Counter, 3)
}

func TestReadValidatesAboveAllClocksAndRerunsConflict(t *testing.T) {
	h := newHarness(t, Config{})
	var result ReadResult
	h.Read(Options{}, []string{getKey(2, "key"), getKey(0, "key")}, func(r ReadResult, _ error) { result = r })
	for abortCount, lastResponse := range []wire.Response{newRefusalResponse(kv.RefusalConflict), {}} {
		for _, fetch := range h.takeRequests(wire.MethodFetch, 2) {
			requireEqual(t, "abort count", fetch.AbortCount, abortCount)
			requireEqual(t, "MayDefer", fetch.MayDefer, true)
			shard := fetch.to.GetShard()
			h.sendResponse(fetch, newFetchResponse(int64(shard), 10+uint64(shard), 0))
		}
		validations := h.takeRequests(wire.MethodValidate, 2)
		requireEqual(t, "MinTimestamp", validations[1].MinTimestamp, 13)
		h.sendResponse(validations[0], wire.Response{})
		h.sendResponse(validations[1], lastResponse)
	}
	if result.Timestamp != 13 || result.AttemptCount != 2 || result.Rows[0].Counter != 2 || result.Rows[1].Counter != 0 {
		t.Fatalf("result %+v, expected counters 2 and 0 at timestamp 13 after 2 attempts", result)
	}
}

func TestBoundsFollowKeyOrder(t *testing.T) {
	h := newHarness(t, Config{})
	keys := []string{getKey(1, "a"), getKey(0, "bb"), getKey(1, "cccc")}
	for range 2 {
		var actual []kv.Bounds
		h.GetBounds(Options{}, keys, func(bounds []kv.Bounds, _ error) { actual = slices.Clone(bounds) })
		for _, request := range h.takeRequests(wire.MethodBounds, 2) {
			var response wire.Response
			for _, key := range request.Keys {
				response.Bounds = append(response.Bounds, kv.Bounds{Lowest: int64(key[0])})
			}
			h.sendResponse(request, response)
		}
		for index, key := range keys {
			requireEqual(t, "lowest of "+key, actual[index].Lowest, int64(key[0]))
		}
	}
}

func TestScanWithTagReadsOneShard(t *testing.T) {
	h := newHarness(t, Config{})
	h.Scan(Options{}, ScanRequest{Prefix: "order/{" + getKey(2, "rider") + "}/"}, func(ScanPage, error) {})
	requireEqual(t, "shard", h.takeRequest(wire.MethodScan).to.GetShard(), 2)
	h.Scan(Options{}, ScanRequest{Prefix: "order/{rider"}, func(ScanPage, error) {})
	h.takeRequests(wire.MethodScan, testShardCount)
}

func TestScanReturnsEveryKeyInOrderFromShortPages(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		h := newHarness(t, Config{})
		keys := slices.Sorted(maps.Keys(rapid.MapOf(rapid.StringMatching("[a-z]{1,3}"), rapid.Bool()).Draw(r, "keys")))
		request := ScanRequest{Limit: rapid.IntRange(1, 20).Draw(r, "limit")}
		var scanned []string
		for hasMore := true; hasMore; {
			h.Scan(Options{}, request, func(page ScanPage, err error) {
				if err != nil || len(page.Entries) > request.Limit {
					r.Fatalf("page of %d rows with error %v, the limit is %d", len(page.Entries), err, request.Limit)
				}
				for _, entry := range page.Entries {
					scanned = append(scanned, entry.Key)
				}
				request.StartAfter, hasMore = page.NextStartAfter, page.NextStartAfter != ""
			})
			for _, sent := range h.takeRequests(wire.MethodScan, testShardCount) {
				response := h.newScanResponse(sent, keys, rapid.IntRange(1, sent.Limit).Draw(r, "page length"))
				h.sendResponse(sent, response)
			}
		}
		if !slices.Equal(scanned, keys) {
			r.Fatalf("scanned %v, expected %v", scanned, keys)
		}
	})
}

func (h *harness) newScanResponse(request sentRequest, keys []string, pageLength int) (response wire.Response) {
	for _, key := range keys {
		if key < request.StartKey || h.shardMap.GetShard(key) != request.to.GetShard() {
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
