package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// Rule: every replica and the feed have the selections in the row, whichever shard it is on.
func TestClaimRuleRowStoresItsSelections(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		feed := f.CreateFeed(kv.Feed{Name: "all"}, true, nil)
		f.waitUntil("the feed exists", func() bool { return len(feed.Consumers) > 0 })
		coaches, fares := f.createCoaches(1, 1, 6), f.createFares(0, 9)
		for shard := range keyspace.ShardID(3) {
			ticket := f.NewKey("ticket/", shard)
			f.commitOperations(2, kv.PutWithSelections(ticket, []byte("ann")), claimAdjacentSeats(coaches, 2), kv.AddFirst(fares, -2))
			f.requireBytes(ticket, fmt.Appendf(nil, "ann\n"+`[{"key":%q,"units":[%d,%d]},{"key":%q}]`, coaches[0], 2*shard, 2*shard+1, fares[1])...)
		}
	})
}

// The index of the last operation exceeds the size of the encoded selections.
func TestLongTransactionStoresItsSelectionsOnAParticipant(t *testing.T) {
	runOnce(t, newConfig(3), func(f *fixture) {
		coaches, ticket := f.createCoaches(1, 1, 1), f.NewKey("ticket/", 2)
		operations := slices.Repeat([]kv.Operation{kv.CheckAbsent(f.NewKey("closed/", 0))}, 100)
		f.commitOperations(0, append(operations, kv.PutWithSelections(ticket, nil), claimAdjacentSeats(coaches, 1))...)
		f.requireBytes(ticket, fmt.Appendf(nil, "\n"+`[{"key":%q,"units":[0]}]`, coaches[0])...)
	})
}

// Rule: no transaction reads such a row before its decision.
func TestClaimRuleRowWithSelectionsIsNotHandedOff(t *testing.T) {
	c := newDefaultConfig(3)
	runScenario(t, c, func(f *fixture) {
		coaches, ticket := f.createCoaches(1, 1, 1), f.NewKey("ticket/", 0)
		f.commitOperations(0, kv.Put(ticket, nil))
		startUpdate := func(operations ...kv.Operation) *call {
			return f.client.Transact(f.NewTransactionID(0), simulator.Transaction{Rounds: [][]string{{ticket}}, Decide: func(rows []kv.Row) []kv.Operation {
				if len(operations) > 0 {
					return operations
				}
				return []kv.Operation{kv.Put(ticket, rows[0].Value)}
			}})
		}
		// Conflicts make the row hot.
		f.AwaitCalls(startUpdate(), startUpdate(), startUpdate(), startUpdate(), startUpdate(), startUpdate())
		votes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(1))
		purchase := startUpdate(claimAdjacentSeats(coaches, 1), kv.PutWithSelections(ticket, []byte("ann")))
		f.waitForMessage(votes)
		update := startUpdate()
		f.requirePending(update)
		votes.Release()
		f.requireTrue(f.countStatus([]*call{purchase, update}, kv.StatusCommitted) == 2, "the outcomes are %+v and %+v", purchase.Outcome, update.Outcome)
		f.requireBytes(ticket, fmt.Appendf(nil, "ann\n"+`[{"key":%q,"units":[0]}]`, coaches[0])...)
	})
}

// The selections lengthen a transaction that already has almost kv.MaxTransactionBytes. The shard of its large values coordinates it, so
// the ID, the coach and the row are on other shards. The end of the scenario checks the feed and the backup.
func TestLargestTransactionStoresItsLargestSelections(t *testing.T) {
	runOnce(t, newDefaultConfig(4), func(f *fixture) {
		feed := f.CreateFeed(kv.Feed{Name: "all"}, true, nil)
		f.waitUntil("the feed exists", func() bool { return len(feed.Consumers) > 0 })
		// JSON escapes each of these characters.
		coach, ticket := "{"+f.NewKey("train", 1)+"}", f.NewKey("ticket/", 2)
		coach += strings.Repeat("\"", kv.MaxKeyBytes-len(coach))
		f.commitOperations(1, kv.Put(coach, make([]byte, kv.MaxSelectionCount*kv.MaxUnitCount)))
		operations := slices.Repeat([]kv.Operation{claimAdjacentSeats([]string{coach}, kv.MaxUnitCount)}, kv.MaxSelectionCount)
		operations = append(operations, kv.PutWithSelections(ticket, make([]byte, kv.MaxValueBytesWithSelections)))
		for valueBytes := kv.MaxValueBytes; valueBytes > 0; {
			if longer := append(slices.Clip(operations), kv.Put(f.NewKey("large/", 3), make([]byte, valueBytes))); kv.ValidateOperations(longer) == nil {
				operations = longer
			} else {
				valueBytes /= 2
			}
		}
		decisions := f.DropMessages(matchDecisions, matchToShard(2))
		outcome := f.requireStatus(f.startCommit(0, operations...), kv.StatusCommitted)
		f.crashLeader(2)
		f.crashLeader(3)
		decisions.Remove()
		expected := operations[kv.MaxSelectionCount]
		format.ResolvePut(nil, &expected, format.AppendOutcome(nil, &outcome))
		f.requireBytes(ticket, expected.Value...)
		backup := f.client.Backup()
		f.AwaitCalls(backup)
		f.requireTrue(backup.Err == nil, "the backup failed: %v", backup.Err)
	})
}
