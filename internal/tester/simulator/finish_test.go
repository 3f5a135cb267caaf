package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// After the wall clocks jump ahead, each leader logs a higher cutoff four times a second, at its own phase.
func TestShardsThatLogTheirRetentionCutoffAreIdle(t *testing.T) {
	s := NewScenario(Config{Cluster: simcluster.Config{ShardCount: 8}, Transaction: txn.Options{OutcomeRetention: 300 * time.Millisecond}})
	s.AwaitReadiness()
	s.AwaitCalls(s.AddClient(0).Commit("load", kv.Put("key", nil)))
	s.RunFor(time.Second)
	for _, node := range s.GetNodes() {
		node.SetWallClockOffset(time.Hour)
		s.RunFor(14 * time.Millisecond)
	}
	if s.RunUntil(recoveryTimeout, func() bool {
		return s.GetTime() > 4*time.Second && checkNodes(s.GetNodes(), s.checkLogIsApplied) == nil
	}) {
		t.Fatal("all logs are applied at one instant, expected an unapplied cutoff on some shard at all times")
	}
	if audits := s.awaitIdleness(); s.Err() != nil || len(audits) != len(s.GetNodes()) {
		t.Errorf("%d audits and the error %v, expected %d and none", len(audits), s.Err(), len(s.GetNodes()))
	}
}

func TestFollowerThatLacksAnEntryIsNotIdle(t *testing.T) {
	s, client, keys := startScenario(t)
	s.RunFor(time.Second)
	follower := s.GetGroup(1)[0]
	s.IsolateNodes(follower.Address)
	s.AwaitCalls(client.Commit(s.NewTransactionID(1), kv.Add(keys[1], 1)))
	s.awaitIdleness()
	if expected := fmt.Sprintf("node %v has applied index", follower.Address); !strings.Contains(fmt.Sprint(s.Err()), expected) {
		t.Errorf("error is %v, expected %q", s.Err(), expected)
	}
}

func TestErasureCheckFindsADeletedValueInAFeed(t *testing.T) {
	s := NewScenario(Config{Cluster: simcluster.Config{ShardCount: 1}, Transaction: txn.Options{ErasureTime: time.Minute}})
	s.AwaitReadiness()
	client, feed := s.AddClient(0), s.CreateFeed(kv.Feed{Name: "all"}, false, nil)
	s.RunUntil(recoveryTimeout, func() bool { return feed.Consumers != nil })
	for index, operation := range []kv.Operation{kv.Put("key", new(workload).newMixedValue()), kv.Delete("key")} {
		s.AwaitCalls(client.Commit(fmt.Sprint("t", index), operation))
		s.RunFor(time.Second)
		if s.checkErasure(); strings.Contains(fmt.Sprint(s.Err()), "has the deleted value") != (operation.Kind == kv.OperationDelete) {
			t.Errorf("after the %v the error is %v, expected one only after the deletion", operation.Kind, s.Err())
		}
	}
}
