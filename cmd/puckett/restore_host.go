package main

import (
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/ops/backup"
)

// restoreHost restores the replicas of host into a copy of the directory of 'restore --plan'.
func restoreHost(command *cobra.Command, location backup.Location, directory, host string) error {
	plannedFlags := []string{"plan", "shards", "until", "credentials", "without-feeds", "hosts", "base-port", "tls", "tune"}
	if index := slices.IndexFunc(plannedFlags, command.Flags().Changed); index >= 0 {
		return fmt.Errorf("--%s cannot be combined with --host, which follows the plan in %s", plannedFlags[index], directory)
	}
	log := command.ErrOrStderr()
	reportProgress, stopProgress := func(int) {}, func() {}
	var mutex sync.Mutex
	var totalCount, restoredCount int
	err := backup.RestoreHost(command.Context(), location, directory, host, backup.HostOptions{
		OnStart: func(replicaCount, finishedCount, rowCount int) {
			totalCount, restoredCount = replicaCount, finishedCount
			fmt.Fprintf(log, "Restoring %d of the %d replicas of host %s.\n", replicaCount-finishedCount, replicaCount, host)
			reportProgress, stopProgress = startRowProgress(log, "Restoring", rowCount)
		},
		OnProgress: func(rowCount int) { reportProgress(rowCount) },
		OnReplica: func(name string) {
			mutex.Lock()
			defer mutex.Unlock()
			stopProgress()
			restoredCount++
			fmt.Fprintf(log, "Restored replica %s (%d of %d).\n", name, restoredCount, totalCount)
		},
	})
	if stopProgress(); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "The replicas of host %s are restored. Start them with:\n  puckett cluster up %s\n", host, directory)
	return nil
}
