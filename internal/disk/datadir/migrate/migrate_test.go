package migrate

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/wal"
)

const (
	// storedDirectory is a killed cluster of the release with format 4.
	storedDirectory = "../../../node/testdata/format-4"
	storedClusterID = "7683d604633018e2"
)

// fixture is a copy of node 0.0 of storedDirectory.
type fixture struct {
	t        *testing.T
	machine  *datadir.Machine
	instance *datadir.Instance
}

func newFixture(t *testing.T) *fixture {
	directory := t.TempDir()
	f := &fixture{t: t, machine: &datadir.Machine{
		Reader: Reader{}, ClusterID: storedClusterID, ShardCount: 2, ClusterFilePath: filepath.Join(directory, "cluster.yaml"), DataPath: "data",
		Instances:   []datadir.Instance{{Name: "0.0", Host: "127.0.0.1", DataPath: "data/0.0", Directory: filepath.Join(directory, "data/0.0")}},
		ResolvePath: func(path string) string { return filepath.Join(directory, path) }, CanRunReplica: func(string) bool { return true },
	}}
	f.instance = &f.machine.Instances[0]
	for _, path := range []string{f.instance.DataPath, datadir.RecordDirectoryName} {
		f.requireSuccess(os.CopyFS(f.machine.ResolvePath(path), os.DirFS(filepath.Join(storedDirectory, path))))
	}
	return f
}

func (f *fixture) requireSuccess(errs ...error) {
	f.t.Helper()
	if err := errors.Join(errs...); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) writeFile(path, content string) {
	f.t.Helper()
	f.requireSuccess(os.WriteFile(path, []byte(content), datadir.FileMode))
}

func (f *fixture) getRecordPath(suffix string) string {
	return getRecordPrefix(f.machine, f.instance) + suffix
}

func (f *fixture) moveDirectory(dataPath string) {
	f.requireSuccess(os.Rename(f.instance.Directory, f.machine.ResolvePath(dataPath)))
	f.instance.DataPath, f.instance.Directory = dataPath, f.machine.ResolvePath(dataPath)
}

func (f *fixture) expectState(expected rejoin.DiskState) *datadir.Inspection {
	f.t.Helper()
	inspection, err := f.machine.CollectEvidence(f.instance, datadir.RoleReplica)
	f.requireSuccess(err)
	if actual, err := inspection.Classify(); actual != expected {
		f.t.Fatalf("the disk is %v with error %v, expected %v", actual, err, expected)
	}
	return inspection
}

// migrate starts on a disk with expectedState, and crashes after stepCount steps.
func (f *fixture) migrate(expectedState rejoin.DiskState, stepCount int) {
	f.t.Helper()
	directory, err := datadir.Lock(f.instance.Directory)
	f.requireSuccess(err)
	defer directory.Close()
	config := Config{Machine: f.machine, Instance: f.instance, Directory: directory, Inspection: f.expectState(expectedState), FS: vfs.Default}
	f.requireSuccess(config.applyMigrations(f.t.Context(), migrations[:stepCount]))
	if stepCount == len(migrations) {
		config.Inspection = f.expectState(expectedState)
		f.requireSuccess(PrepareDirectory(f.t.Context(), config))
	}
}

func TestMigrationOfFormat4KeepsItsEvidenceAfterACrashAtAnyStep(t *testing.T) {
	for stepCount := range migrations {
		f := newFixture(t)
		f.writeFile(filepath.Join(f.instance.Directory, generationFileName), "3\n")
		f.writeFile(f.getRecordPath(destinationsSuffix), `["disk2"]`)
		f.migrate(rejoin.DiskUnverified, stepCount)
		f.migrate(rejoin.DiskUnverified, len(migrations))

		inspection := f.expectState(rejoin.DiskUnverified)
		manifest, err := datadir.ReadManifest(f.instance.Directory)
		if expected := (datadir.Manifest{FormatVersion: format.Version5, Host: "127.0.0.1", ReceivedGeneration: 3}); manifest != expected || err != nil {
			t.Errorf("after %d steps, the manifest is %+v with error %v, expected %+v", stepCount, manifest, err, expected)
		}
		record, expectedWrite := inspection.MachineRecord, rejoin.LogWrite{IncarnationNumber: 2, Frame: rejoin.Frame{LogID: 0x077a8712fb63fc8e, Number: 0x76}}
		if record.Writes != (datadir.WriteRecord{LastWrite: expectedWrite}) || record.GetLatestLocation().Path != "data/0.0" || len(record.DestinationPaths) != 1 {
			t.Errorf("after %d steps, the record is %+v, expected write %+v, one location and one destination", stepCount, record, expectedWrite)
		}
		identity, _, err := wal.ReadIdentity(filepath.Join(f.instance.Directory, datadir.LogDirectoryName))
		paths, globErr := filepath.Glob(f.getRecordPath("*"))
		entries, listErr := os.ReadDir(f.instance.Directory)
		if f.requireSuccess(err, globErr, listErr); identity != f.machine.FormatIdentity(0) || len(paths) != 1 || len(entries) != 3 {
			t.Errorf("after %d steps, the log has identity %q, the records are %v, and the directory has %v", stepCount, identity, paths, entries)
		}
	}
}

func TestLostDiskOfFormat4StaysLostAfterTheMigration(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(os.RemoveAll(f.instance.Directory))
	f.migrate(rejoin.DiskEmpty, len(migrations))
	f.expectState(rejoin.DiskEmpty)
}

func TestMovedDirectoryOfFormat4NeedsItsStopToken(t *testing.T) {
	f := newFixture(t)
	f.moveDirectory("disk2")
	f.writeFile(f.getRecordPath(stopTokenFileName), "LATEST\n")
	f.writeFile(filepath.Join(f.instance.Directory, stopTokenFileName), "EARLIER\n")
	if _, err := f.expectState(rejoin.DiskUnverifiedCopy).Classify(); !strings.Contains(err.Error(), "delete "+f.getRecordPath(historySuffix)) {
		t.Errorf("the refusal %q does not name the file whose deletion overrides it", err)
	}
	f.writeFile(filepath.Join(f.instance.Directory, stopTokenFileName), "LATEST\n")
	f.migrate(rejoin.DiskUnverified, len(migrations))
	f.expectState(rejoin.DiskUnverified)
}

func TestDirectoryOfFormat4WithALowerNumberIsSuperseded(t *testing.T) {
	f := newFixture(t)
	var history []historyEntry
	f.requireSuccess(datadir.ReadJSONRecord(f.getRecordPath(historySuffix), f.instance, &history))
	history = append(history, historyEntry{Location: history[0].Location, Number: 2})
	content, err := json.Marshal(history)
	f.requireSuccess(err)
	f.writeFile(f.getRecordPath(historySuffix), string(content))
	f.expectState(rejoin.DiskSuperseded)
	f.writeFile(filepath.Join(f.instance.Directory, numberFileName), "2\n")
	f.migrate(rejoin.DiskUnverified, len(migrations))
}

func TestDeletedHistoryOfFormat4StillOverridesItsWriteRecord(t *testing.T) {
	f := newFixture(t)
	f.moveDirectory("disk2")
	f.expectState(rejoin.DiskUnverifiedCopy)
	f.requireSuccess(os.Remove(f.getRecordPath(historySuffix)))
	if record := f.expectState(rejoin.DiskUnverified).Record; record != (rejoin.RecordEvidence{}) {
		t.Errorf("the evidence of the record is %+v, expected none", record)
	}
}

func TestDirectoryOfALaterFormatIsRefused(t *testing.T) {
	f := newFixture(t)
	f.migrate(rejoin.DiskUnverified, len(migrations))
	path := filepath.Join(f.instance.Directory, datadir.ManifestFileName)
	f.writeFile(path, `{"host": ["a later type"], "format_version": 99, "unknown": true}`)
	if _, err := f.expectState(rejoin.DiskForeign).Classify(); !strings.Contains(err.Error(), "has format 99") {
		t.Errorf("the refusal %q does not name the format", err)
	}
	// A damaged manifest is replaced.
	f.writeFile(path, "\x00")
	f.migrate(rejoin.DiskUnverified, len(migrations))
	if manifest, err := datadir.ReadManifest(f.instance.Directory); err != nil || manifest.FormatVersion != datadir.BaseFormat || !manifest.IsUsed() {
		t.Errorf("the new manifest is %+v with error %v", manifest, err)
	}
}

func FuzzReadLastWrite(f *testing.F) {
	const stored = "0000000000000000 0000000000000002 077a8712fb63fc8e 0000000000000076 1415585095a748d8\n"
	for _, seed := range []string{stored, "f" + stored[1:], stored[:70], "1 2 3 4 5", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, content string) {
		path := filepath.Join(t.TempDir(), lastWriteSuffix)
		if err := os.WriteFile(path, []byte(content), datadir.FileMode); err != nil {
			t.Fatal(err)
		}
		if write := readLastWrite(path); write != (rejoin.LogWrite{}) && write.Frame.Number != 0x76 || content == stored && write.Frame.Number == 0 {
			t.Errorf("%q has the write %+v", content, write)
		}
	})
}
