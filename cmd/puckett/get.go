package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

func newGetCommand() *cobra.Command {
	var flags clientFlags
	var isRaw, isBounds bool
	command := newClientCommand("get KEY...", "Read rows in one strictly serializable transaction", cobra.MinimumNArgs(1), &flags,
		func(command *cobra.Command, c *client.Client, keys []string) error {
			if isRaw && (len(keys) > 1 || isBounds || flags.isJSON) {
				return errors.New("--raw takes one key, and excludes --bounds and --json")
			}
			if isBounds && command.Flags().Changed(snapshotFlag) {
				return errors.New("--bounds excludes --snapshot, in which every counter is exact")
			}
			if isBounds {
				bounds, err := c.GetBounds(command.Context(), keys...)
				for index := 0; index < len(bounds) && err == nil; index++ {
					err = printBounds(command.OutOrStdout(), keys[index], bounds[index], flags.isJSON)
				}
				return err
			}
			reader, err := selectReader(command, c)
			if err != nil {
				return err
			}
			result, err := reader.Read(command.Context(), keys...)
			if err != nil {
				return err
			}
			return printRows(command.OutOrStdout(), keys, result.Rows, isRaw, flags.isJSON)
		})
	command.Flags().BoolVar(&isRaw, "raw", false, "write only the value, unescaped unless the output is a terminal")
	command.Flags().BoolVar(&isBounds, "bounds", false, "print the lowest and highest possible value of counters, without waiting for locks")
	addSnapshotFlag(command)
	return command
}

// printRows prints every row, and then fails if one is absent.
func printRows(output io.Writer, keys []string, rows []kv.Row, isRaw, isJSON bool) (absenceErr error) {
	for index, row := range rows {
		var err error
		switch {
		case !isRaw:
			err = printEntry(output, &kv.Entry{Key: keys[index], Row: row}, isJSON)
		case row.Kind == kv.RowCounter:
			_, err = fmt.Fprintln(output, row.Counter)
		case row.Exists() && isTerminal(output):
			_, err = fmt.Fprintf(output, "%q\n", row.Value)
		default:
			_, err = output.Write(row.Value)
		}
		if err != nil {
			return err
		}
		if !row.Exists() && absenceErr == nil {
			absenceErr = fmt.Errorf("key %q is absent", keys[index])
		}
	}
	return absenceErr
}

type boundsJSON struct {
	Key          jsonText           `json:"key"`
	MayBeCounter bool               `json:"may_be_counter"`
	MayBeMissing bool               `json:"may_be_missing"`
	Lowest       jsonInteger[int64] `json:"lowest"`
	Highest      jsonInteger[int64] `json:"highest"`
}

func printBounds(output io.Writer, key string, bounds kv.Bounds, isJSON bool) error {
	if isJSON {
		return printJSON(output, boundsJSON{jsonText(key), bounds.MayBeCounter, bounds.MayBeMissing, newJSONInteger(bounds.Lowest), newJSONInteger(bounds.Highest)})
	}
	description := fmt.Sprintf("%d..%d", bounds.Lowest, bounds.Highest)
	if !bounds.MayBeCounter {
		description = "no counter"
	} else if bounds.MayBeMissing {
		description += " or no counter"
	}
	_, err := fmt.Fprintf(output, "%s\t%s\n", quoteIfNeeded(key), description)
	return err
}
