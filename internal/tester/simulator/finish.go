package simulator

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// FinishScenario heals the cluster, resolves every transaction ID, waits until no lock is left, reads the
// final state and checks the history. It returns the first violation of the whole scenario.
func (s *Scenario) FinishScenario() error {
	s.recoverFromFaults()
	return s.checkHistory()
}

// checkHistory is the part of Finish that follows the recovery.
func (s *Scenario) checkHistory() error {
	for _, client := range s.clients {
		s.AwaitCalls(append([]*Call(nil), client.pending...)...)
	}
	s.resolveTransactions()
	s.awaitHoldEnds()
	s.finishFeeds()
	s.AwaitDelayedMessages()
	// The last of them has arrived, but its receiver may not have processed it.
	s.RunFor(pollInterval)
	s.AwaitPurges()
	s.awaitIdleness()
	s.recordFinalState()
	audits := s.awaitIdleness()
	s.checkErasure()
	if err := s.Err(); err != nil {
		return err
	}
	s.history.Metadata.ShardCount = s.GetGroupCount()
	for shard := range keyspace.ShardID(s.GetGroupCount()) {
		s.history.Metadata.HasAcceptedLoss = s.history.Metadata.HasAcceptedLoss || s.GetRecoveryEpoch(shard) > 0
	}
	for _, audit := range audits {
		s.history.AddAudit(audit)
	}
	s.archive.recordUnknownCalls()
	for _, call := range s.releases {
		call.record()
	}
	return checker.Check(s.history, checker.Options{WorkerCount: 1, CrossCheck: s.config.CrossCheck}).Err()
}

func (s *Scenario) recoverFromFaults() {
	s.HealFaults()
	s.history.AddFault(history.Fault{Kind: "simulated faults", End: s.takeHistoryTime()})
	s.resolveTransactions()
	s.AwaitReadiness()
	s.FinishUpgrade(recoveryTimeout)
}

// resolveTransactions requires every ID to have a final outcome within recoveryTimeout.
func (s *Scenario) resolveTransactions() {
	client, deadline := s.AddClient(0), s.GetTime()+recoveryTimeout
	for s.Err() == nil {
		client.Timeout = deadline - s.GetTime()
		var calls []*Call
		for _, transactionID := range s.transactionIDs {
			if s.statuses[transactionID].IsFinal() {
				continue
			}
			if client.Timeout <= 0 {
				s.Fail(fmt.Errorf("liveness: transaction %s did not resolve within %v of healing", transactionID, recoveryTimeout))
				return
			}
			calls = append(calls, client.ResolveOutcome(transactionID))
		}
		if len(calls) == 0 {
			return
		}
		s.AwaitCalls(calls...)
		s.RunFor(pollInterval)
	}
}

// awaitIdleness runs until all nodes pass checkIdleness for a period in which each shard has an instant at which its
// replicas have applied its whole log. It returns the audits of those instants. They may differ between shards,
// because each leader logs the cutoff of outcome retention periodically, and its followers apply that at the next heartbeat.
func (s *Scenario) awaitIdleness() []history.Audit {
	shardAudits := make([][]history.Audit, s.GetGroupCount())
	s.pollCluster(func() (lagErr error) {
		if err := checkNodes(s.GetNodes(), s.checkIdleness); err != nil {
			clear(shardAudits)
			return err
		}
		for shard := range shardAudits {
			group := s.GetGroup(keyspace.ShardID(shard))
			if err := checkNodes(group, s.checkLogIsApplied); err == nil {
				shardAudits[shard] = takeAudits(group)
			} else if shardAudits[shard] == nil {
				lagErr = err
			}
		}
		return lagErr
	})
	return slices.Concat(shardAudits...)
}

// checkLogIsApplied requires that the shard of node has a leader.
func (s *Scenario) checkLogIsApplied(node *simcluster.Node) error {
	if applied, last := node.Replica.GetAppliedIndex(), s.FindLeader(node.Address.GetShard()).GetStatus().LastIndex; applied != last {
		return fmt.Errorf("has applied index %d, and its leader's log ends at %d", applied, last)
	}
	return nil
}

// checkIdleness passes if node has a leader, and holds nothing of any transaction.
func (s *Scenario) checkIdleness(node *simcluster.Node) error {
	if s.FindLeader(node.Address.GetShard()) == nil {
		return errors.New("has no leader")
	}
	status := GetEngineStatus(node)
	if status.LockCount+status.WaiterCount+status.PreparedCount+status.DecisionCount+status.ActiveCount+status.QueuedCount > 0 {
		return fmt.Errorf("has %d locks, %d waiters, %d prepare records, %d decision records and %d transactions",
			status.LockCount, status.WaiterCount, status.PreparedCount, status.DecisionCount, status.ActiveCount+status.QueuedCount)
	}
	if status.FeedChunkCount > 0 {
		return fmt.Errorf("has %d feed chunks, although every feed is acknowledged or expired", status.FeedChunkCount)
	}
	return nil
}

// recordFinalState scans all rows, and reads the bounds of the counters, which must now be exact.
func (s *Scenario) recordFinalState() {
	client := s.AddClient(0)
	var counterKeys []string
	for request := (session.ScanRequest{}); ; {
		call := client.Scan(request)
		if !s.expectAnswers(call) {
			return
		}
		for _, entry := range call.Page.Entries {
			s.recorder.RecordFinalRow(entry.Key, entry.Row)
			if entry.Row.Kind == kv.RowCounter {
				counterKeys = append(counterKeys, entry.Key)
			}
		}
		if request.StartAfter = call.Page.NextStartAfter; request.StartAfter == "" {
			break
		}
	}
	s.history.MarkFinalStateComplete()
	if len(counterKeys) > 0 {
		s.expectAnswers(client.readBounds(counterKeys, true))
	}
}

// expectAnswers waits for calls to a healthy cluster. It is a violation if one is refused or unknown.
func (s *Scenario) expectAnswers(calls ...*Call) bool {
	s.AwaitCalls(calls...)
	for _, call := range calls {
		_, isRefused := errors.AsType[*session.RefusedError](call.Err)
		// A Transact that declines after a change of leader cannot know the outcome of its earlier attempt.
		isUnknown := call.Outcome.Status == kv.StatusUnknown && !call.isDeclined
		if (isRefused || isUnknown || call.Outcome.Status == kv.StatusRefused) && !errors.Is(call.Err, session.ErrIDExpired) {
			s.Fail(fmt.Errorf("liveness: with a healthy majority, %s ended with status %v, refusal %v and error %q",
				call.name, call.Outcome.Status, call.Outcome.Refusal, fmt.Sprint(call.Err)))
		}
	}
	return s.Err() == nil
}

func takeAudits(nodes []*simcluster.Node) (audits []history.Audit) {
	for _, node := range nodes {
		status := GetEngineStatus(node)
		node.Store.BeginDigest(node.Replica.GetAppliedIndex(), func(digest rowstore.Digest) {
			audits = append(audits, history.Audit{
				Shard: int(node.Address.GetShard()), Replica: node.Address.GetReplica(),
				AppliedIndex: digest.AppliedIndex, Digest: strconv.FormatUint(digest.Hash, 16),
				LockCount: status.LockCount + status.WaiterCount, PreparedCount: status.PreparedCount, DecisionCount: status.DecisionCount,
			})
		})
	}
	return audits
}
