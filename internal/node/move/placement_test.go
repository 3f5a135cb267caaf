package move

import (
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

func TestPlacementHasAMoveThatAnotherNodeOfTheHostHasSaved(t *testing.T) {
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 2, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}})
	if err == nil {
		err = config.Save()
	}
	if err != nil {
		t.Fatal(err)
	}
	mover := &Mover{Config: Config{Cluster: config, Configured: config, Locations: config.NewPlacementTable()}}
	expected := []placement.Entry{config.Nodes[1].GetEntry(), config.Nodes[3].GetEntry()}
	expected[0].Host, expected[0].Generation = "127.0.0.4", 1
	expected[1].Host, expected[1].Generation = "127.0.0.5", 1
	mover.Locations.MergeEntries(expected[:1])
	if err := config.SaveMoves(expected[1:]); err != nil {
		t.Fatal(err)
	}
	if known, err := mover.GetPlacement(t.Context()); err != nil || !slices.Equal(known.Entries, expected) {
		t.Errorf("the entries are %+v with the error %v, expected %+v", known.Entries, err, expected)
	}
}
