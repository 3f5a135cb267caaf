package simulator

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func TestSeedsPass(t *testing.T) {
	const runCount = 500
	totals, failures := RunSeeds(t.Context(), Batch{FirstSeed: 1, RunCount: runCount})
	for _, failure := range failures {
		t.Errorf("repeat with: puckett simulate --seed %d --trace\n%v", failure.Seed, failure.Err)
	}
	if totals.RunCount != runCount || totals.FaultCount < runCount || totals.CallCount < runCount {
		t.Errorf("totals are %+v, expected %d runs with faults and calls", totals, runCount)
	}
	if min(totals.OneRoundCount, totals.CommitCount-totals.OneRoundCount) < totals.CommitCount/10 || totals.RecoveryCount < runCount/10 {
		t.Errorf("totals are %+v, expected a tenth of the commits on each path, and a recovery in every tenth run", totals)
	}
	if h := totals.Holds; min(h.ExtendedCount, h.ConfirmedCount, h.ReleasedCount, h.ExpiredCount, h.FailedReversalCount) < runCount/20 {
		t.Errorf("hold totals are %+v, expected %d runs to reach each end often", h, runCount)
	}
	if totals.MemberCount < 20*runCount {
		t.Errorf("%d runs had %d members of groups, expected at least 20 in a run", runCount, totals.MemberCount)
	}
	if totals.EarlyCommitCount < runCount/2 {
		t.Errorf("%d runs had %d early commits, expected at least one in two runs", runCount, totals.EarlyCommitCount)
	}
	if totals.PassedDryRunCount < runCount/4 {
		t.Errorf("%d runs had %d passed trials, expected at least one in four runs", runCount, totals.PassedDryRunCount)
	}
	if totals.GroupedReturnCount < runCount/4 {
		t.Errorf("%d runs had %d grouped returns, expected at least one in four runs", runCount, totals.GroupedReturnCount)
	}
	if totals.DeferredPrepareCount < runCount/2 {
		t.Errorf("%d runs deferred %d prepares, expected at least one in two runs", runCount, totals.DeferredPrepareCount)
	}
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	hashes := map[uint64]bool{}
	for seed := range uint64(40) {
		var first, second bytes.Buffer
		traced, untraced := Run(seed, &first), Run(seed, nil)
		Run(seed, &second)
		if !bytes.Equal(first.Bytes(), second.Bytes()) || traced.TraceHash != untraced.TraceHash {
			t.Fatalf("seed %d gave different traces", seed)
		}
		if hashes[traced.TraceHash] {
			t.Fatalf("seed %d repeated the trace of another seed", seed)
		}
		hashes[traced.TraceHash] = true
	}
}

func TestCanceledBatchStops(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	totals, _ := RunSeeds(ctx, Batch{RunCount: 1 << 40, WorkerCount: 1, OnResult: func(Result) { cancel() }})
	if totals.RunCount != 1 {
		t.Errorf("%d runs, expected 1", totals.RunCount)
	}
}

// startScenario returns two ready shards, with a counter of 3 on each.
func startScenario(t *testing.T) (s *Scenario, client *Client, keys []string) {
	t.Helper()
	s = NewScenario(Config{Cluster: simcluster.Config{ShardCount: 2}})
	s.AwaitReadiness()
	client, keys = s.AddClient(0), []string{s.NewKey("k", 0), s.NewKey("k", 1)}
	if !s.expectAnswers(client.Commit("load", kv.PutCounter(keys[0], 3, 0, 100), kv.PutCounter(keys[1], 3, 0, 100))) {
		t.Fatal(s.Err())
	}
	s.RunFor(100 * time.Millisecond)
	return s, client, keys
}

func TestLossOutsideTheFaultModelFails(t *testing.T) {
	s, client, keys := startScenario(t)
	var disks []simcluster.Disk
	for _, node := range s.GetGroup(0) {
		disks = append(disks, node.CopyDisk())
	}
	s.AwaitCalls(client.Commit(s.NewTransactionID(0), kv.Add(keys[0], 1)))
	for index, node := range s.GetGroup(0) {
		node.RestoreDisk(disks[index])
	}
	if s.FinishScenario() == nil {
		t.Error("the scenario passed although all three replicas lost a commit")
	}
}

func TestDeclinedTransactionNeverSeesHalfOfAnother(t *testing.T) {
	s, writer, keys := startScenario(t)
	// The writer holds the first key, and its prepare has not reached the shard of the second.
	prepares := s.DeferMessages(simcluster.MatchName("prepare"))
	write := writer.Transact(s.NewTransactionID(0), Transaction{
		Rounds: [][]string{keys[:1]},
		Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Add(keys[0], -1), kv.Add(keys[1], 1)} },
	})
	s.RunFor(5 * time.Millisecond)

	validations := s.DeferMessages(simcluster.MatchName("validate-request"), simcluster.MatchTo(s.FindLeader(0).Address))
	read := s.AddClient(0).Transact(s.NewTransactionID(0), Transaction{
		Rounds: [][]string{keys}, Decide: func([]kv.Row) []kv.Operation { return nil },
	})
	s.RunFor(10 * time.Millisecond)
	prepares.Release()
	s.AwaitCalls(write)
	validations.Release()
	s.AwaitCalls(read)
	if !errors.Is(read.Err, ErrDeclined) || read.Rows[0].Counter+read.Rows[1].Counter != 6 {
		t.Errorf("the reader ended with error %v and rows %v, expected to decline with a sum of 6", read.Err, read.Rows)
	}
	if err := s.FinishScenario(); err != nil {
		t.Error(err)
	}
}

func TestWoundedIncreaseDoesNotOvertakeOlderDecrease(t *testing.T) {
	s, older, keys := startScenario(t)
	// The older transaction holds the second key. Whether it can take 4 from the first depends on
	// the younger one, which waits for the second key.
	prepares := s.DeferMessages(simcluster.MatchName("prepare"))
	first := older.Commit(s.NewTransactionID(1), kv.PutCounter(keys[1], 5, 0, 100), kv.Add(keys[0], -4))
	s.RunFor(5 * time.Millisecond)
	second := s.AddClient(0).Commit(s.NewTransactionID(0), kv.Add(keys[0], 2), kv.Add(keys[1], 1))
	s.RunFor(5 * time.Millisecond)
	prepares.Release()
	s.RunFor(100 * time.Millisecond)
	if first.Outcome.Status != kv.StatusRejected || second.Outcome.Status != kv.StatusCommitted {
		t.Errorf("outcomes are %+v and %+v, expected a rejection and a commit", first.Outcome, second.Outcome)
	}
	if err := s.FinishScenario(); err != nil {
		t.Error(err)
	}
}
