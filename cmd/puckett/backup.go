package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
)

func newBackupCommand() *cobra.Command {
	var flags clientFlags
	var options backup.Options
	var follow followFlags
	var isVerifyOnly bool
	command := &cobra.Command{
		Use:   "backup DIR",
		Short: "Write a transactionally consistent copy of a running cluster to DIR",
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := follow.validateFlags(command); err != nil {
				return err
			}
			if !isVerifyOnly {
				if err := createBackup(command, arguments[0], &flags, options, &follow); err != nil || follow.isEnabled {
					return explainRefusal(err)
				}
			}
			opened, err := backup.Open(arguments[0])
			if err != nil {
				return err
			}
			return printBackup(command.OutOrStdout(), opened, flags.isJSON)
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&isVerifyOnly, "verify", false, "only check the existing backup in DIR")
	command.Flags().IntVar(&options.MaxRowsPerSecond, "rate", 0, "highest number of rows read per second, or 0 for no limit")
	command.Flags().IntVar(&options.MaxAttemptCount, "attempts", backup.DefaultMaxAttemptCount, "highest number of attempts at a cut")
	follow.addFlags(command)
	command.MarkFlagsMutuallyExclusive("verify", "follow")
	return command
}

func createBackup(command *cobra.Command, directory string, flags *clientFlags, options backup.Options, follow *followFlags) error {
	if options.MaxRowsPerSecond < 0 || options.MaxAttemptCount < 1 {
		return fmt.Errorf("--rate is %d and --attempts is %d, expected at least 0 and 1", options.MaxRowsPerSecond, options.MaxAttemptCount)
	}
	path, err := flags.getClusterPath()
	if err != nil {
		return err
	}
	config, err := clusterfile.Load(path)
	if err != nil {
		return err
	}
	reportProgress, stopProgress := startRowProgress(command.ErrOrStderr(), "Copying", -1)
	defer stopProgress()
	options.OnProgress = reportProgress
	options.OnRestart = func(cause error) { fmt.Fprintf(command.ErrOrStderr(), "Restarting the backup: %v\n", cause) }
	if follow.isEnabled {
		return follow.followBackup(command, config, directory, options, stopProgress)
	}
	_, err = backup.Create(command.Context(), config, directory, options)
	return err
}

func printBackup(output io.Writer, opened *backup.Backup, isJSON bool) error {
	manifest := opened.Manifest
	var first, last time.Time
	if len(opened.Points) > 0 {
		first, last = opened.Points[0].End, opened.Point.End
	}
	if isJSON {
		return printJSON(output, struct {
			*backup.Manifest
			Timestamp  jsonInteger[uint64] `json:"timestamp"`
			FirstPoint time.Time           `json:"first_restore_point,omitzero"`
			LastPoint  time.Time           `json:"last_restore_point,omitzero"`
		}{manifest, newJSONInteger(manifest.Timestamp), first, last})
	}
	totals := manifest.GetTotals()
	_, err := fmt.Fprintf(output, "Verified backup of %s: %d rows and %d outcomes from %d shards, %.1f MiB, at timestamp %d.\n",
		manifest.CreatedAt.Format(time.RFC3339), totals.RowCount, totals.OutcomeCount, len(manifest.Shards), float64(totals.ByteCount)/(1<<20), manifest.Timestamp)
	if err == nil && len(opened.Points) > 0 {
		_, err = fmt.Fprintf(output, "Verified %d restore points, from %s to %s.\n", len(opened.Points), first.Format(time.RFC3339Nano), last.Format(time.RFC3339Nano))
	}
	return err
}

func newRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	var until time.Time
	command := &cobra.Command{
		Use:   "restore BACKUP DIR",
		Short: "Create a new cluster in DIR from a backup",
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			opened, err := backup.Open(arguments[0])
			if err != nil {
				return err
			}
			if command.Flags().Changed("until") {
				if err := opened.SelectPoint(until); err != nil {
					return fmt.Errorf("--until: %w", err)
				}
			}
			totals := opened.Manifest.GetTotals()
			reportProgress, stopProgress := startRowProgress(command.ErrOrStderr(), "Restoring", totals.RowCount+totals.OutcomeCount)
			options.OnProgress = reportProgress
			config, err := opened.Restore(command.Context(), arguments[1], options)
			stopProgress()
			if err != nil {
				return err
			}
			var changes string
			if len(opened.Points) > 0 {
				changes = ", and the changes up to " + opened.Point.End.Format(time.RFC3339Nano)
			}
			fmt.Fprintf(command.OutOrStdout(), "Restored %d rows and %d outcomes%s. Commits after the restore point, %s, may be missing.\n",
				totals.RowCount, totals.OutcomeCount, changes, config.RestorePoint.Format(time.RFC3339))
			printCreatedCluster(command.OutOrStdout(), config, arguments[1])
			return nil
		},
	}
	command.Flags().IntVar(&options.Layout.ShardCount, "shards", 0, "number of shards (default: as in the backup)")
	command.Flags().TimeVar(&until, "until", time.Time{}, []string{time.RFC3339Nano},
		"restore a continuous backup to its last restore point before this `TIME`, such as 2027-01-08T10:15:00Z (default: the last one)")
	addLayoutFlags(command, &options.Layout)
	return command
}
