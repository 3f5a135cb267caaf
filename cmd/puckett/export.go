package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
)

// exportFileMode lets only the owner read an export, because it holds balances.
const exportFileMode = 0o600

type exportFlags struct {
	clientFlags
	formatName    string
	delimiter     string
	prefix        string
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

// exportRows opens a snapshot unless a flag selects other rows.
func (f *exportFlags) exportRows(command *cobra.Command, c *client.Client, output io.Writer, options bulk.ExportOptions) (rowCount int, err error) {
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	var snapshot *client.Snapshot
	switch flag := command.Flags().Lookup(snapshotFlag); {
	case f.skipsSnapshot && flag.Changed:
		return 0, errors.New("--no-snapshot excludes --snapshot")
	case f.skipsSnapshot:
		return bulk.Export(ctx, c, output, options)
	case flag.Changed:
		snapshot, err = c.AttachSnapshot(flag.Value.String())
	default:
		if snapshot, err = c.OpenSnapshot(ctx); err == nil {
			defer snapshot.Close()
		}
	}
	if err != nil {
		return 0, err
	}
	go renewSnapshot(ctx, snapshot)
	return bulk.Export(ctx, snapshot, output, options)
}

func newExportCommand() *cobra.Command {
	flags := exportFlags{clientFlags: clientFlags{loopCount: bulkLoopCount}}
	command := newClientCommand("export [FILE]", "Write rows in key order as CSV or JSON Lines, to FILE or standard output", cobra.MaximumNArgs(1), &flags.clientFlags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			if len(arguments) > 0 && arguments[0] != "-" {
				return exportToFile(command, c, arguments[0], &flags)
			}
			writer, err := flags.newWriter("." + string(rowfile.FormatJSONLines))
			if err == nil {
				_, err = flags.exportRows(command, c, command.OutOrStdout(), bulk.ExportOptions{Writer: writer, Prefix: flags.prefix})
			}
			return err
		})
	command.Long = command.Short + ".\n\nAn export reads a snapshot, so it has each transaction whole or not at all."
	command.Flags().StringVar(&flags.formatName, "format", "", "csv or jsonl (default: from the extension, and jsonl for standard output)")
	command.Flags().StringVar(&flags.delimiter, "delimiter", "", "',' (default) or ';', which a spreadsheet expects where the decimal separator is a comma")
	command.Flags().StringVar(&flags.prefix, "prefix", "", "export only the keys with this prefix")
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
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file: redirect standard output instead", quoteIfNeeded(path))
	} else if err == nil && !flags.overwrites {
		return fmt.Errorf("%s exists: pass --overwrite to replace it", quoteIfNeeded(path))
	}
	reportProgress, stopProgress := startRowProgress(command.ErrOrStderr(), "Exporting", -1)
	var rowCount int
	err = fileutil.ReplaceFile(path, exportFileMode, func(output io.Writer) (err error) {
		rowCount, err = flags.exportRows(command, c, output, bulk.ExportOptions{Writer: writer, Prefix: flags.prefix, OnProgress: reportProgress})
		return err
	})
	stopProgress()
	switch {
	case err != nil:
		return err
	case flags.isJSON:
		return printJSON(command.OutOrStdout(), map[string]int{"rows": rowCount})
	}
	fmt.Fprintf(command.OutOrStdout(), "Exported %d rows to %s.\n", rowCount, quoteIfNeeded(path))
	return nil
}
