package placement_test

import (
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

func TestOnlyAHigherGenerationOrAnEditReplacesALocation(t *testing.T) {
	first, edited := placement.Location{Host: "a"}, placement.Location{Host: "b"}
	moved, conflicting := placement.Location{Generation: 1, Host: "c"}, placement.Location{Generation: 1, Host: "d"}
	table := placement.NewTable([]placement.Location{first, first})
	initial := table.GetRevision()
	table.MergeEntries([]placement.Entry{{Node: 0, Location: moved}, {Node: 0, Location: conflicting}, {Node: 1, Location: edited}, {Node: placement.MaxNodeCount, Location: moved}})
	if actual := table.GetRevision(); !slices.Equal(actual.Locations, []placement.Location{moved, first}) || actual.Digest == initial.Digest {
		t.Errorf("revision is %+v, expected only the move of node 0, and a new digest", actual)
	}
	<-initial.Replaced
	table.MergeConfigured([]placement.Location{edited, edited})
	if actual := table.GetRevision().Locations; !slices.Equal(actual, []placement.Location{moved, edited}) {
		t.Errorf("locations are %+v, expected only the edit of node 1", actual)
	}
}

func FuzzReadEntries(f *testing.F) {
	f.Add(placement.AppendEntries(nil, []placement.Entry{{Node: 5, Location: placement.Location{Generation: 2, Host: "::1", HTTPPort: 3, BinaryPort: 4}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		expected := placement.ReadEntries(&reader)
		reader = codec.NewReader(placement.AppendEntries(nil, expected))
		if actual := placement.ReadEntries(&reader); reader.Finish() != nil || !slices.Equal(actual, expected) {
			t.Errorf("entries are %+v after a round trip, expected %+v", actual, expected)
		}
	})
}

func TestTableGrowsByWholeShards(t *testing.T) {
	first, added := placement.Location{Host: "a"}, placement.Location{Generation: 1, Host: "b"}
	table := placement.NewTable([]placement.Location{first, first, first})
	initial := table.GetRevision()
	table.MergeEntries([]placement.Entry{{Node: 7, Location: added}, {Node: 9, Location: first}})
	actual := table.GetRevision()
	if len(actual.Locations) != 9 || !actual.HasNode(7) || actual.HasNode(6) || actual.HasNode(9) {
		t.Errorf("locations are %+v, expected 9, and only node 7 as an added one", actual.Locations)
	}
	if moved := actual.GetMovedEntries(initial); !slices.Equal(moved, []placement.Entry{{Node: 7, Location: added}}) {
		t.Errorf("moved entries are %+v, expected that of node 7", moved)
	}
}
