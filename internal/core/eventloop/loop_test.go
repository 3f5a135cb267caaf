package eventloop_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/eventloop"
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

// A paced leader sends an entry at the end of one iteration, and then pauses. In the next iteration it
// holds all other output until the commit, or until twice the pace after the previous iteration.
func TestPacedLeaderHoldsOutputForACommit(t *testing.T) {
	const pace = 10 * time.Millisecond
	for name, c := range map[string]struct{ commitDelay, expectedDelay time.Duration }{
		"commit during the pause": {commitDelay: pace / 2, expectedDelay: pace},
		"commit during the wait":  {commitDelay: 3 * pace / 2, expectedDelay: 3 * pace / 2},
		"commit after the wait":   {commitDelay: 3 * pace, expectedDelay: 2 * pace},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, simcluster.Config{Pacing: eventloop.PacingOptions{MinPace: pace}})
			leader, writer, denied := s.FindLeader(0), s.AddClient(0), s.AddClient(0)
			s.AwaitCalls(writer.Commit("first", kv.PutCounter("first", 1, 0, 1)))
			s.RunFor(time.Second)
			appends := s.ObserveMessages(simcluster.MatchFrom(leader.Address), simcluster.MatchName("MsgApp"))
			acknowledgements := s.HoldMessages(simcluster.MatchTo(leader.Address), simcluster.MatchName("MsgAppResp"))
			writer.Commit("second", kv.PutCounter("second", 1, 0, 1))
			s.RunUntil(time.Second, func() bool { return len(appends.Messages) > 0 })
			proposalTime := s.GetTime()
			s.ScheduleAction(c.commitDelay, acknowledgements.Release)

			// The response to a denied request does not depend on the commit.
			denied.Role = wire.RoleNone
			denied.Read("first")
			responses := s.ObserveMessages(simcluster.MatchFrom(leader.Address), simcluster.MatchTo(denied.Address))
			s.RunUntil(time.Second, func() bool { return len(responses.Messages) > 0 })
			if delay := s.GetTime() - proposalTime; (delay - c.expectedDelay).Abs() > pace/10 {
				t.Errorf("the response left %v after the proposal, expected %v", delay, c.expectedDelay)
			}
		})
	}
}
