package checker

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

var slotShards = keyspace.NewInitialMap(keyspace.SlotCount)

// newOutage returns an outage of the set of the shards of keys. Times are in milliseconds.
func newOutage(start, end int, keys ...string) history.Outage {
	var shards []keyspace.ShardID
	for _, key := range keys {
		shards = append(shards, slotShards.GetShard(key))
	}
	period := newInterval(start, end)
	return history.Outage{Start: period.Invoked, End: period.Completed, ShardSets: [][]keyspace.ShardID{shards}}
}

func TestCommitWithinAConfirmedOutageViolatesMajorities(t *testing.T) {
	for _, c := range []struct {
		name     string
		outages  []history.Outage
		expected Verdict
	}{
		{"shard of a key", []history.Outage{newOutage(5, 25, "wallet/0")}, VerdictFail},
		{"partition between its shards", []history.Outage{newOutage(5, 25, "wallet/0", "wallet/1")}, VerdictFail},
		{"consecutive outages of two shards", []history.Outage{newOutage(5, 15, "wallet/0"), newOutage(15, 25, "wallet/1")}, VerdictNotExercised},
		{"interrupted outage", []history.Outage{newOutage(5, 14, "wallet/0"), newOutage(15, 25, "wallet/0")}, VerdictNotExercised},
		{"vote before the outage", []history.Outage{newOutage(11, 25, "wallet/0")}, VerdictNotExercised},
		{"another shard", []history.Outage{newOutage(5, 25, "other")}, VerdictNotExercised},
		{"shard of the ID", []history.Outage{newOutage(5, 25, "{t}")}, VerdictFail},
	} {
		b := newBuilder()
		b.addTransfer()
		b.Metadata.ShardCount, b.Metadata.ConfirmedOutages = slotShards.GetShardCount(), c.outages
		if property := Check(history.Merge(b.finishHistory()), Options{}).Properties[PropertyMajorities]; property.Verdict != c.expected {
			t.Errorf("%s: the property is %+v, expected %s", c.name, property, c.expected)
		}
	}
}

func TestStallDuringAnOutageOfAnotherShardViolatesIsolation(t *testing.T) {
	addition, ample := kv.Add("hot", -1), int64(1000)
	for _, c := range []struct {
		name string
		// inDoubt belongs to a transaction that also needs the unreachable shard.
		inDoubt      kv.Operation
		seatCount    int64
		refusal      kv.RefusalReason
		stallSeconds int
		faultNodes   []string
		expected     Verdict
	}{
		{"timeouts", addition, ample, kv.RefusalTimeout, 12, nil, VerdictFail},
		{"timeouts within the limit", addition, ample, kv.RefusalTimeout, 9, nil, VerdictPass},
		{"timeouts behind a lock in doubt", kv.Delete("hot"), ample, kv.RefusalTimeout, 12, nil, VerdictFail},
		{"fault on a replica of the key", addition, ample, kv.RefusalTimeout, 12, []string{fmt.Sprintf("%d.0", slotShards.GetShard("hot"))}, VerdictNotExercised},
		{"overload of one key", addition, ample, kv.RefusalOverloaded, 12, nil, VerdictPass},
		{"lock in doubt", kv.Delete("hot"), ample, kv.RefusalInDoubt, 12, nil, VerdictPass},
		{"last unit in doubt", addition, 1, kv.RefusalInDoubt, 12, nil, VerdictPass},
		{"spare unit in doubt", addition, ample, kv.RefusalInDoubt, 12, nil, VerdictFail},
		{"another key in doubt", kv.Delete("seat"), 1, kv.RefusalInDoubt, 12, nil, VerdictFail},
	} {
		b := newBuilder()
		b.Metadata.ShardCount, b.Metadata.Outages = slotShards.GetShardCount(), []history.Outage{newOutage(1000, 9000, "other"), newOutage(9000, 16000, "other")}
		if c.faultNodes != nil {
			b.AddFault(history.Fault{Kind: "kill", Nodes: c.faultNodes, End: 16 * time.Second})
		}
		b.recorder.RecordInitialRow("hot", newCounter(c.seatCount, 0, 0))
		b.addCommit(990, 2000, "t", unknownOutcome, c.inDoubt, kv.Put("other", nil))
		for invoked := 1000; invoked < 16000; invoked += 100 {
			outcome := newCommitted(uint64(invoked))
			if invoked <= 1000*(1+c.stallSeconds) {
				outcome = kv.Outcome{Status: kv.StatusRefused, Refusal: c.refusal}
			}
			b.addCommit(invoked, invoked+10, fmt.Sprint("purchase", invoked), outcome, addition)
			// The shard of the key keeps serving.
			b.addCommit(invoked, invoked+10, fmt.Sprint("put", invoked), newCommitted(uint64(invoked+1)), kv.Put("{hot}/neighbor", nil))
		}
		if property := Check(b.finishHistory(), Options{}).Properties[PropertyIsolation]; property.Verdict != c.expected {
			t.Errorf("%s: the property is %+v, expected %s", c.name, property, c.expected)
		}
	}
}

func TestRareSuccessesDoNotEndAStall(t *testing.T) {
	for _, c := range []struct {
		name                           string
		refusal                        kv.RefusalReason
		callIntervalMS, servedInterval int
		expected                       Verdict
	}{
		{"unreachable, one commit in 2 s", kv.RefusalUnreachable, 100, 20, VerdictFail},
		{"unreachable, one commit in five calls", kv.RefusalUnreachable, 100, 5, VerdictPass},
		{"timeouts, one commit in 2 s", kv.RefusalTimeout, 10, 200, VerdictFail},
		{"timeouts of a rarely used key", kv.RefusalTimeout, 100, 20, VerdictPass},
		{"timeouts of an overloaded row with five commits a second", kv.RefusalTimeout, 2, 100, VerdictPass},
	} {
		b := newBuilder()
		b.Metadata.ShardCount, b.Metadata.Outages = slotShards.GetShardCount(), []history.Outage{newOutage(1000, 16000, "other")}
		b.recorder.RecordInitialRow("hot", newCounter(1000, 0, 0))
		for invoked := 1000; invoked < 16000; invoked += c.callIntervalMS {
			outcome := kv.Outcome{Status: kv.StatusRefused, Refusal: c.refusal}
			if invoked/c.callIntervalMS%c.servedInterval == 0 {
				outcome = newCommitted(uint64(invoked))
			}
			b.addCommit(invoked, invoked+1, fmt.Sprint("purchase", invoked), outcome, kv.Add("hot", -1))
		}
		if property := Check(b.finishHistory(), Options{}).Properties[PropertyIsolation]; property.Verdict != c.expected {
			t.Errorf("%s: the property is %+v, expected %s", c.name, property, c.expected)
		}
	}
}

func TestOutageOfTheAPINodesExcusesAStall(t *testing.T) {
	for key, expected := range map[string]Verdict{"hot": VerdictNotExercised, "other": VerdictFail} {
		b := newBuilder()
		b.Metadata.ShardCount, b.Metadata.Outages = slotShards.GetShardCount(), []history.Outage{newOutage(1000, 16000, "other")}
		b.Metadata.APIOutages = []history.Outage{newOutage(1000, 16000, key)}
		for invoked := 1000; invoked < 16000; invoked += 100 {
			b.addCommit(invoked, invoked+1, fmt.Sprint("{hot}", invoked), kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalTimeout}, kv.Add("hot", -1))
		}
		if property := Check(history.Merge(b.finishHistory()), Options{}).Properties[PropertyIsolation]; property.Verdict != expected {
			t.Errorf("API outage of the shard of %q: the property is %+v, expected %s", key, property, expected)
		}
	}
}

func TestDecidedTransactionExplainsNoLaterRefusal(t *testing.T) {
	unrelated := newOutage(40_000, 55_000, "unrelated")
	for _, c := range []struct {
		name     string
		outages  []history.Outage
		expected Verdict
	}{
		{"outage that has ended", []history.Outage{newOutage(1000, 5000, "other"), unrelated}, VerdictFail},
		{"outage long after the call", []history.Outage{newOutage(40_000, 55_000, "other")}, VerdictFail},
		{"outage soon after the call", []history.Outage{newOutage(11_000, 55_000, "other")}, VerdictPass},
		{"outage with a short interruption", []history.Outage{newOutage(1000, 31_000, "other"), newOutage(40_000, 55_000, "other")}, VerdictPass},
	} {
		for _, inDoubt := range []kv.Operation{kv.Delete("hot"), kv.Add("hot", -1)} {
			b := newBuilder()
			b.Metadata.ShardCount, b.Metadata.Outages = slotShards.GetShardCount(), c.outages
			b.recorder.RecordInitialRow("hot", newCounter(1, 0, 0))
			b.addCommit(990, 2000, "t", unknownOutcome, inDoubt, kv.Put("other", nil))
			for invoked := 40_000; invoked < 55_000; invoked += 100 {
				b.addCommit(invoked, invoked+10, fmt.Sprint("order", invoked), kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalInDoubt}, kv.Add("hot", -1))
			}
			if property := Check(b.finishHistory(), Options{}).Properties[PropertyIsolation]; property.Verdict != c.expected {
				t.Errorf("%s, %v: the property is %+v, expected %s", c.name, inDoubt.Kind, property, c.expected)
			}
		}
	}
}

// The transfer lasts from 10 to 20 ms. Its key moves from the shard former to the shard later.
func TestMajoritiesFollowAMigratedSlot(t *testing.T) {
	former, later := slotShards.GetShard("wallet/0"), slotShards.GetShard("other")
	migrated, err := slotShards.WithMigration(1, keyspace.NewSlotSet(keyspace.GetSlot("wallet/0")), later)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		migration   history.Interval
		unreachable keyspace.ShardID
		expected    Verdict
	}{
		{newInterval(1, 4), former, VerdictNotExercised}, {newInterval(1, 4), later, VerdictFail},
		{newInterval(1, 15), former, VerdictNotExercised}, {newInterval(1, 15), later, VerdictNotExercised},
		{newInterval(30, 40), former, VerdictFail}, {newInterval(30, 40), later, VerdictNotExercised},
	} {
		b, outage := newBuilder(), newOutage(5, 25)
		b.addTransfer()
		outage.ShardSets = [][]keyspace.ShardID{{c.unreachable}}
		b.Metadata.ShardCount, b.Metadata.ConfirmedOutages = slotShards.GetShardCount(), []history.Outage{outage}
		b.AddResharding(history.Resharding{Start: c.migration.Invoked, End: c.migration.Completed, SlotMap: migrated})
		if property := Check(history.Merge(b.finishHistory()), Options{}).Properties[PropertyMajorities]; property.Verdict != c.expected {
			t.Errorf("migration %v, outage of shard %d: the property is %+v, expected %s", c.migration, c.unreachable, property, c.expected)
		}
	}
}
