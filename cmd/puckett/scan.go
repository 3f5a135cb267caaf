package main

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

func newScanCommand() *cobra.Command {
	var flags clientFlags
	var request client.ScanRequest
	var limit int
	command := newClientCommand("scan [PREFIX]", "List rows in key order", cobra.MaximumNArgs(1), &flags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			if limit < 0 {
				return fmt.Errorf("--limit is %d, expected 0 or more", limit)
			}
			request.Prefix = strings.Join(arguments, "")
			reader, err := selectReader(command, c)
			if err != nil {
				return err
			}
			return scanRows(command, reader, request, limit, flags.isJSON)
		})
	command.Flags().IntVar(&limit, "limit", 100, "highest number of rows, or 0 for all")
	command.Flags().StringVar(&request.StartAfter, "start-after", "", "list only keys above this one")
	command.Flags().StringVar(&request.EndBefore, "end-before", "", "list only keys below this one")
	command.Flags().BoolVar(&request.IsReverse, "reverse", false, "list the highest keys first")
	allowEmptyValues(command, "start-after", "end-before")
	addSnapshotFlag(command)
	return command
}

func scanRows(command *cobra.Command, c client.Reader, request client.ScanRequest, limit int, isJSON bool) error {
	output := newGracefulWriter(command.Context(), command.OutOrStdout())
	var lines bytes.Buffer
	for rowCount := 0; ; {
		request.Limit = kv.MaxScanRowCount
		if limit > 0 {
			request.Limit = min(request.Limit, limit-rowCount)
		}
		page, err := c.Scan(command.Context(), request)
		for index := 0; index < len(page.Entries) && err == nil; index++ {
			err = printEntry(&lines, &page.Entries[index], isJSON)
		}
		if err == nil {
			_, err = lines.WriteTo(output)
		}
		var hasMore bool
		if request, hasMore = request.ContinueAfter(page.GetLastKey()); err != nil || !hasMore {
			return err
		}
		if rowCount += len(page.Entries); rowCount == limit {
			flagName := "--start-after"
			if request.IsReverse {
				flagName = "--end-before"
			}
			fmt.Fprintf(command.ErrOrStderr(), "Stopped at --limit %d. Continue with %s %s\n", limit, flagName, quoteIfNeeded(page.GetLastKey()))
			return nil
		}
	}
}
