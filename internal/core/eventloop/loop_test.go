package eventloop_test

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

func startScenario(t *testing.T, config simcluster.Config) *simulator.Scenario {
	config.ShardCount = 1
	s := simulator.NewScenario(simulator.Config{Cluster: config})
	s.AwaitReadiness()
	s.RunFor(time.Second)
	t.Cleanup(func() {
		if err := s.Err(); err != nil {
			t.Error(err)
		}
	})
	return s
}

func TestRequestNeedsTheRoleOfItsMethod(t *testing.T) {
	s := startScenario(t, simcluster.Config{})
	client, key := s.AddClient(0), s.NewKey("counter", 0)
	client.Role = wire.RoleRead
	denied := client.Commit("denied", kv.PutCounter(key, 1, 0, 1))
	s.AwaitCalls(denied)
	read := client.Read(key)
	s.AwaitCalls(read)
	if denied.Err == nil || read.Err != nil || read.Rows[0].Counter != 0 {
		t.Errorf("read role: commit error %v, read error %v and rows %v; expected a denied commit and an absent row", denied.Err, read.Err, read.Rows)
	}
}

func TestLeaderThatCannotCommitLogsWhyItDoesNotServe(t *testing.T) {
	const warning = "the leader has not begun to serve"
	var trace strings.Builder
	s := startScenario(t, simcluster.Config{Trace: &trace})
	rule := s.DropMessages(simcluster.MatchName("MsgApp"))
	leader := s.FindLeader(0)
	leader.Crash()
	leader.Start()
	s.RunFor(8 * time.Second)
	if count := strings.Count(trace.String(), warning); count != 1 || !strings.Contains(trace.String(), `is known to be committed" last_index=`) {
		t.Fatalf("%d warnings after 8 s without appends, expected one that names the missing commit", count)
	}
	rule.Remove()
	s.RunFor(10 * time.Second)
	if count := strings.Count(trace.String(), warning); count != 1 {
		t.Errorf("%d warnings after the appends have resumed, expected only the first", count)
	}
}
