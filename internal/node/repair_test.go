package node_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// expectWaitingRepair waits until address has damage whose repair waits for expectedReason, and checks that it has kept its files.
func (f *fixture) expectWaitingRepair(address wire.Address, expectedReason string) {
	f.t.Helper()
	f.waitForStatus(address, "waits with "+expectedReason, func(status admin.Status) bool {
		if datadir.HasEntry(f.getDataDirectory(address), node.CorruptDirectoryName) {
			f.t.Fatalf("node %v has discarded its files", address)
		}
		return strings.Contains(status.FileScrub.Damage, expectedReason)
	})
}

func (f *fixture) hasLogged(node wire.Address, text string) bool {
	content, err := os.ReadFile(f.GetLogPath(node))
	f.requireSuccess(err)
	return strings.Contains(string(content), text)
}

// startColdFixture returns a cluster without load whose node 0.2 is stopped. The large tables of shard 0 have little but the returned rows,
// which no cache has.
func startColdFixture(t *testing.T, scrubInterval string) (f *fixture, values map[string][]byte) {
	t.Parallel()
	f = startFixtureOnCluster(t, clustertest.StartLayout(t, clusterfile.Layout{ShardCount: shardCount, Tuning: map[string]string{
		"scrub_interval": scrubInterval, "checkpoint_interval": "2s",
	}}))
	f.stopLoad()
	source, values := rand.NewChaCha8([32]byte{}), map[string][]byte{}
	var operations []kv.Operation
	for index := range 40 {
		key, value := fmt.Sprint("cold/", index), make([]byte, 20<<10)
		_, _ = source.Read(value)
		values[key], operations = value, append(operations, kv.Put(key, value))
	}
	f.requireSuccess(f.commitUntilFinal("cold", operations...))
	// An earlier checkpoint may have the staged values instead of the rows.
	var commitIndex uint64
	for address := range wire.Address(3) {
		status, err := f.GetStatus(f.ctx, address)
		f.requireSuccess(err)
		commitIndex = max(commitIndex, status.CommitIndex)
	}
	for address := range wire.Address(3) {
		f.waitForStatus(address, "has the rows only in a table", func(status admin.Status) bool {
			return status.Storage.DiskBytes > 200<<10 && status.Storage.CheckpointIndex >= commitIndex && status.FirstIndex > 1 && status.IsReady
		})
	}
	f.requireSuccess(f.Stop(2))
	return f, values
}

// commitOnAllShards reads no cold row.
func (f *fixture) commitOnAllShards() {
	var operations []kv.Operation
	for account := range accountCount {
		operations = append(operations, kv.Add(formatAccountKey(account), 1))
	}
	f.requireSuccess(f.commitUntilFinal("deposit", operations...))
}

func TestThreeDamagedReplicasKeepTheirStoresAndServe(t *testing.T) {
	f, _ := startColdFixture(t, "2s")
	for address := range wire.Address(3) {
		f.flipTableByte(address)
	}
	for address := range wire.Address(2) {
		f.expectWaitingRepair(address, "is not ready")
	}
	// Until node 0.2 has found its damage, it would count as the intact source.
	f.requireSuccess(errors.Join(f.Pause(1), f.Start(2)))
	f.expectWaitingRepair(2, "corrupt")
	f.requireSuccess(f.Resume(1))
	for address := range wire.Address(3) {
		f.expectWaitingRepair(address, "no peer has intact files")
	}
	f.commitOnAllShards()
}

func TestDamagedLeaderHandsOverAndSuppliesNoEmptyReplica(t *testing.T) {
	f, _ := startColdFixture(t, "2s")
	f.requireSuccess(os.RemoveAll(f.getDataDirectory(2)))
	f.flipTableByte(0)
	f.expectWaitingRepair(0, "its peer 0.2 is not ready")
	f.waitForStatus(1, "leads", func(status admin.Status) bool { return status.IsServing })
	f.requireSuccess(f.Start(2))
	f.startLoad()
	f.expectRepairs(0)
}

func TestFailedReadOfALeaderIsAnsweredByItsPeerAndDiscardsNothing(t *testing.T) {
	f, values := startColdFixture(t, "1000h")
	leader := f.findLeader()
	f.flipTableByte(leader)
	for key, expected := range values {
		f.waitUntil("a read of "+key+" succeeds", func() bool {
			result, err := f.client.Read(f.ctx, key)
			if err == nil && !bytes.Equal(result.Rows[0].Value, expected) {
				t.Fatalf("%s has a wrong value of %d bytes", key, len(result.Rows[0].Value))
			}
			return err == nil
		})
	}
	// A stall of the leader may have let its peer answer.
	if f.waitUntilReady(leader).FileScrub.Damage == "" {
		go func() { _, _ = f.GetClient(leader).GetDigest(f.ctx) }() // It never completes.
	}
	f.expectWaitingRepair(leader, "its peer 0.2 is not ready")
	f.commitOnAllShards()
}

func TestUnusableFilesStayUntilAPeerHasIntactOnes(t *testing.T) {
	f := startFixture(t)
	f.waitForCheckpoint(0)
	f.requireSuccess(f.Stop(0, 1, 2))
	f.damageFiles(0, "log/header")
	f.requireSuccess(f.Start(0))
	f.expectWaitingRepair(0, "no peer has intact files")
	f.requireSuccess(f.Start(1, 2))
	f.waitForStatus(0, "is repaired", func(status admin.Status) bool { return status.Process.Corruptions == 1 && status.IsReady })
	f.verifyBalances()
}

// stopShardWithAHugeStore stops shard 1, and starts a mock of node 1.1. The caller closes it.
func (f *fixture) stopShardWithAHugeStore() *httptest.Server {
	const copying, source wire.Address = 3, 4
	f.requireSuccess(f.Start(2))
	// A mock in place of a stopped node reports a store that no disk can take.
	status := f.waitUntilReady(source)
	status.Storage.DiskBytes, status.IsServing = 1<<60, true
	f.requireSuccess(f.Stop(copying, source, 5))
	listener, err := net.Listen("tcp", f.GetConfig().FindNode(source).HTTPListenAddress)
	f.requireSuccess(err)
	mock := &httptest.Server{Listener: listener, Config: &http.Server{ReadTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(&status) // The node asks again.
	})}}
	mock.Start()
	return mock
}

func TestKnownIssueRepairWaitsForTheSpaceOfAStoppedNode(t *testing.T) {
	f, _ := startColdFixture(t, "2s")
	defer f.stopShardWithAHugeStore().Close()
	f.requireSuccess(os.RemoveAll(f.getDataDirectory(3)))
	f.flipTableByte(1)
	var violation error
	f.waitForStatus(1, "is repaired, or waits for space", func(status admin.Status) bool {
		if strings.Contains(status.FileScrub.Damage, "beside the copies of other nodes on its disk") {
			violation = errors.New(status.FileScrub.Damage)
		}
		return violation != nil || status.Process.Corruptions == 1 && status.IsReady
	})
	knownbug.ExpectFailure(f.t, "A repair can wait for a stopped node's space", violation)
}

func TestRepairWaitsForTheSpaceOfAnotherCopyOnItsDisk(t *testing.T) {
	f, _ := startColdFixture(t, "2s")
	mock := f.stopShardWithAHugeStore()
	defer mock.Close()
	f.flipTableByte(1)
	f.expectWaitingRepair(1, "beside the copies of other nodes on its disk")
	mock.Close()
	f.waitForStatus(1, "is repaired", func(status admin.Status) bool { return status.Process.Corruptions == 1 && status.IsReady })
}

func TestRecordOfWrongRowsOutlastsARestart(t *testing.T) {
	f := startFixture(t)
	f.waitUntilReady(2)
	f.requireSuccess(f.Stop(0, 2))
	f.requireSuccess(os.WriteFile(filepath.Join(f.getDataDirectory(0), "store/tables/wrong-rows"), nil, 0o600))
	f.requireSuccess(f.Start(0))
	f.expectWaitingRepair(0, "the rows differ from those of both peers; its repair waits: its peer")
	f.requireSuccess(f.Start(2))
	f.waitForStatus(0, "is repaired", func(status admin.Status) bool {
		if status.Process.Corruptions == 0 && status.LeadershipCount > 0 {
			t.Fatal("node 0.0 has led with wrong rows")
		}
		return status.Process.Corruptions == 1 && status.IsReady && status.FileScrub.Damage == ""
	})
	f.verifyBalances()
}

func TestKnownIssueTwoDamagedReplicasSupplyNoEmptyOne(t *testing.T) {
	f, _ := startColdFixture(t, "2s")
	f.requireSuccess(os.RemoveAll(f.getDataDirectory(2)))
	for address := range wire.Address(2) {
		// The restart empties the block cache.
		f.requireSuccess(f.Stop(address))
		f.flipTableByte(address)
		f.requireSuccess(f.Start(address))
		f.expectWaitingRepair(address, "is not ready")
	}
	f.requireSuccess(f.Start(2))
	var violation error
	f.waitForStatus(2, "has rejoined, or its state transfer has failed", func(status admin.Status) bool {
		if f.hasLogged(0, "state transfer timed out") || f.hasLogged(1, "state transfer timed out") {
			violation = errors.New("no replica can supply node 0.2")
		}
		return status.HasRejoined || violation != nil
	})
	for address := range wire.Address(2) {
		f.expectWaitingRepair(address, "is not ready")
	}
	f.commitOnAllShards()
	knownbug.ExpectFailure(t, "Two damaged replicas cannot supply a third that needs a state transfer", violation)
}
