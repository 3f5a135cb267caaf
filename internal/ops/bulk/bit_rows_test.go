package bulk

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestOverwriteWithoutAnIDUndoesNoClaimOrHoldOfBits(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	for key, test := range map[string]struct {
		isHold        bool
		importedValue byte
		// expectedCause is empty if the import may overwrite the row.
		expectedCause string
	}{
		"sold": {false, 0, "has had bit operations"}, "held": {true, 1, "has an active hold"}, "current": {false, 1, ""},
	} {
		operations := []kv.Operation{kv.ClaimUnits(key, 8, 1, []int{0})}
		if test.isHold {
			operations = append(operations, kv.Hold(time.Hour))
		}
		clienttest.Commit(t, c, kv.Put(key, []byte{0}))
		clienttest.Commit(t, c, operations...)
		i := &importer{importState: importState{committer: newCommitter(c)}, options: ImportOptions{Overwrite: true}}
		record := &rowfile.Record{Operation: kv.Put(key, []byte{test.importedValue})}
		_, err := i.commitWithLocks(t.Context(), key, []kv.Operation{i.buildPut(record)}, []*rowfile.Record{record})
		if isRefused := errors.Is(err, ErrPossibleRepeat) && strings.Contains(err.Error(), test.expectedCause); isRefused != (test.expectedCause != "") || !isRefused && err != nil {
			t.Errorf("key %q: error %v, expected the cause %q", key, err, test.expectedCause)
		}
	}
}
