package agent

import (
	"testing"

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
