package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// exportFileMode lets only the owner read an export, because it holds balances.
const exportFileMode = 0o600

type exportFlags struct {
	clientFlags
	formatName    string
	delimiter     string
	prefix        string
	holdsPath     string
	overwrites    bool
	skipsSnapshot bool
}

func (f *exportFlags) newWriter(path string) (rowfile.Writer, error) {
	format, err := rowfile.SelectFormat(f.formatName, path)
	if err != nil {
		return rowfile.Writer{}, err
	}
	return rowfile.NewWriter(format, f.delimiter)
}

// exportResult is the JSON output of an export to a file.
type exportResult struct {
	RowCount int `json:"rows"`
	// ActiveHoldCount counts the holds on the exported keys. It is nil without a snapshot.
	ActiveHoldCount *int `json:"active_holds,omitempty"`
}

// exportRows opens a snapshot unless a flag selects other rows.
func (f *exportFlags) exportRows(command *cobra.Command, c *client.Client, output io.Writer, options bulk.ExportOptions) (result exportResult, err error) {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	// Without a subscriber, SIGPIPE ends the process before it has closed the snapshot and removed its temporary files.
	pipeSignals := make(chan os.Signal, 1)
	signal.Notify(pipeSignals, syscall.SIGPIPE)
	defer signal.Stop(pipeSignals)
	var snapshot *client.Snapshot
	switch flag := command.Flags().Lookup(snapshotFlag); {
	case f.skipsSnapshot && flag.Changed:
		return result, errors.New("--no-snapshot excludes --snapshot")
	case f.skipsSnapshot && f.holdsPath != "":
		return result, errors.New("--no-snapshot excludes --holds, because only a snapshot lists the active holds")
	case f.skipsSnapshot:
		result.RowCount, err = bulk.Export(ctx, c, output, options)
		return result, err
	case flag.Changed:
		snapshot, err = c.AttachSnapshot(flag.Value.String())
	default:
		if snapshot, err = c.OpenSnapshot(ctx); err == nil {
			defer snapshot.Close()
		}
	}
	if err != nil {
		return result, err
	}
	go renewSnapshot(ctx, snapshot)
	writeRows := func(holdsOutput io.Writer) error {
		holdCount, err := f.exportHolds(ctx, snapshot, holdsOutput)
		if result.ActiveHoldCount = &holdCount; err == nil {
			result.RowCount, err = bulk.Export(ctx, snapshot, output, options)
		}
		return err
	}
	// The holds file is replaced after the rows are written, so that a failed export keeps that of the earlier one.
	if f.holdsPath == "" {
		err = writeRows(io.Discard)
	} else if err = f.checkOutputPath(f.holdsPath); err == nil {
		err = fileutil.ReplaceFile(f.holdsPath, exportFileMode, writeRows)
	}
	return result, err
}

// exportHolds counts the active holds on keys with the prefix, and writes them to output.
func (f *exportFlags) exportHolds(ctx context.Context, snapshot *client.Snapshot, output io.Writer) (holdCount int, err error) {
	buffered := bufio.NewWriter(output)
	err = snapshot.VisitHolds(ctx, func(hold *kv.ActiveHold) error {
		hold.Reversal = slices.DeleteFunc(hold.Reversal, func(addition kv.Operation) bool { return !strings.HasPrefix(addition.Key, f.prefix) })
		if len(hold.Reversal) > 0 {
			holdCount++
		}
		return printActiveHold(buffered, hold, true)
	})
	return holdCount, errors.Join(err, buffered.Flush())
}

func (f *exportFlags) reportHolds(output io.Writer, holdCount *int) {
	const text = "Active holds on the exported counters: %d. The values exclude the held units, and no expiry returns those to an imported counter. %s\n"
	switch {
	case holdCount == nil:
		fmt.Fprintln(output, "Active holds are not counted with --no-snapshot. The exported values exclude any held units.")
	case *holdCount > 0 && f.holdsPath == "":
		fmt.Fprintf(output, text, *holdCount, "Pass --holds FILE to list them.")
	case *holdCount > 0:
		fmt.Fprintf(output, text, *holdCount, quoteIfNeeded(f.holdsPath)+" lists them.")
	}
}

func (f *exportFlags) checkOutputPath(path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file: redirect standard output instead", quoteIfNeeded(path))
	} else if err == nil && !f.overwrites {
		return fmt.Errorf("%s exists: pass --overwrite to replace it", quoteIfNeeded(path))
	}
	return nil
}

func newExportCommand() *cobra.Command {
	flags := exportFlags{clientFlags: clientFlags{loopCount: bulkLoopCount}}
	command := newClientCommand("export [FILE]", "Write rows in key order as CSV or JSON Lines, to FILE or standard output", cobra.MaximumNArgs(1), &flags.clientFlags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			if len(arguments) > 0 && arguments[0] != "-" {
				return exportToFile(command, c, arguments[0], &flags)
			}
			writer, err := flags.newWriter("." + string(rowfile.FormatJSONLines))
			if err != nil {
				return err
			}
			output := interruptibleWriter{ctx: command.Context(), output: command.OutOrStdout()}
			result, err := flags.exportRows(command, c, output, bulk.ExportOptions{Writer: writer, Prefix: flags.prefix})
			if err == nil {
				flags.reportHolds(command.ErrOrStderr(), result.ActiveHoldCount)
			} else if errors.Is(err, syscall.EPIPE) {
				// This write ends the process with SIGPIPE and no message, as the reader of a pipe expects.
				fmt.Fprintln(command.OutOrStdout())
			}
			return err
		})
	command.Long = command.Short + ".\n\nAn export reads a snapshot, so it has each transaction whole or not at all."
	command.Flags().StringVar(&flags.formatName, "format", "", "csv or jsonl (default: from the extension, and jsonl for standard output)")
	command.Flags().StringVar(&flags.delimiter, "delimiter", "", "',' (default) or ';', which a spreadsheet expects where the decimal separator is a comma")
	command.Flags().StringVar(&flags.prefix, "prefix", "", "export only the keys with this prefix")
	command.Flags().StringVar(&flags.holdsPath, "holds", "", "write the active holds on the exported keys to this `FILE`, as JSON Lines")
	allowEmptyValues(command, "prefix")
	command.Flags().BoolVar(&flags.overwrites, "overwrite", false, "replace FILE if it exists")
	command.Flags().BoolVar(&flags.skipsSnapshot, "no-snapshot", false, "read the current rows, which takes any time but may split transactions")
	addSnapshotFlag(command)
	return command
}

func exportToFile(command *cobra.Command, c *client.Client, path string, flags *exportFlags) error {
	writer, err := flags.newWriter(path)
	if err != nil {
		return err
	}
	if filepath.Clean(flags.holdsPath) == filepath.Clean(path) {
		return fmt.Errorf("--holds names the export's own file %s", quoteIfNeeded(path))
	}
	if err := flags.checkOutputPath(path); err != nil {
		return err
	}
	reportProgress, stopProgress := startRowProgress(command.ErrOrStderr(), "Exporting", -1)
	var result exportResult
	err = fileutil.ReplaceFile(path, exportFileMode, func(output io.Writer) (err error) {
		result, err = flags.exportRows(command, c, output, bulk.ExportOptions{Writer: writer, Prefix: flags.prefix, OnProgress: reportProgress})
		return err
	})
	stopProgress()
	switch {
	case err != nil:
		return err
	case flags.isJSON:
		return printJSON(command.OutOrStdout(), result)
	}
	fmt.Fprintf(command.OutOrStdout(), "Exported %d rows to %s.\n", result.RowCount, quoteIfNeeded(path))
	flags.reportHolds(command.ErrOrStderr(), result.ActiveHoldCount)
	return nil
}
