package keyspace

import (
	"strconv"
	"testing"
)

func TestOnlyTheFirstTagIsHashed(t *testing.T) {
	for key, expected := range map[string]string{
		"order/{a}": "a", "{a}{b}": "a", "x{{a}}": "{a", "x{}{a}": "x{}{a}", "x{a": "x{a", "plain": "plain",
	} {
		if GetSlot(key) != hashText(expected) {
			t.Errorf("slot of %q differs from that of %q", key, expected)
		}
	}
}

func TestOrderSharesTheShardOfItsTransactionID(t *testing.T) {
	shards := NewInitialMap(SlotCount)
	for _, id := range []string{"a", "checkout-17", "a}b", "{a}", "é"} {
		expected := shards.GetTransactionShard(id)
		if order, outcome := shards.GetShard("order/{"+id+"}"), shards.GetShard(OutcomePrefix+id); order != expected || outcome != expected {
			t.Errorf("ID %q: order on shard %d and outcome on %d, expected %d", id, order, outcome, expected)
		}
	}
}

func TestKeysSpreadEvenly(t *testing.T) {
	const shardCount, keysPerShard = 48, 2000
	var counts [shardCount]int
	for index := range shardCount * keysPerShard {
		counts[NewInitialMap(shardCount).GetShard("w/"+strconv.Itoa(index))]++
	}
	for shard, count := range counts {
		if count < keysPerShard*9/10 || count > keysPerShard*11/10 {
			t.Errorf("shard %d has %d keys, expected about %d", shard, count, keysPerShard)
		}
	}
}
