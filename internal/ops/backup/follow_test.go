package backup_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// startFollower starts 'backup --follow', and returns the function that kills it.
func startFollower(t *testing.T, source *clusterfile.Config, directory string, flags ...string) (killFollower func()) {
	command := exec.Command(clustertest.GetExecutable(t), append([]string{"backup", directory, "--follow", "--cluster", source.Path}, flags...)...)
	command.Stderr = t.Output()
	requireNoError(t, command.Start())
	killFollower = sync.OnceFunc(func() {
		requireNoError(t, command.Process.Kill())
		_ = command.Wait() // It reports the signal.
	})
	t.Cleanup(killFollower)
	return killFollower
}

// waitForPoint returns the backup once it has a restore point that began after the call.
func waitForPoint(t *testing.T, directory string) (opened *backup.Backup) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	start := time.Now()
	requireNoError(t, retry.RunUntilSuccess(ctx, 50*time.Millisecond, func() (err error) {
		if opened, err = backup.Open(t.Context(), backup.Location{Path: directory}); err != nil {
			return err
		}
		if opened.Close(); opened.Point.End.IsZero() || opened.Point.Start.Before(start) || opened.Point.IsProlonged() {
			return errors.New("no new restore point")
		}
		return nil
	}))
	return opened
}

// commitRound changes rows in every way, and records the outcomes of a rejection and an abort.
func commitRound(t *testing.T, c *client.Client, round int) {
	for index := range 20 {
		key := fmt.Sprint("row/", index)
		operations := [][]kv.Operation{
			{kv.Put(key, fmt.Append(nil, round))}, {kv.Delete(key)}, {kv.SetCounter(key, 1), kv.SetMax(key, 9), kv.Add(key, 2)},
		}[(index+round)%3]
		clienttest.Commit(t, c, append(operations, kv.AddOrCreate("count", 1, 0, math.MaxInt64))...)
	}
	_, rejectErr := c.Commit(t.Context(), fmt.Sprint("rejected-", round), kv.CheckAbsent("count"))
	_, resolveErr := c.ResolveOutcome(t.Context(), fmt.Sprint("aborted-", round))
	requireNoError(t, errors.Join(rejectErr, resolveErr))
}

// describeState returns all rows with their versions, and the outcomes of commitRound.
func describeState(t *testing.T, c *client.Client) string {
	page, err := c.Scan(t.Context(), client.ScanRequest{})
	requireNoError(t, err)
	var text strings.Builder
	for _, entry := range page.Entries {
		entry.Row.Version.ClusterID = 0
		fmt.Fprintln(&text, entry)
	}
	for _, transactionID := range []string{"rejected-0", "rejected-1", "rejected-3", "aborted-1", "aborted-3"} {
		outcome, err := c.GetOutcome(t.Context(), transactionID)
		requireNoError(t, err)
		fmt.Fprintln(&text, transactionID, outcome.Status, outcome.Failure, outcome.RequestHash)
	}
	return text.String()
}

func requireRestoredState(t *testing.T, opened *backup.Backup, shardCount int, expected string) {
	if actual := describeState(t, clienttest.Open(t, startRestored(t, opened, shardCount).GetConfig().Path)); actual != expected {
		t.Errorf("the restored cluster has:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestContinuousBackupResumesAndRestoresToAPointInTime(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 2).GetConfig(), filepath.Join(t.TempDir(), "backup")
	c := clienttest.Open(t, source.Path)
	commitRound(t, c, 0)
	killFollower := startFollower(t, source, directory)
	waitForPoint(t, directory)
	if err := backup.Follow(t.Context(), source, backup.Location{Path: directory}, backup.FollowOptions{}); err == nil || !strings.Contains(err.Error(), "another 'backup --follow'") {
		t.Errorf("a second follower ended with %v, expected a lock error", err)
	}
	commitRound(t, c, 1)
	earlierState, earlierTime := describeState(t, c), waitForPoint(t, directory).Point.End
	commitRound(t, c, 2)

	killFollower()
	// The follower has stored a segment that its head does not include.
	killed := readLogHead(t, directory)
	orphanName := fmt.Sprintf("changes-%s-%012d-%012d.log", killed.Writers[0].ID, killed.ByteCount, killed.ByteCount+len("orphan"))
	requireNoError(t, os.WriteFile(filepath.Join(directory, orphanName), []byte("orphan"), 0o600))
	// Its writes of another segment and of the head are torn.
	for _, name := range []string{orphanName, "changes.json"} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name+".partial-1"), []byte("torn"), 0o600))
	}
	commitRound(t, c, 3)
	gapTime := time.Now()
	time.Sleep(3 * time.Second) // A shorter interruption is no gap.
	killFollower = startFollower(t, source, directory)
	opened := waitForPoint(t, directory)
	killFollower()

	opened.SetSortBytes(1)
	requireRestoredState(t, opened, 1, describeState(t, c))
	earlier, err := backup.OpenAt(t.Context(), backup.Location{Path: directory}, earlierTime)
	requireNoError(t, err)
	requireRestoredState(t, earlier, 3, earlierState)
	beforeGap, err := backup.OpenBefore(t.Context(), backup.Location{Path: directory}, gapTime)
	requireNoError(t, err)
	for until, expected := range map[time.Time]string{
		earlierTime.Add(-time.Hour): "before the first restore point",
		gapTime:                     "in a gap of the backup; the nearest restore points are " + backup.FormatTime(beforeGap.Point.End),
		time.Now():                  "after the last intact restore point",
	} {
		requireCommandOutput(t, false, expected, "restore", directory, t.TempDir(), "--until", backup.FormatTime(until))
	}
	requireCommandOutput(t, true, "has no restore point, from "+backup.FormatTime(beforeGap.Point.End), "backup", directory, "--verify")
	t.Run("damage is refused", func(t *testing.T) { testLogDamage(t, directory) })
	t.Run("a damaged last frame leaves the earlier points", func(t *testing.T) {
		damageLastFrame(t, directory)
		requireCommandOutput(t, false, "the last intact restore point is --until ", "restore", directory, t.TempDir())
		requireCommandOutput(t, false, " restore points, from ", "backup", directory, "--verify")
		earlier, err := backup.OpenAt(t.Context(), backup.Location{Path: directory}, earlierTime)
		requireNoError(t, err)
		requireRestoredState(t, earlier, 1, earlierState)

		// Frames after the damage would be unreadable.
		startFollower(t, source, directory)
		requireRestoredState(t, waitForPoint(t, directory), 1, describeState(t, c))
	})
	t.Run("a deleted feed is no gap", func(t *testing.T) {
		feeds, err := c.ListFeeds(t.Context())
		requireNoError(t, errors.Join(err, c.DeleteFeed(t.Context(), feeds[0].Name), c.CreateFeed(t.Context(), feeds[0].Feed)))
		if err := backup.Follow(t.Context(), source, backup.Location{Path: directory}, backup.FollowOptions{}); !errors.Is(err, kv.ErrFeedNotFound) {
			t.Errorf("error %v, expected %v", err, kv.ErrFeedNotFound)
		}
	})
}

func requireCommandOutput(t *testing.T, expectsSuccess bool, expected string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), arguments...).CombinedOutput()
	if (err == nil) != expectsSuccess || !strings.Contains(string(output), expected) {
		t.Errorf("%q has error %v and output %q, expected %q and success: %v", arguments, err, output, expected, expectsSuccess)
	}
}

type logHead struct {
	FeedName  string `json:"feed_name"`
	Cursor    string `json:"cursor"`
	ByteCount int    `json:"byte_count"`
	Writers   []struct{ ID string }
}

func readLogHead(t *testing.T, directory string) (head logHead) {
	content, err := os.ReadFile(filepath.Join(directory, "changes.json"))
	requireNoError(t, errors.Join(err, json.Unmarshal(content, &head)))
	return head
}

func findLastSegment(t *testing.T, directory string) string {
	return slices.Max(findFiles(t, directory, fmt.Sprintf("changes-*-%012d.log", readLogHead(t, directory).ByteCount)))
}

func damageLastFrame(t *testing.T, directory string) {
	invertLastBit(t, findLastSegment(t, directory))
}

func TestContinuousBackupReplacesItsFullCopies(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 2).GetConfig(), filepath.Join(t.TempDir(), "backup")
	c := clienttest.Open(t, source.Path)
	requireNoError(t, c.CreateFeed(t.Context(), kv.Feed{Name: "mail"}))
	flags := []string{"--copy-interval", "2s", "--keep", "1s"}
	killFollower := startFollower(t, source, directory, flags...)
	firstTime := waitForPoint(t, directory).Point.End
	for round, isPruned := 0, false; !isPruned; round++ {
		if commitRound(t, c, round); round == 3 {
			killFollower()
			killFollower = startFollower(t, source, directory, flags...)
		}
		waitForPoint(t, directory)
		_, err := os.Stat(filepath.Join(directory, "changes.json"))
		if isPruned = errors.Is(err, os.ErrNotExist); round > 100 {
			t.Fatalf("the first generation exists after %d restore points", round)
		}
	}
	killFollower()
	requireCommandOutput(t, true, " restore points, from ", "backup", directory, "--verify")
	requireCommandOutput(t, false, "before the first restore point", "restore", directory, t.TempDir(), "--until", backup.FormatTime(firstTime))

	var shardPaths []string
	killFollower = startFollower(t, source, directory, "--copy-interval", "1s")
	for round := 0; len(shardPaths) < 2; round++ {
		if waitForPoint(t, directory); round > 100 {
			t.Fatalf("%d full copies after %d restore points, expected 2", len(shardPaths), round)
		}
		shardPaths = findFirstShardFiles(t, directory)
	}
	killFollower()
	requireNoError(t, os.Mkdir(filepath.Join(directory, "generation-999999"), 0o700))
	// A full copy without a later restore point is the last state, for which no earlier copy may substitute.
	killFollower = startFollower(t, source, directory)
	// The follower may begin another generation, whose head exists once it has a restore point.
	waitForPoint(t, directory)
	for round, isCopied := 0, false; !isCopied; round++ {
		// A kill can leave a directory without a head, which is no backup set.
		headPaths, err := filepath.Glob(filepath.Join(directory, "generation-*", "changes.json"))
		requireNoError(t, err)
		isCopied = filepath.Dir(slices.Max(findFirstShardFiles(t, directory))) == filepath.Dir(slices.Max(headPaths))
		if waitForPoint(t, directory); round > 100 {
			t.Fatalf("the last generation has no full copy after %d restore points", round)
		}
	}
	killFollower()

	// Without the last full copy, the restore takes the previous one and the logs of both.
	for _, pattern := range findFirstShardFiles(t, directory)[1:] {
		requireNoError(t, os.Remove(findFiles(t, "", pattern)[0]))
	}
	opened, err := backup.Open(t.Context(), backup.Location{Path: directory})
	requireNoError(t, err)
	restored := clienttest.Open(t, startRestored(t, opened, 2).GetConfig().Path)
	if actual, expected := describeState(t, restored), describeState(t, c); actual != expected {
		t.Errorf("the restored cluster has:\n%s\nexpected:\n%s", actual, expected)
	}
	requireSameDeliveries(t, c, restored, client.FeedPosition{Name: "mail"})
}

// findFirstShardFiles returns the pattern for the parts of shard 0 of each complete full copy after the first backup set, oldest first.
func findFirstShardFiles(t *testing.T, directory string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "generation-*", "manifest.json"))
	requireNoError(t, err)
	// A kill during the pruning can leave the manifest of a marked backup set.
	paths = slices.DeleteFunc(paths, func(path string) bool {
		_, err := os.Stat(filepath.Join(filepath.Dir(path), "pruned"))
		return err == nil
	})
	for index, path := range paths {
		paths[index] = filepath.Join(filepath.Dir(path), "shard-0000-*")
	}
	return paths
}

func TestContinuousBackupTakesAFullCopyAfterItsFeedHasExpired(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 1).GetConfig(), filepath.Join(t.TempDir(), "backup")
	c := clienttest.Open(t, source.Path)
	killFollower := startFollower(t, source, directory, "--max-bytes", "100")
	waitForPoint(t, directory)
	killFollower()
	commitRound(t, c, 0)
	startFollower(t, source, directory)
	requireRestoredState(t, waitForPoint(t, directory), 1, describeState(t, c))
}

func TestContinuousBackupRepeatsAFullCopyDuringWhichItsFeedExpired(t *testing.T) {
	t.Parallel()
	const maxBytes = 100
	source, directory := clustertest.Start(t, 1).GetConfig(), filepath.Join(t.TempDir(), "backup")
	c, put := clienttest.Open(t, source.Path), kv.Put("large", make([]byte, 2*maxBytes))
	killFollower := startFollower(t, source, directory, "--max-bytes", fmt.Sprint(maxBytes))
	waitForPoint(t, directory)
	killFollower()
	clienttest.Commit(t, c, put)
	copyCount, result := 0, make(chan error, 1)
	go func() {
		result <- backup.Follow(t.Context(), source, backup.Location{Path: directory}, backup.FollowOptions{MaxBytes: maxBytes, OnNewCopy: func(string) { copyCount++ }})
	}()
	// Each commit expires the feed.
	for len(result) == 0 {
		clienttest.Commit(t, c, put)
	}
	if err := <-result; !errors.Is(err, kv.ErrFeedExpired) || copyCount < 2 {
		t.Errorf("error %v after %d new copies, expected kv.ErrFeedExpired after at least 2", err, copyCount)
	}
}

func TestContinuousBackupWithoutItsLogIsDamagedAndResumes(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 1).GetConfig(), filepath.Join(t.TempDir(), "backup")
	c := clienttest.Open(t, source.Path)
	killFollower := startFollower(t, source, directory)
	waitForPoint(t, directory)
	commitRound(t, c, 0)
	killFollower()
	for _, path := range findFiles(t, directory, "changes*") {
		requireNoError(t, os.Remove(path))
	}
	requireCommandOutput(t, false, "changes.json", "backup", directory, "--verify")
	requireCommandOutput(t, false, "the newest intact state is the full copy", "restore", directory, t.TempDir())
	startFollower(t, source, directory)
	requireRestoredState(t, waitForPoint(t, directory), 1, describeState(t, c))
}

func testLogDamage(t *testing.T, directory string) {
	changes := map[string]func(path string, content []byte) error{
		"removed":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncated": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/4)) },
		"altered": func(path string, content []byte) error {
			content[len(content)/4] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
	}
	for _, name := range []string{filepath.Base(findFiles(t, directory, "changes-*.log")[0]), filepath.Base(findLastSegment(t, directory)), "changes.json"} {
		for description, change := range changes {
			damaged := filepath.Join(t.TempDir(), "copy")
			requireNoError(t, os.CopyFS(damaged, os.DirFS(directory)))
			content, err := os.ReadFile(filepath.Join(damaged, name))
			requireNoError(t, errors.Join(err, change(filepath.Join(damaged, name), content)))
			if _, err := backup.Open(t.Context(), backup.Location{Path: damaged}); !errors.Is(err, backup.ErrDamaged) {
				t.Errorf("%s %s: error %v, expected %v", description, name, err, backup.ErrDamaged)
			}
		}
	}
}

func TestFollowRefusesADirectoryWithOtherFiles(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "copy")
	requireNoError(t, os.CopyFS(directory, os.DirFS(fixtureDirectory)))
	err := backup.Follow(t.Context(), clustertest.Start(t, 1).GetConfig(), backup.Location{Path: directory}, backup.FollowOptions{})
	if paths := findFiles(t, directory, "*"); err == nil || len(paths) != len(findFiles(t, fixtureDirectory, "*")) {
		t.Errorf("error %v and files %q, expected a refusal that creates no file", err, paths)
	}
}
