package runner

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/node/admin"
)

func TestLeaderChangesIncludeShardsThatAreDownAtTheEnd(t *testing.T) {
	newStatuses := func(terms ...uint64) []admin.Status {
		statuses := make([]admin.Status, 3*len(terms))
		for shard, term := range terms {
			statuses[3*shard].Term, statuses[3*shard].IsServing = term, term > 0
		}
		return statuses
	}
	if count := *(termSpan{newStatuses(1, 1, 0), newStatuses(2, 0, 5)}).countNewTerms(newStatuses(9, 3, 9)); count != 3 {
		t.Errorf("%d new terms, expected 1 of shard 0 and 2 of shard 1", count)
	}
	for _, span := range []termSpan{{}, {newStatuses(0), newStatuses(2)}, {newStatuses(1), newStatuses(0)}} {
		if count := span.countNewTerms(span.after); count != nil {
			t.Errorf("%d new terms without two statuses of the shard, expected no figure", *count)
		}
	}
	if count := (termSpan{newStatuses(1), newStatuses(1)}).countNewTerms(nil); count == nil || *count != 0 {
		t.Errorf("the figure for an unchanged term is %v, expected 0", count)
	}
}
