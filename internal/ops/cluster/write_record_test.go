package cluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

func (i *installation) killAndRemoveMarkers() {
	requireNoError(i.t, i.processes.Kill(0, 1, 2))
	for _, address := range i.config.GetAllNodes() {
		requireNoError(i.t, node.RemoveMarker(i.config, address))
	}
}

// exchangeData exchanges the names of data and disk2, which changes neither the real path nor the file system.
func (i *installation) exchangeData() {
	i.hideOriginalData()
	requireNoError(i.t, os.Rename(filepath.Join(i.directory, "disk2"), filepath.Join(i.directory, "data")))
	requireNoError(i.t, os.Rename(filepath.Join(i.directory, "unmounted"), filepath.Join(i.directory, "disk2")))
}

func (i *installation) sellSeat() {
	client, ctx := openClient(i.t, i.config), newContext(i.t)
	waitUntil(ctx, i.t, func() bool {
		_, err := client.Commit(ctx, "sale", kv.Put("seat", []byte("sold")))
		return err == nil
	})
}

// checkOutdatedShardWaits starts the nodes, and fails if they rejoin.
func (i *installation) checkOutdatedShardWaits() (violation error) {
	// 'cluster down' can return before i.processes has reaped its children, which Start would then skip.
	i.waitUntil("no node is running", func() bool { return len(i.processes.FilterRunning(i.config.GetAllNodes(), true)) == 0 })
	requireNoError(i.t, i.processes.Start(0, 1, 2))
	i.waitForNode(1, func(status admin.Status) bool {
		if status.HasRejoined {
			violation = errors.New("node 0.1 has rejoined a shard of outdated copies")
		}
		return status.HasRejoined || strings.Contains(status.Reason, "outdated or empty data directories")
	})
	// A consent covers only the losses that a node knows of, so a force-rejoin must follow the start of all three.
	for _, peer := range []wire.Address{0, 2} {
		i.waitForNode(peer, func(status admin.Status) bool {
			return violation != nil || strings.Contains(status.Reason, "outdated or empty data directories")
		})
	}
	return violation
}

// copyRunningNodes leaves the nodes running, with a copy from after their joins in disk2.
func (i *installation) copyRunningNodes() {
	i.startAndAwaitJoins()
	// A copy fails if a node deletes a file meanwhile.
	i.waitUntil("the copy is complete", func() bool {
		copyPath := filepath.Join(i.directory, "disk2")
		return errors.Join(os.RemoveAll(copyPath), os.CopyFS(copyPath, os.DirFS(filepath.Join(i.directory, "data")))) == nil
	})
}

func (i *installation) waitUntilRecordsExceedCopy() {
	i.waitUntil("each write record has a later frame than the copy", func() bool { return i.countRecordsAboveCopy() == len(i.config.Nodes) })
}

func TestOutdatedCopiesAtTheSamePathWaitForTheirOriginals(t *testing.T) {
	t.Parallel()
	for name, copyAndCommit := range map[string]func(*installation){
		"copy of killed nodes": func(i *installation) {
			i.runAndKill()
			i.copyData()
			i.startAndAwaitJoins()
			i.sellSeat()
		},
		"copy of running nodes": func(i *installation) {
			i.copyRunningNodes()
			i.sellSeat()
			i.waitUntilRecordsExceedCopy()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			i := newInstallation(t, 1, 1)
			copyAndCommit(i)
			i.killAndRemoveMarkers()
			i.exchangeData()
			// Each start adds frames to the copies.
			for range 3 {
				requireNoError(t, i.checkOutdatedShardWaits())
				i.requireCommand("down")
			}
			i.exchangeData()
			i.startAndAwaitJoins()
			client := openClient(t, i.config)
			i.waitUntil("the originals serve the sold seat", func() bool {
				result, err := client.Read(newContext(t), "seat")
				return err == nil && string(result.Rows[0].Value) == "sold"
			})
		})
	}
}

// countRecordsAboveCopy returns the number of nodes whose write record has a later frame than their copy in disk2.
func (i *installation) countRecordsAboveCopy() (nodeCount int) {
	for _, address := range i.config.GetAllNodes() {
		copied := datadir.FindLastWrite(address, filepath.Join(i.directory, "disk2", address.String()))
		if i.readRecord(address).Writes.LastWrite.Frame.Number > copied.Frame.Number {
			nodeCount++
		}
	}
	return nodeCount
}

func TestCopiesThatLackOnlyTheLastCommitBeforeAKillAreOutdated(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.copyRunningNodes()
	i.sellSeat()
	i.killAndRemoveMarkers()
	if nodeCount := i.countRecordsAboveCopy(); nodeCount < 2 {
		t.Fatalf("%d write records have a later frame than the copy, expected those of at least the 2 nodes that acknowledged the commit", nodeCount)
	}
}

func TestOverrideOnOutdatedCopiesMakesTheOriginalsOutdated(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndStop()
	i.copyData()
	// The originals get more incarnations and frames than the copies will have.
	for range 3 {
		i.runAndStop()
	}
	i.exchangeData()
	requireNoError(t, i.checkOutdatedShardWaits())
	requireNoError(t, i.processes.GetClient(1).ForceRejoin(newContext(t)))
	i.startAndAwaitJoins()
	i.expectLaterRecoveryEpoch(1)
	i.sellSeat()
	i.killAndRemoveMarkers()
	i.exchangeData()
	requireNoError(t, i.checkOutdatedShardWaits())
}

func TestCurrentFilesPassWithAnEarlierOrTornWriteRecord(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.runAndKill()
	contents := i.readRecordFiles()
	contents[1] = strings.Replace(contents[1], `"writes":"0`, `"writes":"f`, 1)
	contents[2] = regexp.MustCompile(`"writes":"\w+"`).ReplaceAllLiteralString(contents[2], `"writes":""`)
	i.runAndStop()
	i.replaceWriteRecords(contents)
	i.runAndStop()
	for _, address := range i.config.GetAllNodes() {
		if strings.Contains(i.readFile(fmt.Sprintf("logs/%v.log", address)), "counts as a lost disk") {
			t.Errorf("node %v counted its current files as a lost disk", address)
		}
	}
}

func (i *installation) readRecordFiles() (contents []string) {
	for _, address := range i.config.GetAllNodes() {
		contents = append(contents, i.readFile(strings.TrimPrefix(i.getRecordPath(address), i.directory)))
	}
	return contents
}

func (i *installation) replaceWriteRecords(contents []string) {
	for index, content := range contents {
		requireNoError(i.t, os.WriteFile(i.getRecordPath(wire.Address(index)), []byte(content), 0o600))
	}
}

// setFormat3Identities makes the next start of each node an upgrade.
func (i *installation) setFormat3Identities() {
	for _, instance := range i.config.Nodes {
		logDirectory := filepath.Join(instance.DataDirectory, node.LogDirectoryName)
		identity, _, err := wal.ReadIdentity(logDirectory)
		format3Identity, _, _ := strings.Cut(identity, ", and by format 4")
		requireNoError(i.t, errors.Join(err, wal.ReplaceIdentity(vfs.Default, logDirectory, format3Identity)))
	}
}

// migrateWithoutStart makes the first start of each node fail after its migration, before any write of its log.
func (i *installation) migrateWithoutStart() {
	for _, instance := range i.config.Nodes {
		path := filepath.Join(instance.DataDirectory, node.StoreDirectoryName)
		requireNoError(i.t, errors.Join(os.Rename(path, path+".hidden"), os.WriteFile(path, nil, 0o600)))
		i.expectNodeExit(1, "not a directory", "--id", instance.Address.String())
		requireNoError(i.t, errors.Join(os.Remove(path), os.Rename(path+".hidden", path)))
	}
}

func TestUpgradeRecognizesOutdatedDirectoriesByTheSavedOutput(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		runBeforeCopy func(*installation)
		isInterrupted bool
		hasHistory    bool
	}{
		"later handshake":         {runBeforeCopy: (*installation).runAndStop},
		"only a later election":   {runBeforeCopy: (*installation).runAndKill},
		"interrupted first start": {runBeforeCopy: (*installation).runAndStop, isInterrupted: true},
		"no write record":         {runBeforeCopy: (*installation).runAndStop, hasHistory: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			i := newInstallation(t, 1, 1)
			testCase.runBeforeCopy(i)
			i.copyData()
			// A copy may have the term of the next election already, but not that of the second.
			i.startAndAwaitJoins()
			i.waitUntilAllReady()
			requireNoError(t, i.processes.Kill(0, 1, 2))
			i.runAndStop()
			// An earlier release has left no write record, and before format 4 no directory history.
			for _, address := range i.config.GetAllNodes() {
				history, err := json.Marshal(i.readRecord(address).Locations)
				if requireNoError(t, errors.Join(err, os.Remove(i.getRecordPath(address)))); testCase.hasHistory {
					requireNoError(t, os.WriteFile(strings.TrimSuffix(i.getRecordPath(address), "record")+"json", history, 0o600))
				}
			}
			if i.exchangeData(); !testCase.hasHistory {
				i.setFormat3Identities()
			}
			if testCase.isInterrupted {
				i.migrateWithoutStart()
			}
			requireNoError(t, i.checkOutdatedShardWaits())
			i.requireCommand("down")
			i.exchangeData()
			i.setFormat3Identities()
			i.runAndStop()
		})
	}
}

func TestKnownIssueCopyOfRunningNodesPassesAfterAnImmediatePowerLoss(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1)
	i.startAndAwaitJoins()
	contents := i.readRecordFiles()
	i.copyRunningNodes()
	i.sellSeat()
	i.killAndRemoveMarkers()
	// The power loss precedes the next update of the records.
	i.replaceWriteRecords(contents)
	i.exchangeData()
	knownbug.ExpectFailure(t, "A copy of a running node can pass after a power loss", i.checkOutdatedShardWaits())
}
