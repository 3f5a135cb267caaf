package backup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func setClockOffsets(t *testing.T, s *cluster.Supervisor, nodes []wire.Address, offset time.Duration) {
	t.Helper()
	for _, node := range nodes {
		requireNoError(t, s.GetClient(node).SetFaults(t.Context(), admin.Faults{ClockOffset: offset}))
	}
}

// failOverWithClockOffset kills the preferred leader of the only shard, and returns the other nodes, whose wall clocks then have offset.
func failOverWithClockOffset(t *testing.T, s *cluster.Supervisor, offset time.Duration) (followers []wire.Address) {
	t.Helper()
	requireNoError(t, s.WaitForPreferredLeaders(t.Context()))
	leader := s.GetConfig().GetPreferredLeader(0)
	followers = slices.DeleteFunc(s.GetConfig().GetAllNodes(), func(node wire.Address) bool { return node == leader })
	setClockOffsets(t, s, followers, offset)
	requireNoError(t, s.Kill(leader))
	return followers
}

// The hold clock of the source is two hours behind its wall clocks, as after an outage.
func TestFastWallClocksDoNotExpireARestoredHold(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, 1)
	c := clienttest.Open(t, source.GetConfig().Path)
	followers := failOverWithClockOffset(t, source.Supervisor, -2*time.Hour)
	clienttest.Commit(t, c, kv.PutCounter("seats", 2, 0, 2))
	setClockOffsets(t, source.Supervisor, followers, 0)
	requireCommit(t, c, "cart", kv.FailureNone, kv.Add("seats", -1), kv.Hold(time.Hour))

	restored := startRestoredLayout(t, createBackup(t, source.GetConfig()), clusterfile.Layout{ShardCount: 1})
	c = clienttest.Open(t, restored.GetConfig().Path)
	// Its expiry shows that the next leader has restored the timers.
	requireCommit(t, c, "short", kv.FailureNone, kv.Add("seats", -1), kv.Hold(2*time.Second))
	failOverWithClockOffset(t, restored, 2*time.Hour)
	for state := kv.HoldActive; state != kv.HoldExpired; time.Sleep(10 * time.Millisecond) {
		if outcome, err := c.GetOutcome(t.Context(), "short"); err == nil && outcome.Hold != nil {
			state = outcome.Hold.State
		}
	}
	requireCommit(t, c, "payment", kv.FailureNone, kv.ConfirmHold("cart"))
}
