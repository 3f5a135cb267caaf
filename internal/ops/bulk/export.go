package bulk

import (
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/merge"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
)

const (
	exportPageRowCount = 2000
	exportBufferBytes  = 1 << 20
)

// ExportOptions configures Export.
type ExportOptions struct {
	Writer rowfile.Writer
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

// Export writes the rows with a prefix in key order, and returns their count. It scans the shards
// in parallel. The result is consistent only if c is a snapshot.
func Export(ctx context.Context, c client.Reader, output io.Writer, options ExportOptions) (rowCount int, err error) {
	group, ctx := errgroup.WithContext(ctx)
	sources := make([]merge.Source[exportLine], c.GetShardCount())
	for shard := range sources {
		pages := make(chan []exportLine, 1)
		sources[shard] = receivePages(ctx, pages)
		group.Go(func() error {
			// After a failure pages stays open, so that the merge does not continue without the shard.
			err := formatShard(ctx, c, shard, options, pages)
			if err == nil {
				close(pages)
			}
			return err
		})
	}
	group.Go(func() error {
		buffer := []byte(options.Writer.GetHeader())
		err := merge.VisitSorted(sources, func(line *exportLine) string { return line.key }, func(line *exportLine) (err error) {
			rowCount++
			if buffer = append(buffer, line.text...); len(buffer) >= exportBufferBytes {
				// Each write but the last ends after the first byte of a line. So the output of a failed or killed
				// export has no part of a value, and does not look complete.
				_, err = output.Write(buffer[:len(buffer)-len(line.text)+1])
				buffer = append(buffer[:0], line.text[1:]...)
			}
			return err
		})
		if err == nil {
			_, err = output.Write(buffer)
		}
		return err
	})
	err = group.Wait()
	return rowCount, err
}

func formatShard(ctx context.Context, c client.Reader, shard int, options ExportOptions, pages chan<- []exportLine) error {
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
			buffer = options.Writer.AppendLine(buffer, &page.Entries[index])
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

// receivePages returns a source of the pages that one shard's formatShard sends.
func receivePages(ctx context.Context, pages <-chan []exportLine) merge.Source[exportLine] {
	return func() ([]exportLine, error) {
		select {
		case lines := <-pages:
			return lines, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
