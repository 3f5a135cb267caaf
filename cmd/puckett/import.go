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
	formatName   string
	fileOptions  rowfile.Options
	options      bulk.ImportOptions
	allowsTotals bool
}

func newImportCommand() *cobra.Command {
	flags := importFlags{clientFlags: clientFlags{loopCount: bulkLoopCount}}
	command := newClientCommand("import FILE", "Load rows from CSV or JSON Lines; FILE - reads standard input", cobra.ExactArgs(1), &flags.clientFlags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			var err error
			if flags.fileOptions.Format, err = rowfile.SelectFormat(flags.formatName, arguments[0]); err != nil {
				return err
			}
			file, err := openSeekable(arguments[0], command.InOrStdin())
			if err != nil {
				return err
			}
			defer file.Close()
			flags.fileOptions.KeepsMin = flags.options.Overwrite && !flags.options.Redefine
			source, err := bulk.Inspect(command.Context(), file, flags.fileOptions)
			if err == nil && !flags.allowsTotals {
				err = source.CheckTotals(command.Context())
			}
			if _, isTotal := errors.AsType[*rowfile.TotalError](err); isTotal {
				err = fmt.Errorf("%w: delete the row, or pass --allow-totals to store it", err)
			}
			if err != nil {
				return fmt.Errorf("%s: %w; nothing was imported", quoteIfNeeded(arguments[0]), err)
			}
			return importSource(command, c, source, &flags)
		})
	command.Long = command.Short + `.

The fields are key, and either counter (with optional min and max) or value. A CSV file starts with
a header. The whole file is checked before anything is written.

The same rows are imported at most once: the same command resumes an interrupted import, and writes
nothing after a completed one. To import them again, pass an --id that is new. Without --id, an
--overwrite undoes no addition or hold, and its repeat fails if a row has changed since.`
	command.Flags().StringVar(&flags.formatName, "format", "", "csv or jsonl (default: from the extension)")
	command.Flags().StringToStringVar(&flags.fileOptions.Columns, "column", nil, "NAME=FIELD reads a column as a field, and NAME=ignore skips it; NUMBER=ignore skips one without a name")
	command.Flags().StringVar(&flags.fileOptions.KeyTemplate, "key", "", "build the key from CSV columns, as in 's/${Train}/${Date}'")
	command.Flags().StringVar(&flags.fileOptions.Encoding, "encoding", "", "such as windows-1252 (default: UTF-8, or UTF-16 with a byte order mark)")
	numbers := &flags.fileOptions.Numbers
	command.Flags().StringVar(&numbers.DecimalSeparator, "decimal-separator", "", "character before the fraction of a CSV number (default: none)")
	command.Flags().StringVar(&numbers.ThousandsSeparator, "thousands-separator", "", "character between the digit groups of a CSV number (default: none)")
	allowEmptyValues(command, "decimal-separator", "thousands-separator")
	command.Flags().IntVar(&numbers.Decimals, "decimals", 0, "store CSV numbers in units of this many decimals: with 2, 12.50 becomes 1250")
	command.Flags().StringVar(&flags.options.ID, "id", "", "name of this import; the same rows are imported once for each name")
	command.Flags().BoolVar(&flags.options.Overwrite, "overwrite", false, "replace existing rows, and with --id also counters that have had additions (default: keep them)")
	command.Flags().BoolVar(&flags.options.Redefine, "redefine", false, "with --overwrite: also replace the kind of a row, and reset the bounds that the file omits")
	command.Flags().BoolVar(&flags.allowsTotals, "allow-totals", false, "store rows whose key or amount suggests a total")
	command.Flags().BoolVar(&flags.options.IsDryRun, "dry-run", false, "only check the file, and say whether the import is new, a resume or a repeat")
	return command
}

func describeImportKind(kind bulk.ImportKind) string {
	switch kind {
	case bulk.ImportResume:
		return "This resumes an interrupted import: the rows that it finished are not written again."
	case bulk.ImportRepeat:
		return "This repeats a completed import, so nothing is written. To import the rows again, pass an --id that is new."
	default:
		return "This is a new import."
	}
}

func addImportRemedy(err error) error {
	switch {
	case errors.Is(err, bulk.ErrRedefinition):
		return fmt.Errorf("%w: correct the file, or pass --redefine", err)
	case errors.Is(err, bulk.ErrPossibleRepeat):
		return fmt.Errorf("%w: to import all rows anyway, pass an --id that is new", err)
	case errors.Is(err, bulk.ErrCannotResume):
		return fmt.Errorf("%w: resume it with its own file, or pass an --id that is new to import all rows", err)
	}
	return err
}

func importSource(command *cobra.Command, c *client.Client, source *bulk.Source, flags *importFlags) error {
	if flags.options.Redefine && !flags.options.Overwrite {
		return errors.New("--redefine needs --overwrite")
	}
	output, options := command.OutOrStdout(), flags.options
	reportProgress, stopProgress := startRowProgress(command.ErrOrStderr(), "Importing", source.RowCount)
	options.OnProgress = reportProgress
	isStarted := false
	options.OnStart = func(kind bulk.ImportKind) {
		if isStarted = true; !flags.isJSON {
			fmt.Fprintln(output, describeImportKind(kind))
		}
	}
	result, err := bulk.Import(command.Context(), c, source, options)
	stopProgress()
	switch {
	case err != nil && !isStarted:
		return fmt.Errorf("%w; nothing was imported", addImportRemedy(err))
	case err != nil:
		return fmt.Errorf("import stopped after writing at least %d rows, and the same command resumes it: %w", result.WrittenCount, addImportRemedy(err))
	case flags.isJSON:
		return printJSON(output, struct {
			RowCount     int `json:"rows"`
			CounterCount int `json:"counters"`
			bulk.ImportResult
		}{source.RowCount, source.CounterCount, result})
	}
	fmt.Fprintf(output, "The file has %d counters and %d bytes rows. Wrote %d rows.\n", source.CounterCount, source.RowCount-source.CounterCount, result.WrittenCount)
	if result.ResumedCount > 0 {
		fmt.Fprintf(output, "Skipped %d rows that the interrupted import had finished.\n", result.ResumedCount)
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
