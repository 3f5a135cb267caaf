package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
)

func newDeletePrefixCommand() *cobra.Command {
	var flags clientFlags
	return newClientCommand("delete-prefix PREFIX", "Delete all rows with a prefix, in transactions of up to 1,000 rows", cobra.ExactArgs(1), &flags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			deletedCount, err := c.DeletePrefix(command.Context(), arguments[0])
			switch {
			case err != nil:
				return fmt.Errorf("stopped after deleting %d rows: %w", deletedCount, err)
			case flags.isJSON:
				return printJSON(command.OutOrStdout(), map[string]int{"rows": deletedCount})
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Deleted %d rows.\n", deletedCount)
			return err
		})
}
