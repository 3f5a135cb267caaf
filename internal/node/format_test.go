package node_test

import (
	"context"
	"errors"
	"flag"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// storedClusterDirectory holds the cluster file and the data directories of a one-shard cluster.
const storedClusterDirectory = "testdata/format-1"

var shouldWriteFixture = flag.Bool("write-fixture", false, "write "+storedClusterDirectory+", which must be absent")

// storedTransaction is a transaction of the stored cluster. One without operations was aborted by
// ResolveOutcome.
type storedTransaction struct {
	id             string
	operations     []kv.Operation
	expectedStatus kv.Status
}

var (
	checkpointedTransactions = []storedTransaction{
		{"load", []kv.Operation{
			kv.PutCounter("s/1", 10, 0, 10), kv.PutCounter("w/a", 100, -50, math.MaxInt64), kv.PutCounter("w/b", 7, 0, math.MaxInt64),
			kv.Put("binary", []byte{0, 0xff}), kv.Put("replaced", []byte("old")), kv.Put("deleted", []byte("old")),
		}, kv.StatusCommitted},
		{"buy-1", []kv.Operation{kv.Add("s/1", -2), kv.Add("w/a", -30), kv.Put("order/{buy-1}", []byte("2 seats"))}, kv.StatusCommitted},
		{"oversell", []kv.Operation{kv.Add("s/1", -9)}, kv.StatusRejected},
		{"abandoned-1", nil, kv.StatusAborted},
	}
	loggedTransactions = []storedTransaction{
		{"buy-2", []kv.Operation{kv.Add("s/1", -3), kv.Add("w/a", -90), kv.Put("order/{buy-2}", []byte("3 seats"))}, kv.StatusCommitted},
		{"edit", []kv.Operation{kv.Put("replaced", []byte("new")), kv.Delete("deleted")}, kv.StatusCommitted},
		{"overdraw", []kv.Operation{kv.Add("w/b", -8)}, kv.StatusRejected},
		{"abandoned-2", nil, kv.StatusAborted},
	}
	// expectedStoredRows omits the timestamps of the versions.
	expectedStoredRows = []kv.Entry{
		{Key: "binary", Row: kv.Row{Kind: kv.RowBytes, Value: []byte{0, 0xff}}},
		{Key: "order/{buy-1}", Row: kv.Row{Kind: kv.RowBytes, Value: []byte("2 seats")}},
		{Key: "order/{buy-2}", Row: kv.Row{Kind: kv.RowBytes, Value: []byte("3 seats")}},
		{Key: "replaced", Row: kv.Row{Kind: kv.RowBytes, Value: []byte("new")}},
		{Key: "s/1", Row: kv.Row{Kind: kv.RowCounter, Counter: 5, Max: 10, Version: kv.Version{DeltaCount: 2}}},
		{Key: "w/a", Row: kv.Row{Kind: kv.RowCounter, Counter: -20, Min: -50, Max: math.MaxInt64, Version: kv.Version{DeltaCount: 2}}},
		{Key: "w/b", Row: kv.Row{Kind: kv.RowCounter, Counter: 7, Max: math.MaxInt64}},
	}
)

// TestStoredClusterServes starts nodes on a copy of the files that an earlier build wrote. If it
// fails, the stored format has changed: raise its version, and write a new directory with -write-fixture.
func TestStoredClusterServes(t *testing.T) {
	if *shouldWriteFixture {
		writeStoredCluster(t)
	}
	f := startStoredCluster(t, storedClusterDirectory)
	page, err := f.client.Scan(f.ctx, client.ScanRequest{Limit: kv.MaxScanRowCount})
	f.requireSuccess(err)
	for index := range page.Entries {
		page.Entries[index].Row.Version = kv.Version{DeltaCount: page.Entries[index].Row.Version.DeltaCount}
	}
	if !reflect.DeepEqual(page.Entries, expectedStoredRows) {
		t.Errorf("rows are %+v, expected %+v", page.Entries, expectedStoredRows)
	}
	f.submitTransactions(checkpointedTransactions, true)
	f.submitTransactions(loggedTransactions, true)
	f.requireOwnFiles()
}

// requireOwnFiles checks that the replicas agree although none has copied the data of a peer.
func (f *fixture) requireOwnFiles() {
	f.t.Helper()
	for _, node := range f.GetConfig().GetAllNodes() {
		f.waitUntil("the replicas agree", func() bool { return f.hasEqualDigests(node.GetShard()) })
		status := f.waitUntilReady(node)
		if status.CheckpointIndex == 0 || status.Process.Corruptions > 0 || status.StateTransferInstallCount > 0 {
			f.t.Errorf("node %v has checkpoint index %d, %d corruptions and %d installed state transfers, expected it to use its own files",
				node, status.CheckpointIndex, status.Process.Corruptions, status.StateTransferInstallCount)
		}
	}
}

// createStoppedFixture returns a fixture without load, whose nodes have not started.
func createStoppedFixture(t *testing.T, layout clusterfile.Layout) *fixture {
	if layout.ClusterID != 0 {
		// Restart markers are named by the cluster ID, so a concurrent run of these tests would share them.
		unlock, err := fileutil.LockFile(filepath.Join(os.TempDir(), "puckett-test-"+layout.ClusterID.String()+".lock"), os.O_RDONLY|os.O_CREATE, syscall.LOCK_EX)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(unlock)
	}
	temporary, err := cluster.CreateTemporary(t.TempDir(), layout, cluster.Options{Executable: clustertest.GetExecutable(t)})
	ctx, cancel := context.WithTimeout(t.Context(), 2*conditionTimeout)
	t.Cleanup(cancel)
	f := &fixture{Temporary: temporary, t: t, ctx: ctx}
	f.requireSuccess(err)
	t.Cleanup(func() { f.requireSuccess(f.Close()) })
	f.client = clienttest.Open(t, f.GetConfig().Path)
	return f
}

func (f *fixture) startAllNodes() {
	f.t.Helper()
	f.requireSuccess(f.Start(f.GetConfig().GetAllNodes()...))
	f.requireSuccess(f.WaitUntilServing(f.ctx, f.GetConfig().GetAllNodes()...))
}

// startStoredCluster starts a copy of the cluster in storedDirectory on free ports, without its tuning.
func startStoredCluster(t *testing.T, storedDirectory string) *fixture {
	stored, err := clusterfile.Load(storedDirectory)
	if err != nil {
		t.Fatal(err)
	}
	f := createStoppedFixture(t, clusterfile.Layout{ClusterID: stored.ClusterID, ShardCount: stored.ShardCount})
	for _, node := range stored.Nodes {
		directory := f.getDataDirectory(node.Address)
		f.requireSuccess(errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(node.DataDirectory))))
	}
	// An interrupted run of this test leaves markers with the same cluster ID.
	f.requireSuccess(f.RemoveMarkers(stored.GetAllNodes()...))
	f.startAllNodes()
	return f
}

// submitTransactions checks the outcomes. A duplicate proves that the request hash is unchanged too.
func (f *fixture) submitTransactions(transactions []storedTransaction, areRecorded bool) {
	f.t.Helper()
	for _, transaction := range transactions {
		var outcome kv.Outcome
		var err error
		switch {
		case transaction.operations != nil:
			outcome, err = f.client.Commit(f.ctx, transaction.id, transaction.operations...)
		case areRecorded:
			outcome, err = f.client.GetOutcome(f.ctx, transaction.id)
		default:
			outcome, err = f.client.ResolveOutcome(f.ctx, transaction.id)
		}
		isDuplicate := areRecorded && transaction.operations != nil
		if err != nil || outcome.Status != transaction.expectedStatus || outcome.IsDuplicate != isDuplicate {
			f.t.Errorf("transaction %s has outcome %+v and error %v, expected %v with duplicate=%t",
				transaction.id, outcome, err, transaction.expectedStatus, isDuplicate)
		}
	}
}

// writeStoredCluster stops the nodes with SIGTERM, which writes a checkpoint, and the second time
// with SIGKILL, which leaves loggedTransactions in the logs only.
func writeStoredCluster(t *testing.T) {
	f := createStoppedFixture(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"segment_bytes": "16384"}})
	nodes := f.GetConfig().GetAllNodes()
	f.startAllNodes()
	f.submitTransactions(checkpointedTransactions, false)
	f.waitUntil("the replicas agree", func() bool { return f.hasEqualDigests(0) })
	f.requireSuccess(f.Stop(nodes...))
	f.startAllNodes()
	firstLoggedIndex := f.waitUntilReady(f.findLeader()).LastIndex + 1
	f.submitTransactions(loggedTransactions, false)
	f.waitUntil("the replicas agree", func() bool { return f.hasEqualDigests(0) })
	for _, node := range nodes {
		f.waitForStatus(node, "has a checkpoint before the logged transactions", func(status admin.Status) bool {
			return status.CheckpointIndex > 0 && status.CheckpointIndex < firstLoggedIndex
		})
	}
	f.requireSuccess(f.Kill(nodes...))

	stored, err := clusterfile.New(storedClusterDirectory, clusterfile.Layout{ClusterID: f.GetConfig().ClusterID, ShardCount: 1})
	f.requireSuccess(err)
	dataDirectory := filepath.Dir(stored.Nodes[0].DataDirectory)
	f.requireSuccess(os.CopyFS(dataDirectory, os.DirFS(filepath.Dir(f.getDataDirectory(0)))))
	f.requireSuccess(stored.Save())
}

func TestNodeRefusesAnActiveFormatThatItsBuildLacks(t *testing.T) {
	t.Parallel()
	f := createStoppedFixture(t, clusterfile.Layout{ShardCount: 1})
	f.startAllNodes()
	f.requireSuccess(f.GetConfig().SaveActiveFormat(format.CurrentVersion + 1))
	const expectedText = "install the later build"
	if err := node.CheckStart(f.GetConfig(), nil); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("CheckStart returned %v, expected %q", err, expectedText)
	}
	f.requireSuccess(errors.Join(f.Kill(0), f.Start(0)))
	f.waitUntil("node 0.0 exits", func() bool { return !f.IsRunning(0) })
	if exit := f.DescribeExit(0); !strings.Contains(exit.Error(), expectedText) {
		t.Errorf("expected %q in: %v", expectedText, exit)
	}
	// A running node keeps its format.
	if status := f.waitUntilReady(1); status.ActiveFormat != format.CurrentVersion {
		t.Errorf("node 0.1 has the active format %d, expected %d", status.ActiveFormat, format.CurrentVersion)
	}
}
