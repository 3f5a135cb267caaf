package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
)

func newDeletePrefixCommand() *cobra.Command {
	var flags clientFlags
	var isConfirmed, isDryRun bool
	command := newClientCommand("delete-prefix PREFIX", "Delete all rows with a prefix, after a confirmation", cobra.ExactArgs(1), &flags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			// DeletePage refuses an empty prefix.
			if isDryRun && arguments[0] != "" {
				return printDeletionSummary(command, c, arguments[0], flags.isJSON)
			}
			// The deletion begins before the rows are counted, so it has no row that the confirmation did not include.
			_, pageToken, err := c.DeletePage(command.Context(), arguments[0], "")
			if err == nil && !isConfirmed {
				err = confirmDeletion(command, c, arguments[0])
			}
			if err != nil {
				return err
			}
			deletedCount, err := c.ContinueDeletion(command.Context(), arguments[0], pageToken)
			switch {
			case err != nil:
				return fmt.Errorf("stopped after deleting %d rows: %w", deletedCount, err)
			case flags.isJSON:
				return printJSON(command.OutOrStdout(), map[string]int{"rows": deletedCount})
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Deleted %d rows.\n", deletedCount)
			return err
		})
	command.Flags().BoolVar(&isConfirmed, "yes", false, "delete without asking for a confirmation")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only count the rows, and print the first and last key")
	return command
}

// deletionSummary describes the rows with a prefix.
type deletionSummary struct {
	RowCount int    `json:"matching_rows"`
	FirstKey string `json:"first_key,omitzero"`
	LastKey  string `json:"last_key,omitzero"`
}

func (s deletionSummary) String() string {
	if s.RowCount == 0 {
		return "0 rows"
	}
	return fmt.Sprintf("%d rows, from %q to %q", s.RowCount, s.FirstKey, s.LastKey)
}

func summarizeDeletion(ctx context.Context, c *client.Client, prefix string) (summary deletionSummary, _ error) {
	for request := (client.ScanRequest{Prefix: prefix}); ; {
		page, err := c.Scan(ctx, request)
		for _, entry := range page.Entries {
			if summary.RowCount++; summary.RowCount == 1 {
				summary.FirstKey = entry.Key
			}
			summary.LastKey = entry.Key
		}
		if request.StartAfter = page.NextStartAfter; err != nil || request.StartAfter == "" {
			return summary, err
		}
	}
}

func printDeletionSummary(command *cobra.Command, c *client.Client, prefix string, isJSON bool) error {
	summary, err := summarizeDeletion(command.Context(), c, prefix)
	switch {
	case err != nil:
		return err
	case isJSON:
		return printJSON(command.OutOrStdout(), summary)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Would delete %v.\n", summary)
	return err
}

// confirmDeletion asks for the number of rows, which shows a prefix that is too short better than "yes" would.
func confirmDeletion(command *cobra.Command, c *client.Client, prefix string) error {
	summary, err := summarizeDeletion(command.Context(), c, prefix)
	if err != nil || summary.RowCount == 0 {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "This permanently deletes %v. Enter the number of rows to confirm:\n", summary)
	// An interrupt cancels the context, and does not end a read.
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
		answers <- strings.TrimSpace(answer)
	}()
	select {
	case answer := <-answers:
		if answer == strconv.Itoa(summary.RowCount) {
			return nil
		}
	case <-command.Context().Done():
	}
	return errors.New("the deletion was not confirmed, so nothing was deleted; in a script, pass --yes")
}
