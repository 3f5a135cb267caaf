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

func TestDeletedDataLeavesAllFilesOfAnIdleCluster(t *testing.T) {
	t.Parallel()
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"erasure_time": "3s"}}).GetConfig()
	c := clienttest.Open(t, config.Path)
	// Compression leaves random text as it is. The lowest key is also in the manifest.
	deletedKey, deletedValue, replacedValue, keptValue := "!"+rand.Text(), rand.Text(), rand.Text(), rand.Text()
	clienttest.Commit(t, c, kv.Put(deletedKey, []byte(deletedValue)), kv.Put("replaced", []byte(replacedValue)), kv.Put("kept", []byte(keptValue)))
	waitForFiles := func(text, description string, isExpected func(paths []string) bool) {
		t.Helper()
		for deadline := time.Now().Add(conditionTimeout); !isExpected(findFilesWith(config.GetDirectory(), text)); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%q is in %q, expected %s", text, findFilesWith(config.GetDirectory(), text), description)
			}
		}
	}
	isInTable := func(paths []string) bool {
		return slices.ContainsFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".sst") })
	}
	waitForFiles(deletedValue, "a table", isInTable)
	clienttest.Commit(t, c, kv.Delete(deletedKey), kv.Put("replaced", nil))
	startTime := time.Now()
	for _, text := range []string{deletedKey, deletedValue, replacedValue} {
		waitForFiles(text, "no file", func(paths []string) bool { return len(paths) == 0 })
	}
	t.Logf("the data was erased after %v", time.Since(startTime))
	waitForFiles(keptValue, "a table", isInTable)
}
