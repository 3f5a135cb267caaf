package node_test

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// findFilesWith returns the files below directory that contain text. It skips those that disappear meanwhile.
func findFilesWith(directory, text string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				paths = append(paths, path)
			}
		}
		return nil
	})
	return paths
}

func waitForFiles(t *testing.T, config *clusterfile.Config, text, description string, isExpected func(paths []string) bool) {
	t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !isExpected(findFilesWith(config.GetDirectory(), text)); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%q is in %q, expected %s", text, findFilesWith(config.GetDirectory(), text), description)
		}
	}
}

func TestDeletedDataLeavesAllFilesOfAnIdleCluster(t *testing.T) {
	t.Parallel()
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"erasure_time": "3s"}}).GetConfig()
	c := clienttest.Open(t, config.Path)
	// Compression leaves random text as it is. The lowest key is also in the manifest.
	deletedKey, deletedValue, replacedValue, keptValue := "!"+rand.Text(), rand.Text(), rand.Text(), rand.Text()
	clienttest.Commit(t, c, kv.Put(deletedKey, []byte(deletedValue)), kv.Put("replaced", []byte(replacedValue)), kv.Put("kept", []byte(keptValue)))
	isInTable := func(paths []string) bool {
		return slices.ContainsFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".sst") })
	}
	waitForFiles(t, config, deletedValue, "a table", isInTable)
	clienttest.Commit(t, c, kv.Delete(deletedKey), kv.Put("replaced", nil))
	startTime := time.Now()
	for _, text := range []string{deletedKey, deletedValue, replacedValue} {
		waitForFiles(t, config, text, "no file", func(paths []string) bool { return len(paths) == 0 })
	}
	t.Logf("the data was erased after %v", time.Since(startTime))
	waitForFiles(t, config, keptValue, "a table", isInTable)
}

func TestAcknowledgedFeedDataIsErasedBeforeALaterTransactionIsAcknowledged(t *testing.T) {
	t.Parallel()
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"erasure_time": "3s"}}).GetConfig()
	c, deletedValue := clienttest.Open(t, config.Path), rand.Text()
	requireSuccess(t, c.CreateFeed(t.Context(), kv.Feed{Name: "f"}))
	clienttest.Commit(t, c, kv.Put("deleted", []byte(deletedValue)))
	clienttest.Commit(t, c, kv.Delete("deleted"))
	_, cursor := clienttest.ReadFeed(t, c, client.FeedPosition{Name: "f"})
	clienttest.Commit(t, c, kv.Put("later", nil))
	requireSuccess(t, c.AcknowledgeFeed(t.Context(), cursor))
	waitForFiles(t, config, deletedValue, "no file", func(paths []string) bool { return len(paths) == 0 })
	if transactionIDs, _ := clienttest.ReadFeed(t, c, client.FeedPosition{Name: "f"}); len(transactionIDs) != 1 {
		t.Errorf("the feed has the transactions %q, expected the unacknowledged one", transactionIDs)
	}
}
