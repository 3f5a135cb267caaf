package bulk

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/format"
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
	// formatFormat1Prefix returns the batchPrefix of a run of format 1 in a cluster with shardCount shards.
	// It is the same for files that differ only in their CSV header.
	formatFormat1Prefix func(shardCount, runNumber int) string
}

type importPrefixes struct {
	// markerPrefix depends only on the set of rows and the options. So a repeat is recognized after
	// the file was saved in another form, or the cluster was restored onto another shard count.
	markerPrefix string
	// batchPrefix also depends on everything that decides which rows are in a batch.
	batchPrefix string
}

func hashImportID(importID string) uint64 {
	if importID == "" {
		return 0
	}
	return xxhash.Sum64String(importID)
}

func newImportState(c *client.Client, source *Source, options ImportOptions) importState {
	idHash := hashImportID(options.ID)
	formatFormat1Prefix := func(shardCount, runNumber int) string {
		prefix := fmt.Sprintf("import-%s-%d-%t-", source.fileDigest, shardCount, options.Overwrite)
		if options.ID != "" {
			return prefix + fmt.Sprintf("%x", idHash+uint64(runNumber))
		}
		return prefix + strconv.Itoa(runNumber)
	}
	format1Prefix := formatFormat1Prefix(c.GetShardCount(), 0)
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
		formatFormat1Prefix: formatFormat1Prefix,
	}
}

// loadKind reads the markers. An import that an earlier format started continues with the batch IDs of that format.
func (i *importer) loadKind(ctx context.Context, source *Source) (ImportKind, error) {
	if isEnded, err := i.findMarker(ctx, "-end"); isEnded || err != nil {
		return ImportRepeat, err
	}
	kind, batchPrefix, err := i.loadFormat1Kind(ctx, source, i.client.GetShardCount())
	if kind == ImportResume {
		i.importPrefixes = importPrefixes{markerPrefix: i.format3Prefixes.markerPrefix, batchPrefix: batchPrefix}
	}
	if kind != ImportNew || err != nil {
		return kind, err
	}
	if isStarted, err := i.findMarker(ctx, "-start"); isStarted || err != nil {
		return ImportResume, err
	}
	return i.findRestoredFormat1Import(ctx, source)
}

// findMarker selects the prefixes of the newest format that has a marker with suffix.
func (s *importState) findMarker(ctx context.Context, suffix string) (isFound bool, _ error) {
	for _, prefixes := range []importPrefixes{s.importPrefixes, s.format3Prefixes} {
		if isFound, err := s.hasOutcome(ctx, prefixes.markerPrefix+suffix); isFound || err != nil {
			s.isRepeatUncertain = suffix == "-end" && prefixes.markerPrefix != s.markerPrefix
			s.importPrefixes = prefixes
			return isFound, err
		}
	}
	return false, nil
}

func (s *importState) hasOutcome(ctx context.Context, transactionID string) (bool, error) {
	outcome, err := s.client.GetOutcome(ctx, transactionID)
	return outcome.Status.IsFinal(), err
}

// compareRequest reports whether transactionID has a final outcome, and whether that is of other operations.
func (s *importState) compareRequest(ctx context.Context, transactionID string, operations []kv.Operation) (isFinal, isMismatch bool, _ error) {
	outcome, err := s.client.GetOutcome(ctx, transactionID)
	requestHash, _ := format.HashRequest(nil, operations, nil)
	return outcome.Status.IsFinal(), outcome.Status.IsFinal() && outcome.RequestHash != requestHash, err
}

// buildStartMarker names batchPrefix in the marker's operation, so that the cluster reports a call with
// other batches as a reused ID.
func buildStartMarker(batchPrefix string) []kv.Operation {
	return []kv.Operation{kv.CheckAbsent(batchPrefix)}
}

// checkResumable fails as markStart would, and writes nothing.
func (s *importState) checkResumable(ctx context.Context) error {
	_, isMismatch, err := s.compareRequest(ctx, s.markerPrefix+"-start", buildStartMarker(s.batchPrefix))
	if isMismatch {
		return ErrCannotResume
	}
	return err
}

func (s *importState) markStart(ctx context.Context) error {
	_, err := s.commitUntilFinal(ctx, s.markerPrefix+"-start", buildStartMarker(s.batchPrefix))
	if _, isMismatch := errors.AsType[*client.MismatchError](err); isMismatch {
		return ErrCannotResume
	}
	if err == nil && s.markerPrefix != s.format3Prefixes.markerPrefix {
		_, err = s.commitUntilFinal(ctx, s.getRowsStartMarker(), nil)
	}
	return err
}

// getRowsStartMarker is getRowsMarker for the start.
func (s *importState) getRowsStartMarker() string { return s.getRowsMarker() + "-start" }

// getRowsMarker names the completion of an import of these rows, whichever default bounds its file stated.
func (s *importState) getRowsMarker() string { return s.format3Prefixes.markerPrefix + "-rows" }

func (s *importState) markEnd(ctx context.Context) error {
	if s.markerPrefix != s.format3Prefixes.markerPrefix {
		if _, err := s.commitUntilFinal(ctx, s.getRowsMarker(), nil); err != nil {
			return err
		}
	}
	_, err := s.commitUntilFinal(ctx, s.markerPrefix+"-end", nil)
	return err
}
