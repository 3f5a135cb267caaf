package replica

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
)

func TestLogOfAnEarlierFormatRefusesAStoreOfAnotherRecoveryEpoch(t *testing.T) {
	earlyTerm, lateTerm := uint64(3), format.RecoveryEpoch(1).GetFirstTerm()+1
	for name, test := range map[string]struct {
		checkpointTerm uint64
		first          EntryHeader
		expected       checkpointRelation
	}{
		"same epoch":                   {earlyTerm, EntryHeader{Term: earlyTerm, Size: 1}, checkpointInLog},
		"election in a later epoch":    {earlyTerm, EntryHeader{Term: lateTerm}, checkpointUnproven},
		"data of a later epoch":        {earlyTerm, EntryHeader{Term: lateTerm, Size: 1}, checkpointOutdated},
		"election in an earlier epoch": {lateTerm, EntryHeader{Term: earlyTerm}, checkpointOutdated},
	} {
		recovered := Recovered{FirstIndex: 11, Entries: []EntryHeader{test.first}}
		if actual := compareCheckpoint(position{term: test.checkpointTerm, index: 10}, &recovered, &durableState{}); actual != test.expected {
			t.Errorf("%s: the relation is %d, expected %d", name, actual, test.expected)
		}
	}
}
