package node_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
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

func TestDeletedDataLeavesTheFilesOfAStoppedReplica(t *testing.T) {
	t.Parallel()
	// No substring of deletedValue repeats, so compression leaves it unchanged.
	const stoppedNode, deletedValue = 2, "QZ7XK2WVJ5RB3NHM6TDY4FGLPC"
	processes := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"erasure_time": "3s"}})
	config := processes.GetConfig()
	c := clienttest.Open(t, config.Path)
	hasTable := func(paths []string, nodeIndex int) bool {
		return slices.ContainsFunc(paths, func(path string) bool {
			return strings.HasPrefix(path, config.Nodes[nodeIndex].DataDirectory) && strings.HasSuffix(path, ".sst")
		})
	}
	clienttest.Commit(t, c, kv.Put("deleted", []byte(deletedValue)))
	for nodeIndex := range config.Nodes {
		waitForFiles(t, config, deletedValue, "a table of each node", func(paths []string) bool { return hasTable(paths, nodeIndex) })
	}
	requireSuccess(t, processes.Kill(stoppedNode))
	clienttest.Commit(t, c, kv.Delete("deleted"))
	waitForFiles(t, config, deletedValue, "no table of a running node", func(paths []string) bool { return !hasTable(paths, 0) && !hasTable(paths, 1) })
	knownbug.ExpectFailure(t, "Erasure does not reach a disk on which no node runs", checkValueIsErased(config.Nodes[stoppedNode].DataDirectory, deletedValue))
	_, err := processes.StartHostNodes(t.Context(), []wire.Address{stoppedNode})
	requireSuccess(t, err)
	waitForFiles(t, config, deletedValue, "no file", func(paths []string) bool { return len(paths) == 0 })
}

func checkValueIsErased(directory, deletedValue string) error {
	if paths := findFilesWith(directory, deletedValue); len(paths) > 0 {
		return fmt.Errorf("the deleted value is in %q, expected no file", paths)
	}
	return nil
}

func TestDeletedDataLeavesTheLogBesideAStoppedReplica(t *testing.T) {
	t.Parallel()
	processes := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"erasure_time": "3s"}})
	config := processes.GetConfig()
	c, deletedValue := clienttest.Open(t, config.Path), rand.Text()
	requireSuccess(t, processes.Kill(2))
	clienttest.Commit(t, c, kv.Put("deleted", []byte(deletedValue)))
	waitForFiles(t, config, deletedValue, "at least one file", func(paths []string) bool { return len(paths) > 0 })
	clienttest.Commit(t, c, kv.Delete("deleted"))
	waitForFiles(t, config, deletedValue, "no file", func(paths []string) bool { return len(paths) == 0 })
}

func TestDeletedDataLeavesTheFilesOfAReplicaWithoutALeader(t *testing.T) {
	t.Parallel()
	// No substring of deletedValue repeats, so compression leaves it unchanged.
	const isolatedNode, deletedValue = 2, "QZ7XK2WVJ5RB3NHM6TDY4FGLPC"
	processes := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"erasure_time": "3s"}})
	config := processes.GetConfig()
	c, isolatedDirectory, peers := clienttest.Open(t, config.Path), config.Nodes[isolatedNode].DataDirectory, []wire.Address{0, 1}
	isOnPeer := func(path string) bool { return !strings.HasPrefix(path, isolatedDirectory) }
	clienttest.Commit(t, c, kv.Put("deleted", []byte(deletedValue)))
	hasIsolatedCopy := func(paths []string) bool { return len(slices.DeleteFunc(paths, isOnPeer)) > 0 }
	waitForFiles(t, config, deletedValue, "a file of node 2", hasIsolatedCopy)
	requireSuccess(t, processes.GetClient(isolatedNode).SetFaults(t.Context(), admin.Faults{Network: transport.Faults{DropInbound: peers, DropOutbound: peers}}))
	clienttest.Commit(t, c, kv.Delete("deleted"))
	// A scan can miss a table that is being rewritten, so the violation is that of a scan which has found the value.
	var violation error
	waitForFiles(t, config, deletedValue, "only files of node 2", func(paths []string) bool {
		violation = fmt.Errorf("the deleted value is in %q after its erasure on the peers, expected no file", paths)
		return len(paths) > 0 && !slices.ContainsFunc(paths, isOnPeer)
	})
	knownbug.ExpectFailure(t, "Erasure waits for a leader and for a state transfer", violation)
	requireSuccess(t, processes.GetClient(isolatedNode).SetFaults(t.Context(), admin.Faults{}))
	waitForFiles(t, config, deletedValue, "no file", func(paths []string) bool { return len(paths) == 0 })
}
