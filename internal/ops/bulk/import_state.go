package bulk

import (
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/client"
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
	return importState{
		committer:    newCommitter(c),
		markerPrefix: fmt.Sprintf("import-%x-%t-%x", source.rowDigest, options.Overwrite, idHash),
		batchPrefix:  fmt.Sprintf("import-%s-%d-%t-%x", source.fileDigest, c.GetShardCount(), options.Overwrite, idHash),
	}
}

func (s *importState) getKind(ctx context.Context) (ImportKind, error) {
	if isEnded, err := s.hasMarker(ctx, "-end"); isEnded || err != nil {
		return ImportRepeat, err
	}
	if isStarted, err := s.hasMarker(ctx, "-start"); isStarted || err != nil {
		return ImportResume, err
	}
	return ImportNew, nil
}

// hasMarker also finds the markers in data of format 1, which have the prefix of shard 0's batches.
func (s *importState) hasMarker(ctx context.Context, suffix string) (bool, error) {
	for _, transactionID := range []string{s.markerPrefix + suffix, s.tags[0] + s.batchPrefix + suffix} {
		if outcome, err := s.client.GetOutcome(ctx, transactionID); err != nil || outcome.Status.IsFinal() {
			return err == nil, err
		}
	}
	return false, nil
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
