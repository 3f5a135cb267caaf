package bulk

import (
	"context"
	"errors"
	"fmt"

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
var ErrCannotResume = errors.New("an interrupted import of these rows had a file in another form, another shard count or another release, so it is unknown which rows it wrote")

// importState keeps the state of an import in the cluster, as the outcomes of two transactions that
// write nothing: a start marker and an end marker.
type importState struct {
	*committer
	// markerPrefix depends only on the set of rows and the options. So a repeat is recognized after
	// the file was saved in another form, or the cluster was restored onto another shard count.
	markerPrefix string
	// batchPrefix also depends on everything that decides which rows are in a batch.
	batchPrefix string
	// rowsPrefix is markerPrefix without Source.boundsDigest. Formats 2 to 4 have markers with it.
	rowsPrefix string
}

const startSuffix, endSuffix = "-start", "-end"

func hashImportID(importID string) uint64 {
	if importID == "" {
		return 0
	}
	return xxhash.Sum64String(importID)
}

func newImportState(c *client.Client, source *Source, options *ImportOptions) importState {
	optionText, digest := fmt.Sprintf("%t-%x", options.Overwrite, hashImportID(options.ID)), source.rowDigest
	// Only an overwrite treats an omitted bound differently. With an ID, that must not permit a second run which undoes additions.
	if options.Overwrite && options.ID == "" {
		digest += source.boundsDigest + 1
	}
	return importState{
		committer:    newCommitter(c),
		markerPrefix: fmt.Sprintf("import-%x-%s", digest, optionText),
		rowsPrefix:   fmt.Sprintf("import-%x-%s", source.rowDigest, optionText),
		batchPrefix:  fmt.Sprintf("import-%s-%d-%s-%x", source.fileDigest, c.GetShardCount(), optionText, digest),
	}
}

// loadKind reads the markers, and writes nothing.
func (s *importState) loadKind(ctx context.Context, options *ImportOptions) (ImportKind, error) {
	switch outcome, err := s.findOutcome(ctx, s.markerPrefix+endSuffix, s.rowsPrefix+endSuffix, s.rowsPrefix+"-rows"); {
	case err != nil:
		return "", err
	case outcome != nil:
		return ImportRepeat, nil
	}
	resumableHash, _ := format.HashRequest(nil, s.buildStartMarker(), nil)
	switch outcome, err := s.findOutcome(ctx, s.markerPrefix+startSuffix, s.rowsPrefix+startSuffix, s.rowsPrefix+"-rows-start"); {
	case err != nil:
		return "", err
	case outcome != nil && outcome.RequestHash == resumableHash:
		return ImportResume, nil
	case outcome != nil:
		return "", ErrCannotResume
	}
	if err := s.checkNoFormat1Import(ctx, options); err != nil {
		return "", err
	}
	return ImportNew, nil
}

// findOutcome returns the first final outcome of transactionIDs, or nil.
func (s *importState) findOutcome(ctx context.Context, transactionIDs ...string) (*kv.Outcome, error) {
	for _, transactionID := range transactionIDs {
		if outcome, err := s.readOutcome(ctx, transactionID); err != nil || outcome.Status.IsFinal() {
			return &outcome, err
		}
	}
	return nil, nil
}

// buildStartMarker names batchPrefix in the marker's operation, so that the cluster reports a call with
// other batches as a reused ID.
func (s *importState) buildStartMarker() []kv.Operation {
	return []kv.Operation{kv.CheckAbsent(s.batchPrefix)}
}

func (s *importState) markStart(ctx context.Context) error {
	_, err := s.commitUntilFinal(ctx, s.markerPrefix+startSuffix, s.buildStartMarker())
	if _, isMismatch := errors.AsType[*client.MismatchError](err); isMismatch {
		return ErrCannotResume
	}
	return err
}

func (s *importState) markEnd(ctx context.Context) error {
	_, err := s.commitUntilFinal(ctx, s.markerPrefix+endSuffix, nil)
	return err
}
