package agent

import (
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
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

func TestRecoveryKeepsTheTokensOfBothCatalogs(t *testing.T) {
	newToken := func(name, digestDigit string) tokens.Entry {
		return tokens.Entry{Name: name, Role: "read", Digest: strings.Repeat(digestDigit, 64)}
	}
	newDocument := func(epoch, revision uint64, entries ...tokens.Entry) *catalog.Document {
		return &catalog.Document{Version: catalog.Version{Epoch: epoch, Revision: revision}, Catalog: catalog.Group{ClusterID: clusterfile.NewID()}, Tokens: entries}
	}
	revoked := tokens.Entry{Name: "revoked", Role: "read", IsRevoked: true}
	merged := mergeDocuments([]*catalog.Document{
		nil,
		newDocument(1, 9, newToken("outdated", "1"), revoked),
		newDocument(2, 3, newToken("same-name", "2"), newToken("added", "3"), newToken("revoked", "4")),
		newDocument(2, 4, newToken("same-name", "5"), newToken("revoked", "4")),
	})
	if expected := []tokens.Entry{newToken("same-name", "5"), revoked, newToken("added", "3")}; !slices.Equal(merged.Tokens, expected) {
		t.Errorf("the tokens are %v, expected %v", merged.Tokens, expected)
	}
}
