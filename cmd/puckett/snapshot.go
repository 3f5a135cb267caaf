package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/kv"
)

func newSnapshotCommand() *cobra.Command {
	var openFlags, holdFlags, closeFlags clientFlags
	command := &cobra.Command{Use: "snapshot", Short: "Fix the rows of all shards for get, scan and export with --snapshot"}
	command.Long = fmt.Sprintf("%s.\n\nA snapshot expires %v after its last use, or after %v.", command.Short, kv.SnapshotIdleTimeout, kv.MaxSnapshotAge)
	command.AddCommand(
		newClientCommand("open", "Open a snapshot, and print its ID", cobra.NoArgs, &openFlags, func(command *cobra.Command, c *client.Client, _ []string) error {
			snapshot, err := c.OpenSnapshot(command.Context())
			if err != nil {
				return err
			}
			if openFlags.isJSON {
				return printJSON(command.OutOrStdout(), snapshotJSON{snapshot.GetID(), newJSONInteger(snapshot.GetTimestamp())})
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), snapshot.GetID())
			return err
		}),
		newClientCommand("holds ID", "List what the active holds of a snapshot have taken from each key", cobra.ExactArgs(1), &holdFlags,
			func(command *cobra.Command, c *client.Client, arguments []string) error {
				snapshot, err := c.AttachSnapshot(arguments[0])
				if err != nil {
					return err
				}
				output := bufio.NewWriter(command.OutOrStdout())
				err = snapshot.VisitHolds(command.Context(), func(hold *kv.ActiveHold) error { return printActiveHold(output, hold, holdFlags.isJSON) })
				return errors.Join(err, output.Flush())
			}),
		newClientCommand("close ID", "Close a snapshot", cobra.ExactArgs(1), &closeFlags, func(command *cobra.Command, c *client.Client, arguments []string) error {
			snapshot, err := c.AttachSnapshot(arguments[0])
			if err == nil {
				err = snapshot.CloseContext(command.Context())
			}
			return err
		}),
	)
	return command
}

type snapshotJSON struct {
	Snapshot  string              `json:"snapshot"`
	Timestamp jsonInteger[uint64] `json:"timestamp"`
}

type heldAmountJSON struct {
	TransactionID jsonText           `json:"transaction_id"`
	Key           jsonText           `json:"key"`
	Reversal      jsonInteger[int64] `json:"reversal"`
	Deadline      time.Time          `json:"deadline"`
	// Operation is set unless the reversal is an addition.
	Operation json.RawMessage `json:"operation,omitempty"`
}

// printActiveHold prints one line for each operation of the reversal of hold.
func printActiveHold(output io.Writer, hold *kv.ActiveHold, isJSON bool) (err error) {
	for _, operation := range hold.Reversal {
		printed := heldAmountJSON{TransactionID: jsonText(hold.TransactionID), Key: jsonText(operation.Key), Reversal: newJSONInteger(operation.Number), Deadline: hold.Deadline}
		change := fmt.Append(nil, operation.Number)
		if operation.Kind != kv.OperationAdd {
			printed.Operation, change = appendOperationJSON(nil, &operation), appendOperationText(nil, &operation)
		}
		if isJSON {
			err = printJSON(output, printed)
		} else {
			_, err = fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", quoteIfNeeded(hold.TransactionID), quoteIfNeeded(operation.Key), change, hold.Deadline.Format(time.RFC3339))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

const snapshotFlag = "snapshot"

func addSnapshotFlag(command *cobra.Command) {
	command.Flags().String(snapshotFlag, "", "read the snapshot with this ID, from 'puckett snapshot open'")
}

// selectReader returns the snapshot that --snapshot names, or else c.
func selectReader(command *cobra.Command, c *client.Client) (client.Reader, error) {
	if flag := command.Flags().Lookup(snapshotFlag); flag.Changed {
		return c.AttachSnapshot(flag.Value.String())
	}
	return c, nil
}

// renewSnapshot reads snapshot until ctx ends, so that it does not expire while the output is blocked.
func renewSnapshot(ctx context.Context, snapshot *client.Snapshot) {
	const interval = 10 * time.Second
	for retry.Sleep(ctx, interval) == nil {
		// The export's next page reports a failure.
		_, _ = snapshot.Scan(ctx, client.ScanRequest{Limit: 1})
	}
}
