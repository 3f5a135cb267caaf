package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
)

const absentLogNotice = "The backup has no changes, and an earlier release wrote it without recording its kind. If it is from 'backup --follow', its files changes* are missing."

func newRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	var until time.Time
	var encryption locationFlags
	var isPlan bool
	var host string
	command := &cobra.Command{
		Use:   "restore LOCATION DIR",
		Short: "Create a new cluster in DIR from the backup in a directory or in s3://BUCKET/PREFIX",
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			location, err := encryption.parseLocation(command, arguments[0], false)
			if err != nil {
				return err
			}
			if command.Flags().Changed("host") {
				return restoreHost(command, location, arguments[1], host)
			}
			var opened *backup.Backup
			if command.Flags().Changed("until") {
				opened, err = backup.OpenAt(command.Context(), location, until)
			} else {
				opened, err = backup.Open(command.Context(), location)
			}
			if err != nil {
				return err
			}
			defer opened.Close()
			if isPlan {
				return planRestore(command.OutOrStdout(), opened, arguments, &options)
			}
			totals := opened.Manifest.GetTotals()
			reportProgress, stopProgress := startRowProgress(command.ErrOrStderr(), "Restoring", totals.RowCount+totals.OutcomeCount)
			options.OnProgress = reportProgress
			config, err := opened.Restore(command.Context(), arguments[1], options)
			stopProgress()
			if err != nil {
				return err
			}
			printRestoration(command.OutOrStdout(), "Restored", opened, config, &options)
			printCreatedCluster(command.OutOrStdout(), config, arguments[1])
			return nil
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Layout.ShardCount, "shards", 0, "number of shards (default: as in the backup)")
	flags.TimeVar(&until, "until", time.Time{}, []string{time.RFC3339Nano},
		"restore a continuous backup to its last restore point before this `TIME`, such as 2027-01-08T10:15:00Z (default: the last one)")
	flags.StringVar(&options.Layout.SourceCredentials, "credentials", "", "keep the CA and the tokens in this copy of the source's credentials `DIR`, which must have ca-key.pem")
	flags.BoolVar(&options.OmitsFeeds, "without-feeds", false, "restore neither the feeds nor the transactions that they have not delivered")
	flags.BoolVar(&isPlan, "plan", false, "write no data, so that each host can restore its own replicas into a copy of DIR with --host")
	flags.StringVar(&host, "host", "", "restore the replicas of this host into a copy of the DIR of --plan; resumes after an interruption")
	encryption.addFlags(command)
	addLayoutFlags(command, &options.Layout)
	return command
}

func planRestore(output io.Writer, opened *backup.Backup, arguments []string, options *backup.RestoreOptions) error {
	config, err := opened.PlanRestore(arguments[1], *options)
	if err != nil {
		return err
	}
	printRestoration(output, "Planned", opened, config, options)
	fmt.Fprintf(output, "Copy %s, without credentials/ca-key.pem, to every host, and run on each, with the backup's key if it has one:\n", arguments[1])
	fmt.Fprintf(output, "  puckett restore %s %s --host HOST\n", arguments[0], arguments[1])
	fmt.Fprintf(output, "Once it is copied, rename %s to %s in the original, to operate the cluster from there.\n", backup.PlannedClusterFileName, clusterfile.FileName)
	return nil
}

func printRestoration(output io.Writer, verb string, opened *backup.Backup, config *clusterfile.Config, options *backup.RestoreOptions) {
	totals, changes := opened.Manifest.GetTotals(), ""
	switch {
	case opened.Point.IsProlonged():
		changes = ", and the changes up to " + backup.FormatTime(opened.Point.Start)
	case !opened.Point.End.IsZero():
		changes = ", and the changes up to " + backup.FormatTime(opened.Point.End)
	case len(opened.Manifest.ChangeParts) > 0:
		changes = ", and the changes during the backup"
	}
	fmt.Fprintf(output, "%s %d rows and %d outcomes%s. Commits after the restore point, %s, may be missing.\n",
		verb, totals.RowCount, totals.OutcomeCount, changes, config.RestorePoint.Format(time.RFC3339))
	if opened.MayLackLog() {
		fmt.Fprintln(output, absentLogNotice)
	}
	if !opened.HasClusterState() {
		fmt.Fprintf(output, "A backup of format %d has no feeds, and does not record TLS, erasure_time or outcome_retention. Only --tls and --tune set those.\n", opened.Manifest.FormatVersion)
	}
	for _, name := range slices.Sorted(maps.Keys(config.Tuning)) {
		fmt.Fprintf(output, "Set %s to %s.\n", name, config.Tuning[name])
	}
	for _, feed := range opened.State.Feeds {
		switch {
		case options.OmitsFeeds:
			fmt.Fprintf(output, "Omitted feed %s and its undelivered transactions.\n", feed.Name)
		case len(feed.IntactPartitions) > 0:
			fmt.Fprintf(output, "%s feed %s with the undelivered transactions of its partitions %v. The others had expired.\n", verb, feed.Name, feed.IntactPartitions)
		case feed.IsExpired && feed.IntactPartitions == nil && len(feed.Acknowledged) > 1:
			fmt.Fprintf(output, "%s feed %s as expired in all %d partitions. One had expired, and the backup does not record which.\n", verb, feed.Name, len(feed.Acknowledged))
		case feed.IsExpired:
			fmt.Fprintf(output, "%s feed %s, which had expired.\n", verb, feed.Name)
		default:
			fmt.Fprintf(output, "%s feed %s with its undelivered transactions.\n", verb, feed.Name)
		}
	}
	if opened.Manifest.IsSecure && options.Layout.SourceCredentials == "" {
		fmt.Fprintln(output, "The CA and the tokens are new, so every client needs them. --credentials keeps those of the source.")
	}
}
