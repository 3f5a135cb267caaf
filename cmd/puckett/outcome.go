package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

func newOutcomeCommand() *cobra.Command {
	var flags clientFlags
	var resolves bool
	command := newClientCommand("outcome ID", "Look up whether a transaction committed", cobra.ExactArgs(1), &flags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			query := c.GetOutcome
			if resolves {
				query = c.ResolveOutcome
			}
			outcome, err := query(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			// Every recorded outcome comes from an earlier request.
			outcome.IsDuplicate = false
			if err := printOutcome(command.OutOrStdout(), arguments[0], outcome, flags.isJSON); err != nil {
				return err
			}
			if outcome.Status == kv.StatusRefused || outcome.Status == kv.StatusUnknown {
				return fmt.Errorf("the query received no answer, which says nothing about the transaction: %s", describeRefusal(outcome.Refusal))
			}
			return nil
		})
	command.Flags().BoolVar(&resolves, "resolve", false, "make the outcome final: abort the ID unless it already has one")
	return command
}
