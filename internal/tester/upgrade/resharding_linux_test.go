package upgrade

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

const (
	counterCount, counterPrefix = 200, "counter/"
	feedName                    = "additions"
)

// reshardingFixture is a cluster in one directory. Its clients have the cluster file of its first day.
type reshardingFixture struct {
	*fixture
	staleClusterFile        string
	laterClusterFiles, keys []string
	// additionIDs has the ID of each transaction that has added 1 to all keys.
	additionIDs []string
}

// idleCall begins to use c before a change of the shard count, and returns the part that follows the change.
type idleCall func(f *reshardingFixture, c *client.Client) (resume func())

var idleCalls = []idleCall{
	beginScan, beginSnapshot, beginConditionalWrite, beginHold, beginDeletion, beginWatch, beginAPIWatch, beginFeed, beginImport,
}

// TestIdleClientsFollowTheShardCount covers the SDK and the commands of the old build, after a real upgrade.
func TestIdleClientsFollowTheShardCount(t *testing.T) {
	t.Parallel()
	f := startReshardingFixture(t)
	firstClient := f.openClient()
	for _, shardCount := range []int{5, 2, 4} {
		var resumptions []func()
		for _, beginCall := range idleCalls {
			resumptions = append(resumptions, beginCall(f, f.openClient()))
		}
		f.addToAllCounters(f.openClient())
		// A removed shard exists until its snapshots are closed and its feed records are read, so the calls resume concurrently.
		finished := make(chan error, 1)
		go func() {
			_, err := f.runCommand(f.new, "cluster", "reshard", f.getDirectory(), "--shards", strconv.Itoa(shardCount))
			finished <- err
		}()
		f.waitForSlotMap(shardCount)
		f.addToAllCounters(f.openClient())
		for _, resume := range resumptions {
			resume()
		}
		f.requireSuccess(<-finished)
		f.waitForStatus(shardCount)
	}
	for _, id := range f.additionIDs {
		if outcome, err := firstClient.GetOutcome(t.Context(), id); err != nil || outcome.Status != kv.StatusCommitted {
			t.Errorf("GetOutcome(%q) = %+v, %v, expected a commit", id, outcome, err)
		}
	}
}

func startReshardingFixture(t *testing.T) *reshardingFixture {
	t.Helper()
	f := &reshardingFixture{fixture: &fixture{T: t, initialFormat: format.MinPeerVersion, builds: builds{old: clustertest.BuildPreviousExecutable(t), new: clustertest.GetExecutable(t)}}}
	f.createCluster(clusterfile.Layout{ShardCount: 3}, cluster.Options{Executable: f.old, MaxShardCount: 5})
	clustertest.WatchDirectory(t, f.getDirectory())
	t.Cleanup(func() {
		clustertest.PrintLogsAfterFailure(t, f.operator.GetConfig().Reload())
		_, err := cluster.StopAllInstances(f.getDirectory())
		f.requireSuccess(err)
	})
	f.requireSuccess(f.operator.Start(f.operator.GetConfig().GetAllNodes()...))
	f.waitUntilServing()
	f.staleClusterFile = f.copyClusterFile()
	c := f.openClient()
	var operations []kv.Operation
	for index := range counterCount {
		f.keys = append(f.keys, fmt.Sprintf("%s{%03d}", counterPrefix, index))
		operations = append(operations, kv.PutCounter(f.keys[index], 0, 0, 1000))
	}
	f.commitOperations(c, client.NewTransactionID(), operations...)
	f.requireSuccess(c.CreateFeed(t.Context(), kv.Feed{Name: feedName, Prefixes: []string{counterPrefix}}))
	f.requireOutput("Restarted 9 of 9 nodes.", f.new, "cluster", "restart", f.getDirectory())
	f.requireOutput("is active", f.new, "cluster", "finalize", f.getDirectory())
	return f
}

func (f *reshardingFixture) writeFile(name, content string) (path string) {
	f.Helper()
	path = filepath.Join(f.TempDir(), name)
	f.requireSuccess(os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (f *reshardingFixture) openClient() *client.Client {
	f.Helper()
	c, err := client.Open(f.staleClusterFile, client.Config{Timeout: time.Minute})
	f.requireSuccess(err)
	f.Cleanup(c.Close)
	return c
}

// waitForSlotMap waits until each of shardCount shards has its share of the slots.
func (f *reshardingFixture) waitForSlotMap(shardCount int) {
	f.Helper()
	f.waitUntil(func() error {
		slotMap := f.operator.GetConfig().Reload().GetKeyspace()
		slotCounts := make([]int, max(shardCount, slotMap.GetShardCount()))
		for slot := range keyspace.Slot(keyspace.SlotCount) {
			slotCounts[slotMap.GetSlotShard(slot)]++
		}
		if slices.Min(slotCounts[:shardCount]) < keyspace.SlotCount/shardCount || slices.Max(slotCounts) > keyspace.SlotCount/shardCount+1 {
			return fmt.Errorf("the slot counts are %v, expected %d equal ones", slotCounts, shardCount)
		}
		return nil
	})
}

// waitForStatus waits until `cluster status` shows all shards with the stale cluster file, and with that of each earlier call.
func (f *reshardingFixture) waitForStatus(shardCount int) {
	f.Helper()
	for _, path := range append(f.laterClusterFiles, f.staleClusterFile) {
		f.waitUntil(func() error {
			output, err := f.runCommand(f.old, "cluster", "status", path)
			if expected := fmt.Sprintf("%d of %[1]d shards serving, %d of %[2]d nodes ready", shardCount, shardCount*keyspace.ReplicaCount); !strings.Contains(output, expected) {
				return fmt.Errorf("the status with %s is %q, expected %q", path, output, expected)
			}
			return err
		})
	}
	f.laterClusterFiles = append(f.laterClusterFiles, f.copyClusterFile())
}

func (f *reshardingFixture) copyClusterFile() (path string) {
	f.Helper()
	content, err := os.ReadFile(f.operator.GetConfig().Path)
	f.requireSuccess(err)
	return f.writeFile("cluster.yaml", string(content))
}

func (f *reshardingFixture) commitOperations(c *client.Client, id string, operations ...kv.Operation) {
	f.Helper()
	if outcome, err := c.Commit(f.Context(), id, operations...); err != nil || outcome.Status != kv.StatusCommitted {
		f.Fatalf("Commit(%q) = %+v, %v, expected a commit", id, outcome, err)
	}
}

func (f *reshardingFixture) addToAllCounters(c *client.Client) {
	f.Helper()
	id := client.NewTransactionID()
	var operations []kv.Operation
	for _, key := range f.keys {
		operations = append(operations, kv.Add(key, 1))
	}
	f.commitOperations(c, id, operations...)
	f.additionIDs = append(f.additionIDs, id)
}

// requireCounters requires that entries has each key once, in order, with a value from minValue to maxValue.
func (f *reshardingFixture) requireCounters(entries []kv.Entry, minValue, maxValue int) {
	f.Helper()
	if !slices.EqualFunc(entries, f.keys, func(entry kv.Entry, key string) bool {
		return entry.Key == key && entry.Row.Counter >= int64(minValue) && entry.Row.Counter <= int64(maxValue)
	}) {
		f.Errorf("the %d entries are %+v, expected %d counters from %d to %d", len(entries), entries, counterCount, minValue, maxValue)
	}
}

// putRows stores counterCount rows in different slots, under a new prefix.
func (f *reshardingFixture) putRows(c *client.Client) (prefix string, keys []string) {
	f.Helper()
	prefix = client.NewTransactionID() + "/"
	var operations []kv.Operation
	for index := range counterCount {
		keys = append(keys, prefix+strconv.Itoa(index))
		operations = append(operations, kv.PutCounter(keys[index], 1, 0, 1))
	}
	f.commitOperations(c, client.NewTransactionID(), operations...)
	return prefix, keys
}

func beginScan(f *reshardingFixture, c *client.Client) func() {
	page, err := c.Scan(f.Context(), client.ScanRequest{Prefix: counterPrefix, Limit: 30})
	f.requireSuccess(err)
	entries, firstValue := page.Entries, len(f.additionIDs)
	return func() {
		for page.NextStartAfter != "" {
			page, err = c.Scan(f.Context(), client.ScanRequest{Prefix: counterPrefix, StartAfter: page.NextStartAfter, Limit: 30})
			f.requireSuccess(err)
			entries = append(entries, page.Entries...)
		}
		f.requireCounters(entries, firstValue, len(f.additionIDs))
	}
}

func beginSnapshot(f *reshardingFixture, c *client.Client) func() {
	snapshot, err := c.OpenSnapshot(f.Context())
	f.requireSuccess(err)
	value := len(f.additionIDs)
	return func() {
		// The second reader has neither the snapshot's map nor the current one.
		attached, err := f.openClient().AttachSnapshot(snapshot.GetID())
		f.requireSuccess(err)
		for _, reader := range []*client.Snapshot{snapshot, attached} {
			var mutex sync.Mutex
			var entries []kv.Entry
			f.requireSuccess(reader.VisitRows(f.Context(), counterPrefix, func(_ int, page []kv.Entry) error {
				mutex.Lock()
				defer mutex.Unlock()
				entries = append(entries, page...)
				return nil
			}))
			slices.SortFunc(entries, func(a, b kv.Entry) int { return strings.Compare(a.Key, b.Key) })
			f.requireCounters(entries, value, value)
		}
		f.requireSuccess(snapshot.CloseContext(f.Context()))
	}
}

func beginConditionalWrite(f *reshardingFixture, c *client.Client) func() {
	_, keys := f.putRows(c)
	result, err := c.Read(f.Context(), keys...)
	f.requireSuccess(err)
	return func() {
		var operations []kv.Operation
		for index, key := range keys {
			operations = append(operations, kv.CheckVersion(key, result.Rows[index].Version))
		}
		f.commitOperations(c, client.NewTransactionID(), append(operations, kv.Delete(keys[0]))...)
	}
}

func beginHold(f *reshardingFixture, c *client.Client) func() {
	_, keys := f.putRows(c)
	keys = keys[:20]
	for _, key := range keys {
		f.commitOperations(c, key, kv.Add(key, -1), kv.Hold(time.Hour))
	}
	return func() {
		for _, key := range keys {
			f.commitOperations(c, client.NewTransactionID(), kv.ReleaseHold(key))
			f.commitOperations(c, client.NewTransactionID(), kv.Add(key, -1))
		}
	}
}

func beginDeletion(f *reshardingFixture, c *client.Client) func() {
	prefix, keys := f.putRows(c)
	_, pageToken, err := c.DeletePage(f.Context(), prefix, "")
	f.requireSuccess(err)
	return func() {
		const rewrittenCount = 20
		for _, key := range keys[:rewrittenCount] {
			f.commitOperations(f.openClient(), client.NewTransactionID(), kv.Put(key, nil))
		}
		if count, err := c.ContinueDeletion(f.Context(), prefix, pageToken); err != nil || count != counterCount-rewrittenCount {
			f.Errorf("ContinueDeletion = %d, %v, expected %d deleted rows", count, err, counterCount-rewrittenCount)
		}
	}
}

func beginWatch(f *reshardingFixture, c *client.Client) func() {
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	readers := map[string]func() *client.WatchUpdate{}
	for _, key := range f.keys[:20] {
		next, stop := iter.Pull2(c.Watch(ctx, key))
		f.Cleanup(stop)
		var position string
		readers[key] = func() *client.WatchUpdate {
			update, err, _ := next()
			if f.requireSuccess(err); update.Position < position {
				f.Errorf("the position of %s fell from %q to %q", key, position, update.Position)
			}
			position = update.Position
			return update
		}
		readers[key]()
	}
	return func() {
		defer cancel()
		for _, key := range slices.Sorted(maps.Keys(readers)) {
			for rows := map[string]kv.Row{}; rows[key].Counter != int64(len(f.additionIDs)); {
				readers[key]().ApplyTo(rows)
			}
		}
	}
}

// beginAPIWatch resumes each watch from its position before the change, and then from the one after it.
func beginAPIWatch(f *reshardingFixture, _ *client.Client) func() {
	api, positions := puckettv1connect.NewStoreServiceClient(http.DefaultClient, f.operator.GetConfig().GetURL(0)), map[string]string{}
	resumeWatches := func() {
		for _, key := range f.keys[:20] {
			ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
			stream, err := api.Watch(ctx, &puckettv1.WatchRequest{Prefix: key, MinPosition: positions[key]})
			if f.requireSuccess(err); !stream.Receive() || stream.Msg().GetPosition() < positions[key] {
				f.Fatalf("the watch of %s from %q begins with %v and the error %v", key, positions[key], stream.Msg(), stream.Err())
			}
			positions[key] = stream.Msg().GetPosition()
			cancel()
			_ = stream.Close() // It has been canceled.
		}
	}
	resumeWatches()
	return func() {
		resumeWatches()
		resumeWatches()
	}
}

func beginFeed(f *reshardingFixture, c *client.Client) func() {
	subscription, err := c.Subscribe(f.Context(), client.FeedPosition{Name: feedName})
	f.requireSuccess(err)
	deliveredCount := len(f.additionIDs)
	return func() {
		var ids []string
		for len(ids) < len(f.additionIDs)-deliveredCount {
			batch, err := subscription.Next(f.Context())
			f.requireSuccess(err)
			for _, transaction := range batch.Transactions {
				ids = append(ids, transaction.TransactionID)
			}
		}
		if expected := f.additionIDs[deliveredCount:]; !slices.Equal(ids, expected) {
			f.Errorf("the feed delivered %v, expected %v", ids, expected)
		}
		f.requireSuccess(c.AcknowledgeFeed(f.Context(), subscription.GetCursor()))
	}
}

// beginImport checks that the repetition of an import restores no deleted row, with either cluster file.
func beginImport(f *reshardingFixture, c *client.Client) func() {
	prefix, content := client.NewTransactionID()+"/", "key,value\n"
	for index := range counterCount {
		content += fmt.Sprintf("%s%d,x\n", prefix, index)
	}
	path := f.writeFile("rows.csv", content)
	f.requireOutput("", f.old, "import", path, "--cluster", f.getDirectory())
	f.commitOperations(c, client.NewTransactionID(), kv.Delete(prefix+"0"))
	return func() {
		for _, clusterFile := range []string{f.staleClusterFile, f.getDirectory()} {
			f.requireOutput("", f.old, "import", path, "--cluster", clusterFile)
			output, err := f.runCommand(f.old, "export", "--prefix", prefix, "--cluster", clusterFile)
			if rowCount := strings.Count(output, `"key"`); err != nil || rowCount != counterCount-1 {
				f.Errorf("the export with %s has %d rows and the error %v, expected %d rows", clusterFile, rowCount, err, counterCount-1)
			}
		}
	}
}
