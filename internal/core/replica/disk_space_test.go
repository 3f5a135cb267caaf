package replica_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

func TestLeaderServesOnlyWithAQuorumThatHasSpace(t *testing.T) {
	for name, c := range map[string]struct {
		full, crashed []int
		keepsLeader   bool
	}{
		"leader":                  {full: []int{0}, keepsLeader: true},
		"follower":                {full: []int{1}, keepsLeader: true},
		"all":                     {full: []int{0, 1, 2}},
		"both followers":          {full: []int{1, 2}},
		"leader and follower":     {full: []int{0, 2}},
		"follower, other crashed": {full: []int{1}, crashed: []int{2}},
		"leader, other crashed":   {full: []int{0}, crashed: []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			g.startLoad(4 * time.Millisecond)
			for _, replica := range c.full {
				g.nodes[replica].SetDiskFull(true)
			}
			for _, replica := range c.crashed {
				g.nodes[replica].Crash()
			}
			if g.RunFor(time.Second); !c.keepsLeader {
				g.expectNoLeader(20 * time.Second)
			} else if stall := g.measureLongestStall(10 * time.Second); stall > 100*time.Millisecond {
				t.Errorf("longest stall is %v, expected at most 100ms", stall)
			}
			for _, replica := range c.full {
				if !g.nodes[replica].Replica.IsBlockedByFullDisk() {
					t.Errorf("replica %d has status %+v, expected to be blocked by its disk", replica, g.nodes[replica].GetStatus())
				}
				g.nodes[replica].SetDiskFull(false)
			}
			for _, replica := range c.crashed {
				g.nodes[replica].Start()
			}
			g.waitForAnyLeader()
			g.expectConvergence()
		})
	}
}
