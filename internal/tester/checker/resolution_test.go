package checker

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

func TestOnlyAnOutageOfItsShardsExcusesALateResolution(t *testing.T) {
	shardMap := keyspace.NewInitialMap(keyspace.SlotCount)
	ownShard, keyShard, otherShard := shardMap.GetTransactionShard("t"), shardMap.GetShard(transfer[0].Key), shardMap.GetShard("other")
	for _, c := range []struct {
		name      string
		shardSets [][]keyspace.ShardID
		expected  time.Duration
	}{
		{"fault on a minority", nil, 18 * time.Second},
		{"outage of another shard", [][]keyspace.ShardID{{otherShard}}, 18 * time.Second},
		{"partition from another shard", [][]keyspace.ShardID{{ownShard, otherShard}}, 18 * time.Second},
		{"outage of the shard of the ID", [][]keyspace.ShardID{{otherShard}, {ownShard}}, 9 * time.Second},
		{"outage of the shard of a key", [][]keyspace.ShardID{{keyShard}}, 9 * time.Second},
		{"partition between its shards", [][]keyspace.ShardID{{ownShard, keyShard}}, 9 * time.Second},
	} {
		b := newBuilder()
		b.AddFault(history.Fault{Kind: "kill", Nodes: []string{"1.2"}, Start: 9 * time.Second, End: 10 * time.Second})
		// The outage includes the restart, which the fault does not.
		b.Metadata.ShardCount, b.Metadata.Outages = shardMap.GetShardCount(), []history.Outage{{Start: 9 * time.Second, End: 12 * time.Second, ShardSets: c.shardSets}}
		b.addCommit(10, 20, "t", unknownOutcome, transfer...)
		b.addQuery(1000, 19000, true, kv.Outcome{Status: kv.StatusAborted, Timestamp: 5})
		result := Check(b.finishHistory(), Options{})
		if verdict := result.Properties[PropertyResolution].Verdict; result.MaxResolveAfterHeal != c.expected || (verdict == VerdictFail) != (c.expected > MaxResolveAfterHeal) {
			t.Errorf("%s: MaxResolveAfterHeal is %v with the verdict %s, expected %v", c.name, result.MaxResolveAfterHeal, verdict, c.expected)
		}
	}
}

func TestResolutionDuringExternalFaultsIsNotExercised(t *testing.T) {
	b := newBuilder()
	b.AddFault(history.Fault{Kind: history.ExternalFaultKind, End: time.Minute})
	b.addCommit(10, 20, "t", unknownOutcome, transfer...)
	b.addQuery(30, 20000, true, kv.Outcome{Status: kv.StatusAborted, Timestamp: 5})
	if property := Check(b.finishHistory(), Options{}).Properties[PropertyResolution]; property.Verdict != VerdictNotExercised {
		t.Errorf("the property is %+v, expected %s", property, VerdictNotExercised)
	}
}

func TestLateResolutionWithinTheGeneratorLagIsInconclusive(t *testing.T) {
	for lag, expected := range map[time.Duration]Verdict{0: VerdictFail, time.Second: VerdictFail, 3 * time.Second: VerdictInconclusive} {
		b := newBuilder()
		b.Metadata.MaxGeneratorLag = lag
		b.addCommit(10, 20, "t", unknownOutcome, transfer...)
		b.addQuery(30, 12000, true, kv.Outcome{Status: kv.StatusAborted, Timestamp: 5})
		if result := Check(history.Merge(b.finishHistory()), Options{}); result.Verdict != expected || result.Properties[PropertyResolution].Verdict != expected {
			t.Errorf("with a lag of %v the result is %v, expected %s", lag, result.Err(), expected)
		}
	}
}

func TestShardWithoutAuditsIsInconclusive(t *testing.T) {
	b := newBuilder()
	b.Metadata.ShardCount = 2
	for replica := range replicasPerShard {
		b.AddAudit(history.Audit{Replica: replica})
	}
	result := Check(history.Merge(b.finishHistory()), Options{})
	if result.Verdict != VerdictInconclusive || !strings.Contains(result.Err().Error(), "only 0 of the 3 replicas of shard 1") {
		t.Errorf("result is %v, expected inconclusive because of shard 1", result.Err())
	}
}
