package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
)

// staleWatchWarningAge is the staleness from which the text output warns.
const staleWatchWarningAge = 2 * time.Second

func newWatchCommand() *cobra.Command {
	var flags clientFlags
	var updateLimit int
	command := newClientCommand("watch PREFIX", "Print the rows of a prefix with a {tag}, and then their changes until interrupted", cobra.ExactArgs(1), &flags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			if updateLimit < 0 {
				return fmt.Errorf("--updates is %d, expected 0 or more", updateLimit)
			}
			err := printWatch(command, c, arguments[0], updateLimit, flags.isJSON)
			if updateLimit == 0 && errors.Is(err, context.Canceled) {
				return nil
			}
			return err
		})
	command.Flags().IntVar(&updateLimit, "updates", 0, "exit after this many updates, without counting heartbeats, or 0 for never")
	return command
}

func printWatch(command *cobra.Command, c *client.Client, prefix string, updateLimit int, isJSON bool) error {
	output, updateCount, wasStale := newGracefulWriter(command.Context(), command.OutOrStdout()), 0, false
	for update, err := range c.Watch(command.Context(), prefix) {
		if err != nil {
			return err
		}
		if isStale := update.Staleness >= staleWatchWarningAge; isStale && !wasStale {
			fmt.Fprintln(command.ErrOrStderr(), "The rows are stale: their shard is not serving; see 'puckett cluster status'")
		} else if !isStale && wasStale {
			fmt.Fprintln(command.ErrOrStderr(), "The rows are current again")
		}
		wasStale = update.Staleness >= staleWatchWarningAge
		formatUpdate := formatUpdateText
		if isJSON {
			formatUpdate = formatUpdateJSON
		}
		if _, err := output.Write(formatUpdate(update)); err != nil {
			return err
		}
		if update.IsReset || len(update.Entries) > 0 {
			if updateCount++; updateCount == updateLimit {
				break
			}
		}
	}
	return nil
}

// formatUpdateText returns a heading and a line for each row, and nothing for a heartbeat.
func formatUpdateText(update *client.WatchUpdate) []byte {
	var lines bytes.Buffer
	if update.IsReset {
		fmt.Fprintf(&lines, "# all rows: %d\n", len(update.Entries))
	} else if len(update.Entries) > 0 {
		fmt.Fprintf(&lines, "# changed rows: %d\n", len(update.Entries))
	}
	for index := range update.Entries {
		_ = printEntry(&lines, &update.Entries[index], false) // A buffer accepts every write.
	}
	return lines.Bytes()
}

// formatUpdateJSON returns one line, whose rows are those of 'puckett get --json'.
func formatUpdateJSON(update *client.WatchUpdate) []byte {
	var line bytes.Buffer
	fmt.Fprintf(&line, `{"reset":%t,"position":%q,"staleness_ms":%d,"rows":[`, update.IsReset, update.Position, update.Staleness.Milliseconds())
	for index := range update.Entries {
		if index > 0 {
			line.WriteByte(',')
		}
		_ = printEntry(&line, &update.Entries[index], true) // A buffer accepts every write.
		line.Truncate(line.Len() - len("\n"))
	}
	return append(line.Bytes(), "]}\n"...)
}
