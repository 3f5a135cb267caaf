package node_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

// startScrubbedFixture returns a loaded cluster with rows which no transfer reads.
func startScrubbedFixture(t *testing.T, checkpointInterval string) *fixture {
	t.Parallel()
	f := startFixtureOnCluster(t, clustertest.StartLayout(t, clusterfile.Layout{ShardCount: shardCount, Tuning: map[string]string{
		"scrub_interval": "2s", "checkpoint_interval": checkpointInterval, "checkpoint_log_bytes": "1073741824",
	}}))
	source := rand.NewChaCha8([32]byte{})
	for index := range 60 {
		value := make([]byte, 10<<10)
		_, _ = source.Read(value[copy(value, "cold row"):])
		f.requireSuccess(f.commitUntilFinal(fmt.Sprint("cold-", index), kv.Put(fmt.Sprint("cold/", index), value)))
	}
	return f
}

// flipByte inverts a byte of a file of node that matches pattern, at the result of findOffset unless that is negative.
func (f *fixture) flipByte(node wire.Address, pattern string, findOffset func(content []byte) int) {
	f.waitUntil("a file matches "+pattern, func() bool {
		paths, _ := filepath.Glob(filepath.Join(f.getDataDirectory(node), pattern))
		if filepath.Ext(pattern) == ".sst" {
			// An earlier table may have only the outdated metadata of a checkpoint.
			slices.Reverse(paths)
		}
		for _, path := range paths {
			content, _ := os.ReadFile(path) // A deleted file has no offset.
			if offset := findOffset(content); offset >= 0 {
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				f.requireSuccess(err)
				_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
				f.requireSuccess(errors.Join(err, file.Sync(), file.Close()))
				return true
			}
		}
		return false
	})
}

func (f *fixture) flipLogByte(node wire.Address) {
	f.flipByte(node, "log/*.log", func(content []byte) int { return bytes.Index(content, []byte("cold row")) })
}

// expectRepairs waits for one repair of each of nodes, and then for a complete scrub of every node without another.
func (f *fixture) expectRepairs(nodes ...wire.Address) {
	f.t.Helper()
	expectedCounts := make([]uint64, 3)
	for _, node := range nodes {
		expectedCounts[node] = 1
		f.waitForStatus(node, "has repaired its files", func(status admin.Status) bool {
			return status.Process.Corruptions > 0 && status.IsReady && status.HasRejoined
		})
	}
	f.waitForCommits()
	for node, expectedCount := range expectedCounts {
		before, err := f.GetStatus(f.ctx, wire.Address(node))
		f.requireSuccess(err)
		f.waitForStatus(wire.Address(node), "has scrubbed its files and rows", func(status admin.Status) bool {
			if status.Process.Corruptions != expectedCount {
				f.t.Fatalf("node %d has %d corruptions, expected %d", node, status.Process.Corruptions, expectedCount)
			}
			return status.FileScrub.PassCount > before.FileScrub.PassCount+1 && status.Scrub.PassCount > before.Scrub.PassCount
		})
	}
	f.verifyBalances()
}

func (f *fixture) flipTableByte(node wire.Address) {
	f.flipByte(node, "store/tables/*.sst", func(content []byte) int {
		if len(content) < 100<<10 {
			return -1
		}
		return len(content) / 2
	})
}

func TestScrubRepairsAColdTableOfTheLeader(t *testing.T) {
	f := startScrubbedFixture(t, "3s")
	f.flipTableByte(0)
	f.expectRepairs(0)
}

// Each replica counts as a lost disk during its repair, so two at once would leave the shard waiting for an operator.
func TestScrubRepairsTwoLogsInTurnOnceAllReplicasAreUp(t *testing.T) {
	f := startScrubbedFixture(t, "1h")
	f.waitUntilReady(2)
	f.requireSuccess(f.Stop(2))
	for node := range wire.Address(2) {
		f.flipLogByte(node)
		f.waitForStatus(node, "reports damage", func(status admin.Status) bool { return status.FileScrub.Damage != "" })
	}
	f.waitForCommits()
	f.requireSuccess(f.Start(2))
	f.expectRepairs(0, 1)
}

func TestScrubScheduleSurvivesARestart(t *testing.T) {
	t.Parallel()
	f := startFixtureOnCluster(t, clustertest.StartLayout(t, clusterfile.Layout{ShardCount: shardCount, Tuning: map[string]string{"scrub_interval": "40s"}}))
	path := filepath.Join(f.getDataDirectory(0), "scrub.json")
	readSchedule := func() (schedule struct{ Files, Rows time.Time }) {
		content, _ := os.ReadFile(path) // Without the file, the times are zero.
		_ = json.Unmarshal(content, &schedule)
		return schedule
	}
	f.waitUntil("the schedule is saved", func() bool { return !readSchedule().Files.IsZero() })
	f.requireSuccess(f.Stop(0))
	passTime := time.Now().Add(-time.Hour)
	f.requireSuccess(os.WriteFile(path, fmt.Appendf(nil, `{"files":%q,"rows":%[1]q}`, passTime.Format(time.RFC3339)), 0o600))
	startTime := time.Now()
	f.requireSuccess(f.Start(0))
	f.waitForStatus(0, "has both passes", func(status admin.Status) bool {
		if files, rows := status.FileScrub, status.Scrub; status.HasOpenedFiles && (files.PassCount == 0 && files.PassAge < time.Hour || rows.PassCount == 0 && rows.PassAge < time.Hour) {
			t.Fatalf("the scrubs are %+v and %+v, expected an age of an hour until the first pass", files, rows)
		}
		return status.FileScrub.PassCount > 0 && status.Scrub.PassCount > 0
	})
	f.waitUntil("both passes are saved", func() bool { return readSchedule().Files.After(startTime) && readSchedule().Rows.After(startTime) })
}

// The second damaged replica can be the source of the first one's copy.
func TestScrubRepairsTwoColdTables(t *testing.T) {
	f := startScrubbedFixture(t, "3s")
	f.flipTableByte(0)
	f.flipTableByte(1)
	f.expectRepairs(0, 1)
}
