package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// ImportKind says how a call of Import relates to earlier calls with the same rows and options.
type ImportKind string

// The import kinds.
const (
	// ImportNew has no earlier call.
	ImportNew ImportKind = "new"
	// ImportResume writes the batches that earlier calls did not finish.
	ImportResume ImportKind = "resume"
	// ImportRepeat follows a call that completed, and writes nothing.
	ImportRepeat ImportKind = "repeat"
)

// ErrCannotResume reports an interrupted import whose finished batches cannot be identified.
var ErrCannotResume = errors.New("an interrupted import of these rows had a file in another form, or another shard count, so it is unknown which rows it wrote")

// importState keeps the state of an import in the cluster, as the outcomes of two transactions that
// write nothing: a start marker and an end marker.
type importState struct {
	*committer
	importPrefixes
	// format3Prefixes are those of formats 2 and 3, which do not tell a stated default bound from an omitted one.
	format3Prefixes importPrefixes
	// isRepeatUncertain is true if only the markers of those formats show that an overwrite has completed.
	isRepeatUncertain bool
	// format1Prefix is the batchPrefix of format 1, which is the same for files that differ only in
	// their CSV header.
	format1Prefix string
	// formatFormat1Prefix returns the format1Prefix of a cluster with shardCount shards.
	formatFormat1Prefix func(shardCount int) string
}

type importPrefixes struct {
	// markerPrefix depends only on the set of rows and the options. So a repeat is recognized after
	// the file was saved in another form, or the cluster was restored onto another shard count.
	markerPrefix string
	// batchPrefix also depends on everything that decides which rows are in a batch.
	batchPrefix string
}

func newImportState(c *client.Client, source *Source, options ImportOptions) importState {
	var idHash uint64
	if options.ID != "" {
		idHash = xxhash.Sum64String(options.ID)
	}
	formatFormat1Prefix := func(shardCount int) string {
		return fmt.Sprintf("import-%s-%d-%t-%x", source.fileDigest, shardCount, options.Overwrite, idHash)
	}
	format1Prefix := formatFormat1Prefix(c.GetShardCount())
	formatPrefixes := func(digest uint64) importPrefixes {
		return importPrefixes{markerPrefix: fmt.Sprintf("import-%x-%t-%x", digest, options.Overwrite, idHash), batchPrefix: fmt.Sprintf("%s-%x", format1Prefix, digest)}
	}
	digest := source.rowDigest
	// Only an overwrite treats an omitted bound differently. The 1 separates its markers from those of format 3.
	if options.Overwrite {
		digest += source.boundsDigest + 1
	}
	return importState{
		committer: newCommitter(c), importPrefixes: formatPrefixes(digest), format3Prefixes: formatPrefixes(source.rowDigest),
		format1Prefix: format1Prefix, formatFormat1Prefix: formatFormat1Prefix,
	}
}

// loadKind reads the markers. An import that an earlier format started continues with the batch IDs of that format.
func (s *importState) loadKind(ctx context.Context) (ImportKind, error) {
	// The markers of format 1 have the prefix of shard 0's batches.
	format1MarkerPrefix := s.tags[0] + s.format1Prefix
	format1Prefixes := importPrefixes{markerPrefix: s.markerPrefix, batchPrefix: s.format1Prefix}
	for _, marker := range []struct {
		transactionID string
		kind          ImportKind
		prefixes      importPrefixes
	}{
		{s.markerPrefix + "-end", ImportRepeat, s.importPrefixes},
		{s.format3Prefixes.markerPrefix + "-end", ImportRepeat, s.format3Prefixes},
		{format1MarkerPrefix + "-end", ImportRepeat, format1Prefixes},
		{format1MarkerPrefix + "-start", ImportResume, importPrefixes{markerPrefix: s.format3Prefixes.markerPrefix, batchPrefix: s.format1Prefix}},
		{s.markerPrefix + "-start", ImportResume, s.importPrefixes},
		{s.format3Prefixes.markerPrefix + "-start", ImportResume, s.format3Prefixes},
	} {
		if outcome, err := s.client.GetOutcome(ctx, marker.transactionID); err != nil || outcome.Status.IsFinal() {
			s.isRepeatUncertain = marker.kind == ImportRepeat && marker.prefixes.markerPrefix != s.markerPrefix
			s.importPrefixes = marker.prefixes
			return marker.kind, err
		}
	}
	return s.findRestoredFormat1Import(ctx)
}

// findRestoredFormat1Import looks for the markers of format 1 under every shard count, because the
// cluster may have been restored onto another one since, and nothing records the earlier count.
func (s *importState) findRestoredFormat1Import(ctx context.Context) (ImportKind, error) {
	const concurrentLookupCount = 512
	var isStarted, isEnded atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookupCount)
	// Shard 0 shrinks as the count grows, so the number of its first tag never decreases.
	for shardCount, tagNumber := 1, 0; shardCount <= keyspace.SlotCount; shardCount++ {
		for (keyspace.Map{ShardCount: shardCount}).GetTransactionShard(formatTag(tagNumber)) != 0 {
			tagNumber++
		}
		prefix := formatTag(tagNumber) + s.formatFormat1Prefix(shardCount)
		group.Go(func() error {
			outcome, err := s.client.GetOutcome(ctx, prefix+"-start")
			if err != nil || !outcome.Status.IsFinal() {
				return err
			}
			isStarted.Store(true)
			if outcome, err = s.client.GetOutcome(ctx, prefix+"-end"); outcome.Status.IsFinal() {
				isEnded.Store(true)
			}
			return err
		})
	}
	switch err := group.Wait(); {
	case err != nil || isEnded.Load():
		return ImportRepeat, err
	case isStarted.Load():
		return ImportResume, ErrCannotResume
	default:
		return ImportNew, nil
	}
}

// markStart names batchPrefix in the marker's operation, so that the cluster reports a call with
// other batches as a reused ID.
func (s *importState) markStart(ctx context.Context) error {
	_, err := s.commitUntilFinal(ctx, s.markerPrefix+"-start", []kv.Operation{kv.CheckAbsent(s.batchPrefix)})
	if _, isMismatch := errors.AsType[*client.MismatchError](err); isMismatch {
		return ErrCannotResume
	}
	return err
}

func (s *importState) markEnd(ctx context.Context) error {
	_, err := s.commitUntilFinal(ctx, s.markerPrefix+"-end", nil)
	return err
}
