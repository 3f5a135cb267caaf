package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

func newOutcomeCommand() *cobra.Command {
	var flags clientFlags
	var isResolving bool
	command := newClientCommand("outcome ID", "Look up whether a transaction committed", cobra.ExactArgs(1), &flags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			query := c.GetOutcome
			if isResolving {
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
			if !outcome.RestorePoint.IsZero() && !flags.isJSON {
				fmt.Fprintln(command.ErrOrStderr(), "This cluster was restored from a backup. The original cluster may have committed this ID, or confirmed the hold, after restore_point.")
			}
			switch outcome.Status {
			case kv.StatusUnknown:
				return fmt.Errorf("the query received no response, so the outcome is unknown: %s", describeRefusal(outcome.Refusal, outcome.RetryAfter))
			case kv.StatusAborted:
				// Format 1 aborted a miscopied ID, which says nothing about the intended one.
				return kv.ValidateUnusedTransactionID(arguments[0])
			}
			return nil
		})
	command.Flags().BoolVar(&isResolving, "resolve", false, "make the outcome final: abort the ID unless it already has one")
	return command
}
