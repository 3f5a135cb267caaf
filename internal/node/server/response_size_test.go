package server_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// The caller cannot choose the size of these responses.
func TestPagedResponsesFitTheDefaultLimitOfGRPC(t *testing.T) {
	t.Parallel()
	config := clustertest.Start(t, 5).GetConfig()
	e, c := newEndpoint(t, config), clienttest.Open(t, config.Path)
	service := puckettv1connect.NewStoreServiceClient(e.httpClient, e.baseURL, connect.WithReadMaxBytes(4<<20))
	t.Run("ReadFeed", func(t *testing.T) { testLargeFeedTransactions(t, c, service) })
	t.Run("Scan", func(t *testing.T) { testLargeScan(t, c, service) })
	t.Run("ScanHolds", func(t *testing.T) { testLargeHoldScan(t, c, service) })
}

// testLargeFeedTransactions checks new feeds until one has had to divide the transactions of a timestamp.
func testLargeFeedTransactions(t *testing.T, c *client.Client, service puckettv1connect.StoreServiceClient) {
	const maxFeedCount = 20
	for feedNumber := range maxFeedCount {
		timestamps := checkLargeFeedTransactions(t, c, service, feedNumber)
		if slices.Min(timestamps) == slices.Max(timestamps) {
			return
		}
		t.Logf("feed %d has the timestamps %v", feedNumber, timestamps)
		requireNoError(t, c.DeleteFeed(t.Context(), "f"))
	}
	t.Errorf("none of %d feeds has only equal timestamps", maxFeedCount)
}

// checkLargeFeedTransactions stores no cursor, so it advances only by its acknowledgements. It returns the commit timestamps.
func checkLargeFeedTransactions(t *testing.T, c *client.Client, service puckettv1connect.StoreServiceClient, feedNumber int) []uint64 {
	// The creation leaves all clocks equal, so the next transactions of different shards have one timestamp.
	requireNoError(t, c.CreateFeed(t.Context(), kv.Feed{Name: "f"}))
	var expected, actual []string
	timestamps := map[string]uint64{}
	for number := 0; len(expected) < 3; number++ {
		transactionID := fmt.Sprintf("%d-%04d", feedNumber, number)
		if shard := keyspace.NewInitialMap(c.GetShardCount()).GetTransactionShard(transactionID); int(shard) != len(expected) {
			continue
		}
		var puts []kv.Operation
		for index := range 8 {
			puts = append(puts, kv.Put(fmt.Sprintf("{%s}%d", transactionID, index), make([]byte, 250_000)))
		}
		outcome, err := c.Commit(t.Context(), transactionID, puts...)
		requireNoError(t, err)
		expected, timestamps[transactionID] = append(expected, transactionID), outcome.Timestamp
	}
	// A clock may have advanced meanwhile, and the feed is in the order of timestamps.
	slices.SortStableFunc(expected, func(a, b string) int { return cmp.Compare(timestamps[a], timestamps[b]) })
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for hasReachedPresent := false; !hasReachedPresent && len(actual) <= len(expected); {
		batch, err := service.ReadFeed(ctx, &puckettv1.ReadFeedRequest{Name: "f"})
		requireNoError(t, err)
		for _, transaction := range batch.Transactions {
			actual = append(actual, transaction.TransactionId)
		}
		requireNoError(t, c.AcknowledgeFeed(t.Context(), batch.Cursor))
		hasReachedPresent = batch.ReachedPresent
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the feed delivered %v, expected %v", actual, expected)
	}
	return slices.Collect(maps.Values(timestamps))
}

func getLongKey(prefix string, index int) string {
	return fmt.Sprint(prefix, strings.Repeat("k", kv.MaxKeyBytes-16), index)
}

func testLargeScan(t *testing.T, c *client.Client, service puckettv1connect.StoreServiceClient) {
	const expectedCount = 5000
	var puts []kv.Operation
	for index := range expectedCount {
		puts = append(puts, kv.Put(getLongKey("row/", index), nil))
	}
	for chunk := range slices.Chunk(puts, 1000) {
		clienttest.Commit(t, c, chunk...)
	}
	requirePagedCount(t, expectedCount, func(pageToken string) (int, string, error) {
		page, err := service.Scan(t.Context(), &puckettv1.ScanRequest{Prefix: "row/", Limit: kv.MaxScanRowCount, PageToken: pageToken})
		return len(page.GetRows()), page.GetNextPageToken(), err
	})
}

func testLargeHoldScan(t *testing.T, c *client.Client, service puckettv1connect.StoreServiceClient) {
	const expectedCount = 120
	var puts, additions []kv.Operation
	for index := range 50 {
		key := getLongKey("seats/", index)
		puts, additions = append(puts, kv.PutCounter(key, expectedCount, 0, expectedCount)), append(additions, kv.Add(key, -1))
	}
	clienttest.Commit(t, c, puts...)
	for range expectedCount {
		clienttest.Commit(t, c, append(additions, kv.Hold(time.Hour))...)
	}
	snapshot, err := c.OpenSnapshot(t.Context())
	requireNoError(t, err)
	requirePagedCount(t, expectedCount, func(pageToken string) (int, string, error) {
		page, err := service.ScanHolds(t.Context(), &puckettv1.ScanHoldsRequest{Snapshot: snapshot.GetID(), PageToken: pageToken})
		return len(page.GetHolds()), page.GetNextPageToken(), err
	})
}

func TestPageOfHoldsIsLimitedByItsReversals(t *testing.T) {
	t.Parallel()
	const expectedCount, maxPageHoldCount = 150, 64
	config := clustertest.Start(t, 1).GetConfig()
	e, c := newEndpoint(t, config), clienttest.Open(t, config.Path)
	service := puckettv1connect.NewStoreServiceClient(e.httpClient, e.baseURL)
	var puts, additions []kv.Operation
	for index := range kv.MaxHoldAdditionCount {
		key := fmt.Sprintf("%x", index)
		puts, additions = append(puts, kv.PutCounter(key, expectedCount, 0, expectedCount)), append(additions, kv.Add(key, -1))
	}
	clienttest.Commit(t, c, puts...)
	for range expectedCount {
		clienttest.Commit(t, c, append(additions, kv.Hold(time.Hour))...)
	}
	snapshot, err := c.OpenSnapshot(t.Context())
	requireNoError(t, err)
	requirePagedCount(t, expectedCount, func(pageToken string) (int, string, error) {
		page, err := service.ScanHolds(t.Context(), &puckettv1.ScanHoldsRequest{Snapshot: snapshot.GetID(), PageToken: pageToken})
		if len(page.GetHolds()) > maxPageHoldCount {
			t.Errorf("a page has %d holds with %d reversals each, expected at most %d", len(page.GetHolds()), len(additions), maxPageHoldCount)
		}
		return len(page.GetHolds()), page.GetNextPageToken(), err
	})
}

func requirePagedCount(t *testing.T, expectedCount int, readPage func(pageToken string) (itemCount int, nextPageToken string, _ error)) {
	t.Helper()
	actualCount := 0
	for pageToken, isFirst := "", true; isFirst || pageToken != ""; isFirst = false {
		itemCount, nextPageToken, err := readPage(pageToken)
		requireNoError(t, err)
		actualCount, pageToken = actualCount+itemCount, nextPageToken
	}
	if actualCount != expectedCount {
		t.Errorf("the pages have %d items, expected %d", actualCount, expectedCount)
	}
}
