package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
)

// bulkLoopCount is the number of client loops of an import or export.
const bulkLoopCount = 4

type importFlags struct {
	clientFlags
	formatName string
	columns    map[string]string
	overwrites bool
	isDryRun   bool
}

func newImportCommand() *cobra.Command {
	flags := importFlags{clientFlags: clientFlags{loopCount: bulkLoopCount}}
	command := newClientCommand("import FILE", "Load rows from CSV or JSON Lines; FILE - reads standard input", cobra.ExactArgs(1), &flags.clientFlags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			format, err := rowfile.SelectFormat(flags.formatName, arguments[0])
			if err != nil {
				return err
			}
			file, err := openSeekable(arguments[0], command.InOrStdin())
			if err != nil {
				return err
			}
			defer file.Close()
			source, err := bulk.Inspect(command.Context(), file, rowfile.Options{Format: format, Columns: flags.columns})
			if err != nil {
				return fmt.Errorf("%s: %w; nothing was imported", formatWord(arguments[0]), err)
			}
			return importSource(command, c, source, &flags)
		})
	command.Long = command.Short + `.

The fields are key, and either counter (with optional min and max) or value. A CSV file starts with
a header. The whole file is checked before anything is written. After an interruption, run the same
command again to resume.`
	command.Flags().StringVar(&flags.formatName, "format", "", "csv or jsonl (default: from the extension)")
	command.Flags().StringToStringVar(&flags.columns, "column", nil, "NAME=FIELD reads a CSV column as a field, and NAME=ignore skips it")
	command.Flags().BoolVar(&flags.overwrites, "overwrite", false, "replace existing rows, live balances included (default: keep them)")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "only check the file")
	return command
}

func importSource(command *cobra.Command, c *client.Client, source *bulk.Source, flags *importFlags) error {
	var result bulk.ImportResult
	if !flags.isDryRun {
		advance, stop := startRowProgress(command.ErrOrStderr(), "Importing", source.RowCount)
		var err error
		result, err = bulk.Import(command.Context(), c, source, bulk.ImportOptions{Overwrite: flags.overwrites, OnProgress: advance})
		stop()
		if err != nil {
			return fmt.Errorf("import stopped after writing at least %d rows; run the same command again to resume: %w", result.WrittenCount, err)
		}
	}
	output := command.OutOrStdout()
	if flags.isJSON {
		return printJSON(output, struct {
			RowCount     int `json:"rows"`
			CounterCount int `json:"counters"`
			bulk.ImportResult
		}{source.RowCount, source.CounterCount, result})
	}
	fmt.Fprintf(output, "The file has %d counters and %d bytes rows. Wrote %d rows.\n", source.CounterCount, source.RowCount-source.CounterCount, result.WrittenCount)
	if result.ResumedCount > 0 {
		fmt.Fprintf(output, "Skipped %d rows that an interrupted run had finished.\n", result.ResumedCount)
	}
	if result.KeptCount > 0 {
		fmt.Fprintf(output, "Kept %d existing rows unchanged; --overwrite replaces them.\n", result.KeptCount)
	}
	return nil
}

// openSeekable opens path. It copies standard input or a pipe to an unlinked temporary file, because
// an import reads its input twice.
func openSeekable(path string, input io.Reader) (*os.File, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if _, err := file.Seek(0, io.SeekStart); err == nil {
			return file, nil
		}
		defer file.Close()
		input = file
	}
	copied, err := os.CreateTemp("", "puckett-import-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(copied.Name()); err == nil {
		_, err = io.Copy(copied, input)
	}
	if err != nil {
		return nil, errors.Join(err, copied.Close())
	}
	return copied, nil
}
