package backup_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// fixtureDirectory is a backup of three shards that the release of format 1 wrote. Never regenerate it.
const fixtureDirectory = "testdata/format-1"

var fixtureTime = time.Date(2027, 1, 7, 23, 7, 2, 0, time.UTC)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openFixture(t *testing.T) *backup.Backup {
	opened, err := backup.Open(t.Context(), backup.Location{Path: fixtureDirectory})
	requireNoError(t, err)
	return opened
}

func createBackup(t *testing.T, source *clusterfile.Config) *backup.Backup {
	directory := filepath.Join(t.TempDir(), "backup")
	_, err := backup.Create(t.Context(), source, backup.Location{Path: directory}, backup.Options{})
	requireNoError(t, err)
	opened, err := backup.Open(t.Context(), backup.Location{Path: directory})
	requireNoError(t, err)
	return opened
}

// getFixtureRows returns the rows of the fixture, without their versions.
func getFixtureRows() map[string]kv.Row {
	rows := map[string]kv.Row{
		"binary":          {Kind: kv.RowBytes, Value: []byte("\x00\xff\r\n")},
		"empty":           {Kind: kv.RowBytes},
		"order/{order-1}": {Kind: kv.RowBytes, Value: []byte("2 seats")},
		"s/12/3":          {Kind: kv.RowCounter, Counter: 498, Max: 500},
		"w/alice":         {Kind: kv.RowCounter, Counter: 4000, Min: -100, Max: math.MaxInt64},
		"w/large":         {Kind: kv.RowCounter, Counter: 1<<53 + 1, Max: math.MaxInt64},
	}
	for index := range int64(20) {
		rows[fmt.Sprint("c/", index)] = kv.Row{Kind: kv.RowCounter, Counter: index, Max: math.MaxInt64}
	}
	return rows
}

func startRestored(t *testing.T, opened *backup.Backup, shardCount int) *cluster.Supervisor {
	return startRestoredLayout(t, opened, clusterfile.Layout{ShardCount: shardCount, ForceTLS: true})
}

func startRestoredLayout(t *testing.T, opened *backup.Backup, layout clusterfile.Layout) *cluster.Supervisor {
	ports, err := cluster.ReservePorts(layout.ShardCount * 3 * clusterfile.PortsPerNode)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	layout.BasePort = ports.BasePort
	config, err := opened.Restore(t.Context(), t.TempDir(), backup.RestoreOptions{Layout: layout})
	requireNoError(t, err)
	return clustertest.StartExisting(t, config.Path)
}

func requireFixtureContent(t *testing.T, c *client.Client) {
	t.Helper()
	page, err := c.Scan(t.Context(), client.ScanRequest{Limit: 100})
	requireNoError(t, err)
	rows := map[string]kv.Row{}
	for _, entry := range page.Entries {
		entry.Row.Version, entry.Row.Value = kv.Version{}, append([]byte(nil), entry.Row.Value...)
		rows[entry.Key] = entry.Row
	}
	if expected := getFixtureRows(); !reflect.DeepEqual(rows, expected) {
		t.Errorf("rows are %+v, expected %+v", rows, expected)
	}
	statuses := map[string]kv.Status{"order-2": kv.StatusRejected, "order-3": kv.StatusAborted, "order-4": kv.StatusNotFound}
	for transactionID := range strings.FieldsSeq("stock deposit large order-1 binary empty create delete counters") {
		statuses[transactionID] = kv.StatusCommitted
	}
	for transactionID, expected := range statuses {
		outcome, err := c.GetOutcome(t.Context(), transactionID)
		if err != nil || outcome.Status != expected || expected == kv.StatusRejected && outcome.Failure.Key != "w/alice" {
			t.Errorf("outcome of %q is %+v with error %v, expected %v", transactionID, outcome, err, expected)
		}
	}
}

func TestFormat1BackupIsRestoredWhole(t *testing.T) {
	opened := openFixture(t)
	for _, shardCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(shardCount, " shards"), func(t *testing.T) {
			config := startRestored(t, opened, shardCount).GetConfig()
			if !config.RestorePoint.Equal(fixtureTime) {
				t.Errorf("restore point is %v, expected %v", config.RestorePoint, fixtureTime)
			}
			c := clienttest.Open(t, config.Path)
			retry, err := c.Commit(t.Context(), "order-1", kv.Add("s/12/3", -2), kv.Add("w/alice", -5000), kv.Put("order/{order-1}", []byte("2 seats")))
			if err != nil || retry.Status != kv.StatusCommitted || !retry.IsDuplicate {
				t.Errorf("retry has outcome %+v and error %v, expected a committed duplicate", retry, err)
			}
			requireFixtureContent(t, c)
			if outcome := clienttest.Commit(t, c, kv.Put("deleted", nil)); outcome.Timestamp <= opened.Manifest.Timestamp {
				t.Errorf("timestamp is %d, expected above the cut at %d", outcome.Timestamp, opened.Manifest.Timestamp)
			}
		})
	}
}

// The restored rows are in no log, so an empty replica must receive them as a state transfer.
func TestRestoredRowsSurviveTheLossOfEachDisk(t *testing.T) {
	supervisor := startRestored(t, openFixture(t), 1)
	config := supervisor.GetConfig()
	for _, node := range config.GetAllNodes() {
		requireNoError(t, errors.Join(supervisor.Kill(node), os.RemoveAll(config.Nodes[node].DataDirectory)))
		_, err := supervisor.StartHostNodes(t.Context(), []wire.Address{node})
		requireNoError(t, err)
	}
	requireFixtureContent(t, clienttest.Open(t, config.Path))
}

func TestBackupOfRestoredClusterKeepsEarliestRestorePoint(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "backup")
	source := startRestored(t, openFixture(t), 1).GetConfig()
	// The fixture may be dated after this machine's clock.
	restorePoint := time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)
	edited := *source
	edited.RestorePoint = restorePoint
	_, err := backup.Create(t.Context(), &edited, backup.Location{Path: directory}, backup.Options{})
	requireNoError(t, err)
	opened, err := backup.Open(t.Context(), backup.Location{Path: directory})
	requireNoError(t, err)
	config := startRestored(t, opened, 2).GetConfig()
	if !config.RestorePoint.Equal(restorePoint) {
		t.Errorf("restore point is %v, expected that of the source, %v", config.RestorePoint, restorePoint)
	}
	requireFixtureContent(t, clienttest.Open(t, config.Path))
}

// listSockets returns the sockets that this process has open.
func listSockets(t *testing.T) (sockets []string) {
	paths, _ := filepath.Glob("/proc/self/fd/*")
	if len(paths) == 0 {
		t.Skip("this system has no /proc/self/fd")
	}
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "socket:") {
			sockets = append(sockets, target)
		}
	}
	return sockets
}

// A restore that served its rows would need a connection to send them.
func TestRestoreIsOfflineAndPrivate(t *testing.T) {
	directory, earlierSockets, pageCount := t.TempDir(), listSockets(t), 0
	_, err := openFixture(t).Restore(t.Context(), directory, backup.RestoreOptions{
		Layout: clusterfile.Layout{ShardCount: 1},
		OnProgress: func(int) {
			pageCount++
			for _, socket := range listSockets(t) {
				if !slices.Contains(earlierSockets, socket) {
					t.Errorf("the restore has opened %s", socket)
				}
			}
			requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, _ error) error {
				if entry != nil && (entry.Name() == clusterfile.FileName || entry.Name() == "log") {
					t.Errorf("%s exists while rows are missing, so a crash could leave a cluster that starts", path)
				}
				return nil
			}))
		},
	})
	if err != nil || pageCount == 0 {
		t.Fatalf("error %v after %d pages", err, pageCount)
	}
	requireNoError(t, filepath.WalkDir(filepath.Join(directory, "data"), func(path string, entry fs.DirEntry, err error) error {
		requireNoError(t, err)
		info, err := entry.Info()
		// The header of a log has no rows.
		if err == nil && entry.Name() != "header" && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v, expected access for its owner only", path, info.Mode())
		}
		return err
	}))
}

func TestRestoreRefusesRowsInTheFileOfAnotherShard(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(fixtureDirectory)))
	opened, err := backup.Open(t.Context(), backup.Location{Path: directory})
	requireNoError(t, err)
	first, last := filepath.Join(directory, "shard-0000.rows.zst"), filepath.Join(directory, "shard-0002.rows.zst")
	requireNoError(t, errors.Join(os.Remove(last), os.Link(first, last)))
	opened.Manifest.Shards[2] = opened.Manifest.Shards[0]
	if _, err := opened.Restore(t.Context(), t.TempDir(), backup.RestoreOptions{}); !errors.Is(err, backup.ErrDamaged) {
		t.Fatalf("error %v, expected ErrDamaged", err)
	}
}
