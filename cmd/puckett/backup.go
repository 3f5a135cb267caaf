package main

import (
	"errors"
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
	var encryption locationFlags
	var isVerifyOnly bool
	command := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Write a transactionally consistent copy of a running cluster to a directory or to s3://BUCKET/PREFIX",
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := follow.validateFlags(command); err != nil {
				return err
			}
			location, err := encryption.parseLocation(command, arguments[0], !isVerifyOnly)
			if err != nil {
				return err
			}
			if !isVerifyOnly {
				if err := createBackup(command, location, &flags, options, &follow); err != nil || follow.isEnabled {
					return explainRefusal(err)
				}
			}
			report, err := backup.Verify(command.Context(), location)
			if err != nil {
				return err
			}
			return errors.Join(printBackupReport(command.OutOrStdout(), report, flags.isJSON), report.Damage)
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&isVerifyOnly, "verify", false, "only check the existing backup in LOCATION, and list its restore points and their gaps")
	command.Flags().IntVar(&options.MaxRowsPerSecond, "rate", 0, "highest number of rows read per second, or 0 for no limit")
	command.Flags().IntVar(&options.MaxAttemptCount, "attempts", backup.DefaultMaxAttemptCount, "highest number of consecutive attempts without progress")
	follow.addFlags(command)
	encryption.addFlags(command)
	command.MarkFlagsMutuallyExclusive("verify", "follow")
	return command
}

func createBackup(command *cobra.Command, location backup.Location, flags *clientFlags, options backup.Options, follow *followFlags) error {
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
		return follow.followBackup(command, config, location, options, stopProgress)
	}
	_, err = backup.Create(command.Context(), config, location, options)
	return err
}

func printBackupReport(output io.Writer, report *backup.Report, isJSON bool) error {
	if isJSON {
		return printBackupJSON(output, report)
	}
	var text []byte
	for _, manifest := range report.Copies {
		totals := manifest.GetTotals()
		text = fmt.Appendf(text, "Verified backup of %s: %d rows and %d outcomes from %d shards, %.1f MiB, at timestamp %d.\n",
			manifest.CreatedAt.Format(time.RFC3339), totals.RowCount, totals.OutcomeCount, len(manifest.Shards), float64(totals.ByteCount)/(1<<20), manifest.Timestamp)
		if manifest.NeedsLog() {
			text = append(text, "That copy was interrupted and continued, so only its restore points can be restored.\n"...)
		} else if len(manifest.ChangeParts) > 0 {
			text = append(text, "It was interrupted and continued, so it also has changes that those counts omit.\n"...)
		}
	}
	if report.MayLackLog {
		text = fmt.Appendln(text, absentLogNotice)
	}
	for index, points := range report.Ranges {
		if index > 0 {
			start := report.Ranges[index-1].Last
			text = fmt.Appendf(text, "A gap of %v has no restore point, from %s to %s.\n", points.First.Sub(start).Round(time.Second), backup.FormatTime(start), backup.FormatTime(points.First))
		}
		text = fmt.Appendf(text, "Verified %d restore points, from %s to %s.\n", points.PointCount, backup.FormatTime(points.First), backup.FormatTime(points.Last))
	}
	_, err := output.Write(text)
	return err
}

type gapJSON struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// printBackupJSON prints the manifest of the last full copy, and the restore points of all.
func printBackupJSON(output io.Writer, report *backup.Report) error {
	manifest := report.Copies[len(report.Copies)-1]
	printed := struct {
		*backup.Manifest
		Timestamp  jsonInteger[uint64] `json:"timestamp"`
		FirstPoint time.Time           `json:"first_restore_point,omitzero"`
		LastPoint  time.Time           `json:"last_restore_point,omitzero"`
		Gaps       []gapJSON           `json:"gaps,omitempty"`
	}{Manifest: manifest, Timestamp: newJSONInteger(manifest.Timestamp)}
	for index, points := range report.Ranges {
		if index > 0 {
			printed.Gaps = append(printed.Gaps, gapJSON{From: printed.LastPoint, To: points.First})
		}
		printed.FirstPoint, printed.LastPoint = report.Ranges[0].First, points.Last
	}
	return printJSON(output, printed)
}
