package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
	"github.com/puckett-rail/puckett/kv"
)

const (
	backupDirectory   = "backups"
	restoredDirectory = "restored"
	// copyInterval makes the full copies of the continuous backup overlap the steps.
	copyInterval = "20s"
)

// backups has the state of a fixture's backups.
type backups struct {
	// continuousSource has the arguments that name the continuous backup: its location, and then any flag.
	continuousSource []string
	// follower is `backup --follow`. It is nil with agents, which run the continuous backup.
	follower *process
	// requiredCounts has, for the location of each finished single backup, the number of confirmations before its start.
	requiredCounts map[string]int
}

// prepareBackups precedes the agents, which need object storage.
func (f *fixture) prepareBackups() {
	f.requiredCounts, f.continuousSource = map[string]int{}, []string{filepath.Join(backupDirectory, "continuous")}
	requireNoError(f.T, os.MkdirAll(backupDirectory, 0o700))
	if f.hasAgents {
		s3test.StartMock(f.T).SetEnvironment(f.T)
		f.continuousSource = []string{"s3://" + s3test.Bucket + "/continuous", "--no-encryption"}
	}
}

func (f *fixture) startContinuousBackup() {
	if !f.hasAgents {
		f.startFollower()
		return
	}
	for _, setting := range []string{"backup_encryption_key_file=none", "backup_copy_interval=" + copyInterval, "backup_location=" + f.continuousSource[0]} {
		f.repeatCommand("cluster", "set", f.currentCopy, setting)
	}
}

func (f *fixture) startFollower() {
	f.follower = f.startService(f.Context(), "backup", f.continuousSource[0], "--cluster", f.currentCopy, "--follow", "--copy-interval", copyInterval)
}

// checkFollowerRuns fails the test if `backup --follow` has exited, which no step justifies.
func (f *fixture) checkFollowerRuns() {
	if f.follower != nil && f.follower.hasExited() {
		f.Fatalf("the continuous backup has exited: %v", f.follower.err)
	}
}

// restartFollower kills `backup --follow`, and repeats it with the current copy.
func (f *fixture) restartFollower() {
	if f.follower != nil {
		f.checkFollowerRuns()
		f.follower.stop(syscall.SIGKILL)
		f.startFollower()
	}
}

// verifyBackups restores each backup. The continuous one must reach a restore point after the last confirmation.
func (f *fixture) verifyBackups() {
	stopTime := time.Now()
	for location, requiredCount := range f.requiredCounts {
		requireNoError(f.T, f.restoreBackup(location))
		f.verifyRestoredCluster(requiredCount)
	}
	f.repeatUntilSuccess(func() error {
		f.checkFollowerRuns()
		if err := f.restoreBackup(f.continuousSource...); err != nil {
			return err
		}
		config, err := clusterfile.Load(restoredDirectory)
		if err == nil && config.RestorePoint.Before(stopTime) {
			return fmt.Errorf("the last restore point is %v, expected one after %v", config.RestorePoint, stopTime)
		}
		return err
	})
	f.verifyRestoredCluster(f.ledger.getConfirmedCount())
	requireNoError(f.T, f.runCommand(append([]string{"backup", "--verify"}, f.continuousSource...)...))
}

func (f *fixture) restoreBackup(source ...string) error {
	arguments := slices.Concat([]string{"restore"}, source, []string{restoredDirectory, "--shards", strconv.Itoa(1 + f.random.IntN(2))})
	return errors.Join(os.RemoveAll(restoredDirectory), f.runCommand(arguments...))
}

func (f *fixture) verifyRestoredCluster(requiredCount int) {
	f.Helper()
	requireNoError(f.T, f.runCommand("cluster", "up", restoredDirectory))
	f.verifyCluster(restoredDirectory, requiredCount)
	requireNoError(f.T, f.runCommand("cluster", "down", restoredDirectory))
}

// verifyCluster compares the rows that a new client of directory reads with the ledger.
func (f *fixture) verifyCluster(directory string, requiredCount int) {
	f.Helper()
	store, err := client.Open(directory, client.Config{})
	requireNoError(f.T, err)
	defer store.Close()
	var rows map[string]kv.Row
	f.waitUntil(func() (err error) {
		rows, err = scanRows(f.Context(), store)
		return err
	})
	requireNoError(f.T, f.ledger.verifyRows(rows, requiredCount))
	f.waitUntil(func() error { return f.ledger.verifyOutcomes(f.Context(), store, requiredCount) })
	f.printEvent("%s has the %d required purchases, in %d rows", directory, requiredCount, len(rows))
}
