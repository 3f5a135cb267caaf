package format_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// Every leader raises its shard to MinPeerVersion, so no participant refuses an operation for its format, and no test covers that refusal.
func TestEveryServingShardSupportsEveryOperation(t *testing.T) {
	for _, kind := range kv.ListOperationKinds() {
		if feature := format.GetOperationFeature(kind); !format.MinPeerVersion.Supports(feature) {
			t.Errorf("%v needs format %d, above MinPeerVersion %d; replace this test by one in which a participant without that format refuses it, as a branch and as a member",
				kind, feature, format.MinPeerVersion)
		}
	}
}
