package backup_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

const (
	walletCount    = 3000
	initialBalance = 1000
)

func getWalletKeys() (keys []string) {
	for index := range walletCount {
		keys = append(keys, fmt.Sprint("w/", index))
	}
	return keys
}

// runTransfers moves money, and counts the transfers in a row, until ctx ends.
func runTransfers(ctx context.Context, c *client.Client, seed uint64) {
	random, keys := rand.New(rand.NewPCG(seed, 0)), getWalletKeys()
	for number := 0; ctx.Err() == nil; number++ {
		source, destination := keys[random.IntN(walletCount)], keys[random.IntN(walletCount)]
		// Any outcome keeps the invariants.
		_, _ = c.Commit(ctx, fmt.Sprint(seed, "-", number), kv.Add(source, -1), kv.Add(destination, 1), kv.Add("transfers", 1))
	}
}

// createUnderLoad returns the directory of a backup taken during transfers and a leader crash.
func createUnderLoad(t *testing.T) string {
	source := clustertest.Start(t, 3)
	c := clienttest.Open(t, source.GetConfig().Path)
	puts := []kv.Operation{kv.PutCounter("transfers", 0, 0, math.MaxInt64)}
	for _, key := range getWalletKeys() {
		puts = append(puts, kv.PutCounter(key, initialBalance, 0, math.MaxInt64))
	}
	if outcome, err := c.Commit(t.Context(), "setup", puts...); outcome.Status != kv.StatusCommitted {
		t.Fatalf("outcome %+v, error %v", outcome, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for seed := range uint64(16) {
		workers.Go(func() { runTransfers(ctx, c, seed) })
	}
	directory, restartCount := filepath.Join(t.TempDir(), "backup"), 0
	killLeader := sync.OnceValue(func() error { return source.Kill(0) })
	options := backup.Options{MaxRowsPerSecond: 2700, OnProgress: func(int) { _ = killLeader() }, OnRestart: func(error) { restartCount++ }}
	options.SetPartBytes(1)
	if _, err := backup.Create(t.Context(), source.GetConfig(), backup.Location{Path: directory}, options); err != nil || killLeader() != nil {
		t.Fatalf("backup error %v, kill error %v", err, killLeader())
	}
	t.Logf("%d restarts", restartCount)
	return directory
}

func TestBackup(t *testing.T) {
	directory := createUnderLoad(t)
	opened, err := backup.Open(t.Context(), backup.Location{Path: directory})
	if err != nil {
		t.Fatal(err)
	}
	t.Run("restore with another shard count", func(t *testing.T) { testRestore(t, opened) })
	t.Run("failed restore leaves nothing", func(t *testing.T) { testFailedRestore(t, opened) })
	t.Run("damage is refused", func(t *testing.T) { testDamage(t, directory) })
	// An earlier release would report a newer encoding as damage.
	if version := opened.Manifest.FormatVersion; version != 7 {
		t.Errorf("format_version is %d, expected 7", version)
	}
}

func testRestore(t *testing.T, opened *backup.Backup) {
	c := clienttest.Open(t, startRestored(t, opened, 2).GetConfig().Path)
	result, err := c.Read(t.Context(), getWalletKeys()...)
	var money int64
	for _, row := range result.Rows {
		money += row.Counter
	}
	if err != nil || money != walletCount*initialBalance || result.Timestamp <= opened.Manifest.Timestamp {
		t.Errorf("money %d at timestamp %d, error %v; expected %d after %d", money, result.Timestamp, err, walletCount*initialBalance, opened.Manifest.Timestamp)
	}
	// Every outcome but that of the setup is one transfer.
	outcomeCount := countOutcomes(t, opened)
	clienttest.RequireCounter(t, c, "transfers", int64(outcomeCount-1))
	if listedCount := opened.Manifest.GetTotals().OutcomeCount; len(opened.Manifest.ChangeParts) == 0 && listedCount != outcomeCount {
		t.Errorf("the manifest counts %d outcomes, expected %d", listedCount, outcomeCount)
	}
	if outcome, err := c.GetOutcome(t.Context(), "setup"); outcome.Status != kv.StatusCommitted {
		t.Errorf("outcome of the setup is %+v with error %v, expected committed", outcome, err)
	}
}

func countOutcomes(t *testing.T, opened *backup.Backup) (outcomeCount int) {
	replay, err := opened.OpenReplay(t.Context(), 1, t.TempDir())
	requireNoError(t, err)
	requireNoError(t, errors.Join(replay.VisitShard(t.Context(), 0, func(row wire.StoredRow) error {
		if strings.HasPrefix(row.Key, keyspace.OutcomePrefix) {
			outcomeCount++
		}
		return nil
	}), replay.Close()))
	return outcomeCount
}

func testFailedRestore(t *testing.T, opened *backup.Backup) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	directory := filepath.Join(t.TempDir(), "cluster")
	options := backup.RestoreOptions{Layout: clusterfile.Layout{ShardCount: 1}, OnProgress: func(int) { cancel() }}
	_, err := opened.Restore(ctx, directory, options)
	if _, statErr := os.Stat(directory); !errors.Is(err, context.Canceled) || !errors.Is(statErr, os.ErrNotExist) {
		t.Fatalf("restore error %v and stat error %v, expected a canceled restore and no directory", err, statErr)
	}
}

func testDamage(t *testing.T, directory string) {
	changes := map[string]func([]byte) []byte{
		"removed":   func([]byte) []byte { return nil },
		"truncated": func(content []byte) []byte { return content[:len(content)-2] },
		"altered": func(content []byte) []byte {
			if strings.Contains(string(content), `"timestamp": `) {
				return []byte(strings.Replace(string(content), `"timestamp": `, `"timestamp": 1`, 1))
			}
			content[len(content)/2] ^= 1
			return content
		},
	}
	for _, name := range []string{"manifest.json", filepath.Base(findFiles(t, directory, "shard-0001-*")[1])} {
		for changeName, change := range changes {
			copied := t.TempDir()
			path := filepath.Join(copied, name)
			copyErr := os.CopyFS(copied, os.DirFS(directory))
			content, readErr := os.ReadFile(path)
			err := errors.Join(copyErr, readErr, os.Remove(path))
			if content = change(content); content != nil && err == nil {
				err = os.WriteFile(path, content, 0o600)
			}
			if err != nil {
				t.Fatal(err)
			}
			if _, err := backup.Open(t.Context(), backup.Location{Path: copied}); !errors.Is(err, backup.ErrDamaged) || !strings.Contains(err.Error(), name) {
				t.Errorf("%s %s: error %v, expected ErrDamaged naming the file", changeName, name, err)
			}
		}
	}
}

// findFiles returns the sorted paths in directory that match pattern, of which there must be one.
func findFiles(t *testing.T, directory, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	if len(paths) == 0 {
		t.Fatalf("no file in %s matches %s, error %v", directory, pattern, err)
	}
	return paths
}
