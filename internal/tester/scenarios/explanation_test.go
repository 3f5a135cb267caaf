package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// explainGuard runs a transaction that fails a guard on key. It changes no row, so the history need not record it.
func (f *fixture) explainGuard(client *simulator.Client, options session.Options, coordinator int, key string) (outcome kv.Outcome) {
	operations := []kv.Operation{kv.CheckVersion(key, kv.Version{})}
	client.GetSession().Commit(options, f.NewTransactionID(keyspace.ShardID(coordinator)), operations, func(result kv.Outcome, _ error) { outcome = result })
	f.waitUntil("the commit ends", func() bool { return outcome.Status != 0 })
	return outcome
}

// Each case delays a commit by a second in one stage, which its explanation must name.
func TestExplanationNamesTheSlowStage(t *testing.T) {
	const delay = time.Second
	// lockKey makes another transaction keep the lock of key on shard 1.
	lockKey := func(f *fixture, key string) *simcluster.Rule {
		decisions := f.DeferMessages(matchDecisions)
		f.commitOperations(2, kv.Put(key, nil))
		return decisions
	}
	for name, test := range map[string]struct {
		coordinator  int
		beginDelay   func(f *fixture, key string) *simcluster.Rule
		getStage     func(*kv.Explanation) time.Duration
		expectsBlock bool
	}{
		"own lock":         {1, lockKey, func(e *kv.Explanation) time.Duration { return e.Lock }, true},
		"participant lock": {0, lockKey, func(e *kv.Explanation) time.Duration { return e.Vote }, true},
		"slow vote": {0, func(f *fixture, _ string) *simcluster.Rule { return f.DeferMessages(simcluster.MatchName("vote")) },
			func(e *kv.Explanation) time.Duration { return e.Vote }, false},
		"slow answer": {0, func(f *fixture, _ string) *simcluster.Rule {
			return f.DeferMessages(simcluster.MatchName("commit-response"))
		},
			func(e *kv.Explanation) time.Duration { return e.Decision }, false},
		"unknown leader": {0, func(f *fixture, _ string) *simcluster.Rule {
			return f.DeferMessages(simcluster.MatchName("probe-response"))
		},
			func(e *kv.Explanation) time.Duration { return e.Client }, false},
	} {
		t.Run(name, func(t *testing.T) {
			runOnce(t, newDefaultConfig(3), func(f *fixture) {
				key, client := f.NewKey("row/", 1), f.AddClient(0)
				rule := test.beginDelay(f, key)
				f.ScheduleAction(delay, rule.Release)
				startTime := f.GetTime()
				e := f.explainGuard(client, session.Options{Explain: true}, test.coordinator, key).Explanation
				f.requireTrue(e != nil && test.getStage(e) > delay*9/10 && (f.GetTime()-startTime-e.GetTotal()).Abs() < time.Millisecond &&
					(e.BlockingKey == key) == test.expectsBlock && e.Coordinator == test.coordinator, "after %v the explanation is %+v", f.GetTime()-startTime, e)
				f.requireTrue(f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Put(key, nil)), kv.StatusCommitted).Explanation == nil, "a commit without Explain has an explanation")
			})
		})
	}
}

func TestExplanationOfATimeoutNamesTheBlockingKey(t *testing.T) {
	runOnce(t, newDefaultConfig(3), func(f *fixture) {
		key, decisions := f.NewKey("row/", 1), f.DeferMessages(matchDecisions)
		f.commitOperations(2, kv.Put(key, nil))
		e := f.explainGuard(f.client, session.Options{Explain: true, Timeout: 300 * time.Millisecond}, 1, key).Explanation
		f.requireTrue(e != nil && e.BlockingKey == key && e.Lock > 100*time.Millisecond, "the explanation is %+v, expected a wait for %s", e, key)
		decisions.Release()
	})
}
