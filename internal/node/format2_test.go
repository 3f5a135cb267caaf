package node_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// These are the clusters that testdata/write-format-2.sh describes.
const (
	format2Directory = "testdata/format-2"
	format3Directory = "testdata/format-3"
	format4Directory = "testdata/format-4"
)

func TestFormat2ClusterFileIsValid(t *testing.T) { testStoredClusterFile(t, format2Directory) }
func TestFormat3ClusterFileIsValid(t *testing.T) { testStoredClusterFile(t, format3Directory) }
func TestFormat4ClusterFileIsValid(t *testing.T) { testStoredClusterFile(t, format4Directory) }

func testStoredClusterFile(t *testing.T, directory string) {
	stored, err := clusterfile.Load(directory)
	if err == nil {
		err = node.CheckStart(stored, stored.GetAllNodes())
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestFormat2ClusterServes(t *testing.T) {
	testStoredClusterContent(t, format2Directory, "format 2")
}
func TestFormat3ClusterServes(t *testing.T) {
	testStoredClusterContent(t, format3Directory, "format 3")
}
func TestFormat4ClusterServes(t *testing.T) {
	testStoredClusterContent(t, format4Directory, "format 4").requireBackupContinues("format-4-continuous")
}

func testStoredClusterContent(t *testing.T, directory, storedIdentitySuffix string) *fixture {
	f := startStoredCluster(t, directory)
	clienttest.RequireFormat2Content(t, f.client)
	if outcome, err := f.client.ResolveOutcome(f.ctx, "in-doubt"); err != nil || outcome.Status != kv.StatusCommitted {
		t.Errorf("the transaction with an intent has outcome %+v and error %v, expected committed", outcome, err)
	}
	for number := range 8 {
		clienttest.RequireCounter(t, f.client, fmt.Sprint("in-doubt/", number), 1000)
	}

	expectedIDs := []string{"in-doubt"}
	for _, name := range append(strings.Fields("load buy active confirmed confirm released release expired bounds"), kv.GetExpiryID("expired")) {
		expectedIDs = append(expectedIDs, name+"-1", name+"-2")
	}
	// The active holds have ended in this test, by a release or an expiry.
	actualIDs := slices.DeleteFunc(f.readFeedIDs("mail"), func(id string) bool { return strings.Index(id, "active") > 0 })
	slices.Sort(expectedIDs)
	if slices.Sort(actualIDs); !slices.Equal(actualIDs, expectedIDs) {
		t.Errorf("the feed has %q, expected %q", actualIDs, expectedIDs)
	}

	f.requireOwnFiles()
	// The earlier release would quarantine a directory that still had its identity.
	if identity, _, err := wal.ReadIdentity(filepath.Join(f.getDataDirectory(0), "log")); err != nil || strings.HasSuffix(identity, storedIdentitySuffix) {
		t.Errorf("the log has identity %q and error %v, expected that of a later format", identity, err)
	}
	return f
}

func (f *fixture) readFeedIDs(name string) (transactionIDs []string) {
	f.t.Helper()
	subscription, err := f.client.Subscribe(f.ctx, client.FeedPosition{Name: name})
	f.requireSuccess(err)
	for !subscription.HasReachedPresent() {
		batch, err := subscription.Next(f.ctx)
		f.requireSuccess(err)
		for _, transaction := range batch.Transactions {
			transactionIDs = append(transactionIDs, transaction.TransactionID)
		}
	}
	return transactionIDs
}
