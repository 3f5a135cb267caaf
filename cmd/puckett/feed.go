package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

const (
	feedAcknowledgeInterval = time.Second
	maxFeedBytesUsage       = "size of one shard's unacknowledged records above which the feed expires"
)

func newFeedCommand() *cobra.Command {
	command := &cobra.Command{Use: "feed", Short: "Create and read change feeds of committed transactions", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	command.AddCommand(newFeedCreateCommand(), newFeedReadCommand(), newFeedAcknowledgeCommand(), newFeedListCommand(), newFeedDeleteCommand())
	return command
}

func newFeedCreateCommand() *cobra.Command {
	var flags clientFlags
	var feed kv.Feed
	command := newClientCommand("create NAME", "Create a feed of the transactions that commit from now on", cobra.ExactArgs(1), &flags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			if feed.Name = arguments[0]; feed.PartitionCount < 1 || feed.MaxBytes < 1 {
				return fmt.Errorf("--partitions is %d and --max-bytes is %d, expected at least 1", feed.PartitionCount, feed.MaxBytes)
			}
			if err := c.CreateFeed(command.Context(), feed); err != nil {
				return err
			}
			return printFeedResult(command.OutOrStdout(), feed.Name, "created", flags.isJSON)
		})
	command.Flags().StringArrayVar(&feed.Prefixes, "prefix", nil, "keep only the transactions that write a key with this prefix; may be repeated")
	command.Flags().IntVar(&feed.PartitionCount, "partitions", 1, "number of consumers that divide the feed")
	command.Flags().Int64Var(&feed.MaxBytes, "max-bytes", kv.DefaultFeedMaxBytes, maxFeedBytesUsage)
	return command
}

func newFeedDeleteCommand() *cobra.Command {
	var flags clientFlags
	return newClientCommand("delete NAME", "Delete a feed and the transactions that it retains", cobra.ExactArgs(1), &flags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			if err := c.DeleteFeed(command.Context(), arguments[0]); err != nil {
				return err
			}
			return printFeedResult(command.OutOrStdout(), arguments[0], "deleted", flags.isJSON)
		})
}

func newFeedAcknowledgeCommand() *cobra.Command {
	var flags clientFlags
	return newClientCommand("acknowledge CURSOR", "Discard a feed's transactions up to a cursor from 'feed read --checkpoints'", cobra.ExactArgs(1), &flags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			return c.AcknowledgeFeed(command.Context(), arguments[0])
		})
}

func printFeedResult(output io.Writer, name, status string, isJSON bool) error {
	if isJSON {
		return printJSON(output, map[string]string{"name": name, "status": status})
	}
	_, err := fmt.Fprintf(output, "%s feed=%s\n", status, name)
	return err
}

type feedJSON struct {
	Name                string             `json:"name"`
	State               string             `json:"state"`
	Prefixes            []jsonText         `json:"prefixes"`
	PartitionCount      int                `json:"partition_count"`
	UnacknowledgedBytes jsonInteger[int64] `json:"unacknowledged_bytes"`
	MaxBytes            jsonInteger[int64] `json:"max_bytes"`
}

func newFeedListCommand() *cobra.Command {
	var flags clientFlags
	return newClientCommand("list", "List the feeds, with the unacknowledged bytes of their fullest shard", cobra.NoArgs, &flags,
		func(command *cobra.Command, c *client.Client, _ []string) error {
			feeds, err := c.ListFeeds(command.Context())
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			if !flags.isJSON && err == nil {
				fmt.Fprintln(table, "name\tstate\tpartitions\tunacknowledged bytes\tmax bytes\tprefixes")
			}
			for _, feed := range feeds {
				printed := feedJSON{feed.Name, feed.State.String(), []jsonText{}, feed.PartitionCount, newJSONInteger(feed.UnacknowledgedBytes), newJSONInteger(feed.MaxBytes)}
				var quoted []string
				for _, prefix := range feed.Prefixes {
					printed.Prefixes, quoted = append(printed.Prefixes, jsonText(prefix)), append(quoted, quoteIfNeeded(prefix))
				}
				if flags.isJSON {
					err = errors.Join(err, printJSON(table, printed))
				} else {
					fmt.Fprintf(table, "%s\t%v\t%d\t%d\t%d\t%s\n", feed.Name, feed.State, feed.PartitionCount, feed.UnacknowledgedBytes, feed.MaxBytes, strings.Join(quoted, " "))
				}
			}
			return errors.Join(err, table.Flush())
		})
}

// feedRead is one run of 'puckett feed read'.
type feedRead struct {
	clientFlags
	position                            client.FeedPosition
	follows, acknowledges, printsCursor bool
}

func newFeedReadCommand() *cobra.Command {
	var read feedRead
	command := newClientCommand("read NAME", "Print a feed's transactions, one on each line, up to the present", cobra.ExactArgs(1), &read.clientFlags,
		func(command *cobra.Command, c *client.Client, arguments []string) error {
			read.position.Name = arguments[0]
			if err := read.printFeed(command, c); !read.follows || !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		})
	flags := command.Flags()
	flags.BoolVar(&read.follows, "follow", false, "continue with new transactions until interrupted")
	flags.IntVar(&read.position.Partition, "partition", 0, "partition to read, from 1; required if the feed has several")
	flags.StringVar(&read.position.Cursor, "cursor", "", "start after this checkpoint instead of the acknowledged one")
	flags.StringVar(&read.position.Snapshot, "snapshot", "", "without --cursor: start with the transactions that the snapshot with this `ID` lacks")
	flags.BoolVar(&read.printsCursor, "checkpoints", false, "print a line with the cursor after each batch")
	flags.BoolVar(&read.acknowledges, "acknowledge", false, "acknowledge what has been written to a file or a terminal, so that the cluster discards it")
	allowEmptyValues(command, "cursor") // A consumer has no stored cursor at its first start.
	return command
}

func (r *feedRead) printFeed(command *cobra.Command, c *client.Client) error {
	ctx := command.Context()
	subscription, err := c.Subscribe(ctx, r.position)
	if err != nil {
		return err
	}
	if !r.acknowledges {
		return r.printBatches(ctx, command, subscription, func(string) {})
	}
	syncOutput, err := prepareDurableOutput(command.OutOrStdout())
	if err != nil {
		return err
	}
	acknowledgeCursor := func(ctx context.Context, cursor string) error {
		if err := syncOutput(); err != nil {
			return fmt.Errorf("the last transactions are not acknowledged: %w", err)
		}
		return c.AcknowledgeFeed(ctx, cursor)
	}
	var printedCursor atomic.Pointer[string]
	group, groupContext := errgroup.WithContext(ctx)
	printContext, endPrinting := context.WithCancel(groupContext)
	group.Go(func() error {
		defer endPrinting()
		return r.printBatches(groupContext, command, subscription, func(cursor string) { printedCursor.Store(&cursor) })
	})
	var acknowledgedCursor *string
	// Next does not return while the cluster is idle, so the acknowledgements cannot be in its loop.
	group.Go(func() error {
		for retry.Sleep(printContext, feedAcknowledgeInterval) == nil {
			if cursor := printedCursor.Load(); cursor != acknowledgedCursor {
				if err := r.retryRefusals(groupContext, command, func() error { return acknowledgeCursor(groupContext, *cursor) }); err != nil {
					return err
				}
				acknowledgedCursor = cursor
			}
		}
		return nil
	})
	err = group.Wait()
	if cursor := printedCursor.Load(); cursor != acknowledgedCursor && (err == nil || ctx.Err() != nil) {
		err = cmp.Or(acknowledgeCursor(context.WithoutCancel(ctx), *cursor), err)
	}
	return err
}

// printBatches passes onPrinted the cursor after each batch that it has written.
func (r *feedRead) printBatches(ctx context.Context, command *cobra.Command, subscription *client.Subscription, onPrinted func(cursor string)) error {
	var lines []byte
	for isLast := false; !isLast; isLast = !r.follows && subscription.HasReachedPresent() {
		batch := kv.FeedBatch{Cursor: subscription.GetCursor()}
		if r.follows || !subscription.HasReachedPresent() {
			if err := r.retryRefusals(ctx, command, func() (err error) { batch, err = subscription.Next(ctx); return err }); err != nil {
				return err
			}
		}
		lines = appendFeedBatch(lines[:0], &batch, r.isJSON, r.printsCursor)
		if _, err := newGracefulWriter(command.Context(), command.OutOrStdout()).Write(lines); err != nil {
			return err
		}
		onPrinted(batch.Cursor)
	}
	return nil
}

// retryRefusals repeats a refused call only with --follow.
func (r *feedRead) retryRefusals(ctx context.Context, command *cobra.Command, call func() error) error {
	if !r.follows {
		return call()
	}
	return driver.RetryRefusals(ctx, func(err error) { fmt.Fprintf(command.ErrOrStderr(), "Retrying: %v\n", explainRefusal(err)) }, call)
}
