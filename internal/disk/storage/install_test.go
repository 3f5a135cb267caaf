package storage

import (
	"reflect"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// Pebble shows the state transfer's rows before its job has ended, and a worker may read them in between.
func TestLookupDoesNotCompleteDuringAnInstallation(t *testing.T) {
	subject := newDiskSubject(t)
	store := subject.store
	source := newFilledStore(modelState{rows: map[string]string{"key": "state transfer"}, checkpoint: rowstore.Checkpoint{Index: 1}})
	isInstalled, isComplete := false, false
	stageStateTransfer(t, source, source.OpenStateTransfer(), store).BeginInstall(func() { isInstalled = true })
	installJob := store.install.job
	<-installJob.done
	installJob.hasSucceeded.Store(false)

	store.BeginGet("key", func(value []byte, _ bool) {
		if isComplete = true; !isInstalled || string(value) != "state transfer" {
			t.Errorf("the lookup returned %q with isInstalled %t, expected \"state transfer\" after the installation", value, isInstalled)
		}
	})
	waitUntil(t, "the end of the worker", func() bool { return store.readWorkerCount.Load() == 0 })
	store.Poll()
	installJob.hasSucceeded.Store(true)
	waitUntil(t, "the lookup", func() bool { store.Poll(); return isComplete })
}

func TestViewIgnoresAStateTransfer(t *testing.T) {
	const rowCount = 2000
	source, target := newDiskSubject(t), newDiskSubject(t)
	putRows(source.store, 2*rowCount, "transferred")
	writeCheckpoint(source, 5)
	putRows(target.store, rowCount, "stored")
	writeCheckpoint(target, 1)
	putRows(target.store, rowCount/2, "buffered")
	view := target.store.OpenView()
	expected := scanRows(t, target.store, view, "", rowstore.KeyLimit, rowCount)
	installStateTransfer(t, target.store, stageStateTransfer(t, source.store, source.store.OpenStateTransfer(), target.store))
	for index := range uint64(2) {
		putRows(target.store, rowCount, "later")
		if actual := scanRows(t, target.store, view, "", rowstore.KeyLimit, rowCount); len(actual) != rowCount || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the view has %d rows, expected the same %d as before the state transfer", len(actual), rowCount)
		}
		writeCheckpoint(target, 6+index)
	}
}
