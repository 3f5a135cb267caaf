package bulk

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// checkNoFormat1Import fails if format 1 ran an import of any file with the ID and the Overwrite of options. Its markers have
// only a hash of the file's bytes, so that import may have had the same rows, which may have been changed or deleted since.
func (c *committer) checkNoFormat1Import(ctx context.Context, options *ImportOptions) error {
	markerPattern := regexp.MustCompile(fmt.Sprintf(`}import-[0-9a-f]+-[0-9]+-%t-%x-(start|end)$`, options.Overwrite, hashImportID(options.ID)))
	for _, tag := range listFormat1MarkerTags() {
		transactionIDs, err := readUntilAnswered(ctx, func(ctx context.Context) ([]string, error) { return c.client.ListImportIDs(ctx, tag) })
		if err != nil {
			return err
		}
		if slices.ContainsFunc(transactionIDs, markerPattern.MatchString) {
			return fmt.Errorf("%w: format 1 ran an import with these options, and did not record which rows its file had", ErrPossibleRepeat)
		}
	}
	return nil
}

// listFormat1MarkerTags returns the tags of shard 0 for all shard counts, because the cluster may have been restored onto another count.
func listFormat1MarkerTags() (tags []string) {
	for shardCount, tagNumber := 1, 0; shardCount <= keyspace.SlotCount; shardCount++ {
		// Shard 0 shrinks as the count grows, so the number of its first tag never decreases.
		for keyspace.NewInitialMap(shardCount).GetTransactionShard(formatTag(tagNumber)) != 0 {
			tagNumber++
		}
		tags = append(tags, formatTag(tagNumber))
	}
	return slices.Compact(tags)
}
