package backup_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
	"github.com/puckett-rail/puckett/kv"
)

const recoveryTrainCount, initialSeatCount = 5, 1_000_000

// recordedSale is one call of a buyer. Every fourth is a hold, and the others store an order.
type recordedSale struct {
	id, seatKey string
	seatCount   int64
	isHold      bool
	// answerTime is zero unless the buyer has received a commit.
	invocationTime, answerTime time.Time
}

func getSeatKey(train int) string { return fmt.Sprint("seats/", train%recoveryTrainCount) }

func (s *recordedSale) getOperations() []kv.Operation {
	if s.isHold {
		return []kv.Operation{kv.Add(s.seatKey, -s.seatCount), kv.Hold(time.Hour)}
	}
	return []kv.Operation{kv.Add(s.seatKey, -s.seatCount), kv.Put("order/"+s.id, []byte(s.seatKey))}
}

// recordSales runs concurrent buyers until action returns.
func recordSales(ctx context.Context, c *client.Client, action func()) []recordedSale {
	ctx, cancel := context.WithCancel(ctx)
	var buyers sync.WaitGroup
	histories := make([][]recordedSale, 4)
	for buyer := range histories {
		buyers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				sale := recordedSale{id: fmt.Sprint(buyer, "-", index), seatKey: getSeatKey(buyer + index), seatCount: int64(1 + index%3), isHold: index%4 == 0, invocationTime: time.Now()}
				if outcome, err := c.Commit(ctx, sale.id, sale.getOperations()...); err == nil && outcome.Status == kv.StatusCommitted {
					sale.answerTime = time.Now()
				}
				histories[buyer] = append(histories[buyer], sale)
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	action()
	cancel()
	buyers.Wait()
	return slices.Concat(histories...)
}

// findRestoredSales returns the sales that the restored cluster has, and requires that they are a prefix of the real-time order.
func findRestoredSales(t *testing.T, c *client.Client, sales []recordedSale, restorePoint time.Time) (restored []recordedSale) {
	requiredTime, firstLost := restorePoint, recordedSale{answerTime: time.Now()}
	for _, sale := range sales {
		outcome, err := c.GetOutcome(t.Context(), sale.id)
		requireNoError(t, err)
		if outcome.Status == kv.StatusCommitted {
			if restored = append(restored, sale); sale.invocationTime.After(requiredTime) {
				requiredTime = sale.invocationTime
			}
		} else if !sale.answerTime.IsZero() && sale.answerTime.Before(firstLost.answerTime) {
			firstLost = sale
		}
	}
	if firstLost.answerTime.Before(requiredTime) {
		t.Errorf("sale %s was answered at %v and is lost, expected every sale before %v", firstLost.id, firstLost.answerTime, requiredTime)
	}
	return restored
}

// requireRowsOfSales requires that the cluster has exactly the rows that sales produce.
func requireRowsOfSales(t *testing.T, c *client.Client, sales []recordedSale) {
	t.Helper()
	expected := map[string]string{}
	soldCounts := map[string]int64{}
	for _, sale := range sales {
		if soldCounts[sale.seatKey] += sale.seatCount; !sale.isHold {
			expected["order/"+sale.id] = fmt.Sprint(sale.seatKey, 0)
		}
	}
	for train := range recoveryTrainCount {
		expected[getSeatKey(train)] = fmt.Sprint("", initialSeatCount-soldCounts[getSeatKey(train)])
	}
	snapshot, err := c.OpenSnapshot(t.Context())
	requireNoError(t, err)
	defer snapshot.Close()
	var mutex sync.Mutex
	requireNoError(t, snapshot.VisitRows(t.Context(), "", func(_ int, entries []kv.Entry) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range entries {
			if actual := fmt.Sprint(string(entry.Row.Value), entry.Row.Counter); actual != expected[entry.Key] {
				t.Errorf("row %s is %q, expected %q", entry.Key, actual, expected[entry.Key])
			}
			delete(expected, entry.Key)
		}
		return nil
	}))
	if len(expected) > 0 {
		t.Errorf("the rows %v are missing", expected)
	}
}

// requireFeedOfSales requires that the feed has each order of sales once.
func requireFeedOfSales(t *testing.T, c *client.Client, sales []recordedSale) {
	subscription, err := c.Subscribe(t.Context(), client.FeedPosition{Name: "orders"})
	requireNoError(t, err)
	var actual, expected []string
	for !subscription.HasReachedPresent() {
		batch, err := subscription.Next(t.Context())
		requireNoError(t, err)
		for _, transaction := range batch.Transactions {
			actual = append(actual, transaction.TransactionID)
		}
	}
	for _, sale := range sales {
		if !sale.isHold {
			expected = append(expected, sale.id)
		}
	}
	slices.Sort(actual)
	if slices.Sort(expected); !slices.Equal(actual, expected) {
		t.Errorf("the feed has %q, expected %q", actual, expected)
	}
}

// The steps are those of "Recover from a destroyed cluster" in docs/backup.md, here with all nodes killed during a sale.
func TestRecoveryFromObjectStorageMatchesTheHistory(t *testing.T) {
	t.Parallel()
	const shardCount = 2
	source := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: shardCount, ForceTLS: true})
	r := &remoteBackup{t: t, environment: s3test.StartSeaweedFS(t).GetEnvironment(), url: "s3://" + s3test.Bucket + "/prod", keyPath: writeKeyFile(t, testKey), source: source.GetConfig()}
	r.client = clienttest.Open(t, r.source.Path)
	requireNoError(t, r.client.CreateFeed(t.Context(), kv.Feed{Name: "orders", Prefixes: []string{"order/"}}))
	for train := range recoveryTrainCount {
		clienttest.Commit(t, r.client, kv.SetCounter(getSeatKey(train), initialSeatCount))
	}
	var follower *remoteFollower
	var durableTime time.Time
	sales := recordSales(t.Context(), r.client, func() {
		follower = r.startFollower()
		follower.waitForPoint()
		durableTime = time.Now()
		follower.waitForPoint()
		time.Sleep(300 * time.Millisecond)
		requireNoError(t, source.Kill(r.source.GetAllNodes()...))
	})
	requireNoError(t, follower.Process.Kill())

	directory := filepath.Join(t.TempDir(), "restored")
	r.requireOutput(true, "Restored feed orders", "restore", directory, "--credentials", filepath.Join(r.source.GetDirectory(), "credentials"),
		"--base-port", fmt.Sprint(reservePorts(t, 3*shardCount*clusterfile.PortsPerNode)))
	config := clustertest.StartExisting(t, directory).GetConfig()
	if config.RestorePoint.Before(durableTime.Truncate(time.Second)) {
		t.Errorf("the restore point is %v, expected at least %v", config.RestorePoint, durableTime)
	}
	c := clienttest.Open(t, config.Path)
	restored := findRestoredSales(t, c, sales, durableTime)
	requireRowsOfSales(t, c, restored)
	requireFeedOfSales(t, c, restored)

	// The application repeats all of its payment records, and then cancels the holds.
	for _, sale := range sales {
		outcome, err := c.Commit(t.Context(), sale.id, sale.getOperations()...)
		if isRestored := slices.Contains(restored, sale); err != nil || outcome.Status != kv.StatusCommitted || outcome.IsDuplicate != isRestored {
			t.Fatalf("the retry of %s has outcome %+v and error %v, expected a commit with IsDuplicate %v", sale.id, outcome, err, isRestored)
		}
		if sale.isHold {
			clienttest.Commit(t, c, kv.ReleaseHold(sale.id))
		}
	}
	orders := slices.DeleteFunc(sales, func(sale recordedSale) bool { return sale.isHold })
	requireRowsOfSales(t, c, orders)
	requireFeedOfSales(t, c, orders)
	t.Logf("%d of %d sales were restored", len(restored), len(sales))
}
