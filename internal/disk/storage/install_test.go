package storage

import (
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
