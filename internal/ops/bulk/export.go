package bulk

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
)

const (
	exportPageRowCount = 2000
	exportBufferBytes  = 1 << 20
)

// ExportOptions configures Export.
type ExportOptions struct {
	Format rowfile.Format
	// Prefix selects the rows. It may be empty.
	Prefix string
	// OnProgress receives the row count of each page, from any goroutine.
	OnProgress func(rowCount int)
}

// exportLine is a formatted row.
type exportLine struct {
	key  string
	text []byte
}

// shardCursor is the position of the merge in one shard's pages, none of which is empty.
type shardCursor struct {
	pages chan []exportLine
	lines []exportLine
}

// Export writes the rows with a prefix in key order, and returns their count. It scans the shards
// in parallel. Like a scan, it is not a snapshot.
func Export(ctx context.Context, c *client.Client, output io.Writer, options ExportOptions) (rowCount int, err error) {
	group, ctx := errgroup.WithContext(ctx)
	cursors := make([]*shardCursor, c.GetShardCount())
	for shard := range cursors {
		pages := make(chan []exportLine, 1)
		cursors[shard] = &shardCursor{pages: pages}
		group.Go(func() error {
			// After a failure pages stays open, so that the merge does not continue without the shard.
			err := formatShard(ctx, c, shard, options, pages)
			if err == nil {
				close(pages)
			}
			return err
		})
	}
	group.Go(func() (err error) {
		writer := bufio.NewWriterSize(output, exportBufferBytes)
		if _, err := writer.WriteString(options.Format.GetHeader()); err != nil {
			return err
		}
		if rowCount, err = mergeShards(ctx, cursors, writer); err != nil {
			return err
		}
		return writer.Flush()
	})
	err = group.Wait()
	return rowCount, err
}

func formatShard(ctx context.Context, c *client.Client, shard int, options ExportOptions, pages chan<- []exportLine) error {
	request := client.ScanRequest{Prefix: options.Prefix, Limit: exportPageRowCount}
	for bufferBytes := 0; ; {
		page, err := c.ScanShard(ctx, shard, request)
		if err != nil {
			return fmt.Errorf("scan shard %d: %w", shard, err)
		}
		if len(page.Entries) == 0 {
			return nil
		}
		lines, buffer := make([]exportLine, len(page.Entries)), make([]byte, 0, bufferBytes+bufferBytes/8)
		for index := range page.Entries {
			start := len(buffer)
			buffer = options.Format.AppendLine(buffer, &page.Entries[index])
			lines[index] = exportLine{key: page.Entries[index].Key, text: buffer[start:]}
		}
		select {
		case pages <- lines:
		case <-ctx.Done():
			return ctx.Err()
		}
		if options.OnProgress != nil {
			options.OnProgress(len(lines))
		}
		if request.StartAfter, bufferBytes = page.NextStartAfter, len(buffer); request.StartAfter == "" {
			return nil
		}
	}
}

func mergeShards(ctx context.Context, cursors []*shardCursor, output io.Writer) (rowCount int, err error) {
	// ordered holds the cursors that have lines, by descending key.
	var ordered []*shardCursor
	insertCursor := func(cursor *shardCursor) {
		if len(cursor.lines) == 0 {
			select {
			case cursor.lines = <-cursor.pages:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if len(cursor.lines) > 0 {
			index, _ := slices.BinarySearchFunc(ordered, cursor.lines[0].key, func(other *shardCursor, key string) int {
				return strings.Compare(key, other.lines[0].key)
			})
			ordered = slices.Insert(ordered, index, cursor)
		}
	}
	for _, cursor := range cursors {
		insertCursor(cursor)
	}
	for ; len(ordered) > 0 && err == nil; rowCount++ {
		cursor := ordered[len(ordered)-1]
		_, writeErr := output.Write(cursor.lines[0].text)
		ordered, cursor.lines = ordered[:len(ordered)-1], cursor.lines[1:]
		insertCursor(cursor)
		err = cmp.Or(writeErr, err)
	}
	return rowCount, err
}
