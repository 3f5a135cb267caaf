package agent

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// The lost catalog may have created groups after the recovered document, and their nodes may still run.
func TestRecoverySkipsTheGenerationsOfLaterGroups(t *testing.T) {
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	document := catalog.NewDocument(config)
	if err := document.SetShardingGoal(&clusterfile.ShardingGoal{ShardCount: 2}); err != nil {
		t.Fatal(err)
	}
	if err := advanceGenerations(document, config.GetLocations()); err != nil || document.Sharding.NextGeneration <= recoveryGenerationStep {
		t.Errorf("next_generation is %d with the error %v, expected more than %d", document.Sharding.NextGeneration, err, recoveryGenerationStep)
	}
}

func TestInterimCatalogNeedsAFormatThatNoEarlierReleaseRuns(t *testing.T) {
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}})
	if err != nil {
		t.Fatal(err)
	}
	for version, isAssigned := range map[format.Version]bool{format.Version6: false, format.Version7: true} {
		document := catalog.NewDocument(config)
		assigned, err := assignRecoveredCatalog(document, document.Hosts[:1], version)
		if (err == nil && assigned.HasInterimCatalog()) != isAssigned {
			t.Errorf("with format %d the error is %v, expected an interim catalog: %t", version, err, isAssigned)
		}
	}
}
