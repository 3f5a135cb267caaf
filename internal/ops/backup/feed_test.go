package backup_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func requireSameDeliveries(t *testing.T, source, restored *client.Client, position client.FeedPosition) {
	t.Helper()
	expected, _ := clienttest.ReadFeed(t, source, position)
	if actual, _ := clienttest.ReadFeed(t, restored, position); !slices.Equal(actual, expected) || len(expected) == 0 {
		t.Errorf("%+v delivers %q after the restore, expected %q, and at least one", position, actual, expected)
	}
}

// commitOrders fills several feed chunks on each shard.
func commitOrders(t *testing.T, c *client.Client, prefix string) {
	for index := range 40 {
		transactionID := fmt.Sprint(prefix, "-", index)
		requireCommit(t, c, transactionID, kv.FailureNone, kv.Put([]string{"order/", "other/"}[index%2]+transactionID, make([]byte, 30_000)))
	}
}

func TestFeedsContinueAfterRestore(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 4).GetConfig(), filepath.Join(t.TempDir(), "backup")
	c := clienttest.Open(t, source.Path)
	mail := kv.Feed{Name: "mail", Prefixes: []string{"order/"}, PartitionCount: 2}
	requireNoError(t, errors.Join(c.CreateFeed(t.Context(), mail), c.CreateFeed(t.Context(), kv.Feed{Name: "ledger"})))
	acknowledgeAll := func(position client.FeedPosition) {
		_, cursor := clienttest.ReadFeed(t, c, position)
		requireNoError(t, c.AcknowledgeFeed(t.Context(), cursor))
	}
	commitOrders(t, c, "first")
	_, storedCursor := clienttest.ReadFeed(t, c, client.FeedPosition{Name: "ledger"})
	positions := []client.FeedPosition{{Name: "mail", Partition: 1}, {Name: "mail", Partition: 2}, {Name: "ledger"}, {Name: "ledger", Cursor: storedCursor}}
	acknowledgeAll(positions[0])
	commitOrders(t, c, "second")
	restoreFeeds := func(opened *backup.Backup, shardCount int) *clusterfile.Config {
		config := startRestored(t, opened, shardCount).GetConfig()
		restored := clienttest.Open(t, config.Path)
		requireNoError(t, restored.CreateFeed(t.Context(), mail))
		for _, position := range positions {
			requireSameDeliveries(t, c, restored, position)
		}
		return config
	}
	restoreFeeds(createBackup(t, restoreFeeds(createBackup(t, source), 5)), 2)

	killFollower := startFollower(t, source, directory)
	waitForPoint(t, directory)
	acknowledgeAll(positions[0])
	requireNoError(t, c.CreateFeed(t.Context(), kv.Feed{Name: "new"}))
	positions = append(positions, client.FeedPosition{Name: "new"})
	commitOrders(t, c, "third")
	opened := waitForPoint(t, directory)
	killFollower()
	opened.SetSortBytes(1)
	restored := clienttest.Open(t, restoreFeeds(opened, 3).Path)
	if feeds, err := restored.ListFeeds(t.Context()); len(feeds) != 3 {
		t.Errorf("the feeds are %+v with error %v, expected all but that of the backup", feeds, err)
	}
	requireCommandOutput(t, false, "need at least 2 shards", "restore", directory, t.TempDir(), "--shards", "1")
	requireCommandOutput(t, true, "Omitted feed mail", "restore", directory, t.TempDir(), "--shards", "1", "--without-feeds")
	t.Run("a cursor beyond the restore point", func(t *testing.T) { testLostCursor(t, c, restored) })
}

func testLostCursor(t *testing.T, source, restored *client.Client) {
	requireCommit(t, source, "lost", kv.FailureNone, kv.Put("order/lost", nil))
	_, cursor := clienttest.ReadFeed(t, source, client.FeedPosition{Name: "ledger"})
	requireCommit(t, restored, "later", kv.FailureNone, kv.Put("order/later", nil))
	_, err := restored.Subscribe(t.Context(), client.FeedPosition{Name: "ledger", Cursor: cursor})
	if acknowledgeErr := restored.AcknowledgeFeed(t.Context(), cursor); !errors.Is(err, kv.ErrInvalid) || !errors.Is(acknowledgeErr, kv.ErrInvalid) {
		t.Fatalf("subscription error %v and acknowledgement error %v, expected %v", err, acknowledgeErr, kv.ErrInvalid)
	}
	_, cursor, _ = strings.Cut(err.Error(), "continue with the cursor ")
	if actual, _ := clienttest.ReadFeed(t, restored, client.FeedPosition{Name: "ledger", Cursor: cursor}); !slices.Equal(actual, []string{"later"}) {
		t.Errorf("the cursor in %q delivers %q, expected only the later transaction", err, actual)
	}
}

func TestIntactPartitionOfAnExpiredFeedContinuesAfterRestore(t *testing.T) {
	t.Parallel()
	checkIntactPartitionContinues(t, clustertest.Start(t, 2).GetConfig())
}

// expireFirstPartition creates the feed mail on a source with two shards.
func expireFirstPartition(t *testing.T, c *client.Client) {
	const maxBytes = 10_000
	requireNoError(t, c.CreateFeed(t.Context(), kv.Feed{Name: "mail", PartitionCount: 2, MaxBytes: maxBytes}))
	for index, valueBytes := 0, []int{maxBytes, 1}; index < 20; index++ {
		// The key has the slot of the ID, so one shard records the transaction.
		transactionID := fmt.Sprint("order-", index)
		shard := keyspace.NewInitialMap(2).GetTransactionShard(transactionID)
		requireCommit(t, c, transactionID, kv.FailureNone, kv.Put("order/{"+transactionID+"}", make([]byte, valueBytes[shard])))
	}
}

func checkIntactPartitionContinues(t *testing.T, source *clusterfile.Config) {
	c := clienttest.Open(t, source.Path)
	expireFirstPartition(t, c)
	restored := clienttest.Open(t, startRestored(t, createBackup(t, source), 3).GetConfig().Path)
	requireSameDeliveries(t, c, restored, client.FeedPosition{Name: "mail", Partition: 2})
	if feeds, err := restored.ListFeeds(t.Context()); len(feeds) != 1 || feeds[0].State != kv.FeedExpired {
		t.Errorf("the feeds are %+v with error %v, expected one that has expired", feeds, err)
	}
}
