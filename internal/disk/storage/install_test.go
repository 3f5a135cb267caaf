package storage

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// Pebble shows the snapshot's rows before its job has ended, and a worker may read them in between.
func TestLookupDoesNotCompleteDuringAnInstallation(t *testing.T) {
	subject := newDiskSubject(t)
	store := subject.store
	source := newFilledStore(modelState{rows: map[string]string{"key": "snapshot"}, checkpoint: rowstore.Checkpoint{Index: 1}})
	isInstalled, isComplete := false, false
	stageSnapshot(t, source, source.OpenSnapshot(), store).BeginInstall(func() { isInstalled = true })
	installJob := store.install.job
	<-installJob.done
	installJob.hasSucceeded.Store(false)

	store.BeginGet("key", func(value []byte, _ bool) {
		if isComplete = true; !isInstalled || string(value) != "snapshot" {
			t.Errorf("the lookup returned %q with isInstalled %t, expected \"snapshot\" after the installation", value, isInstalled)
		}
	})
	waitUntil(t, "the end of the worker", func() bool { return store.readWorkerCount.Load() == 0 })
	store.Poll()
	installJob.hasSucceeded.Store(true)
	waitUntil(t, "the lookup", func() bool { store.Poll(); return isComplete })
}
