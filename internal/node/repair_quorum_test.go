package node

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/node/admin"
)

func TestOnlyADamagedPeerCompletesAQuorumBeforeItHasAppliedItsLog(t *testing.T) {
	for name, test := range map[string]struct {
		isOnlyApplying, isRepairing bool
		damage                      string
		expected                    bool
	}{
		"damaged and applying":       {isOnlyApplying: true, damage: "corrupt", expected: true},
		"intact and applying":        {isOnlyApplying: true},
		"damaged and behind":         {damage: "corrupt"},
		"damaged and about to start": {isOnlyApplying: true, isRepairing: true, damage: "corrupt"},
	} {
		var peer admin.Status
		peer.HasRejoined, peer.IsOnlyApplying = true, test.isOnlyApplying
		peer.FileScrub.Damage, peer.FileScrub.IsRepairing = test.damage, test.isRepairing
		if actual := completesQuorum(&peer); actual != test.expected {
			t.Errorf("%s: completesQuorum is %t, expected %t", name, actual, test.expected)
		}
		if peer.SetUnready("the disk is full"); completesQuorum(&peer) {
			t.Errorf("%s: a peer with a full disk completes a quorum", name)
		}
	}
}
