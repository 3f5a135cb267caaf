package keyspace

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

func mustParseSlotSet(tb testing.TB, text string) *SlotSet {
	tb.Helper()
	slots, err := ParseSlotSet(text)
	if err != nil {
		tb.Fatal(err)
	}
	return slots
}

func mustMigrateSlots(tb testing.TB, m Map, id MigrationID, slots string, target ShardID) Map {
	tb.Helper()
	migrated, err := m.WithMigration(id, mustParseSlotSet(tb, slots), target)
	if err != nil {
		tb.Fatal(err)
	}
	return migrated
}

func mustSetShardCount(tb testing.TB, m Map, shardCount int) Map {
	tb.Helper()
	resized, err := m.WithShardCount(shardCount)
	if err != nil {
		tb.Fatal(err)
	}
	return resized
}

// Stored rows are on the shards that this formula gives.
func TestInitialMapKeepsTheStoredFormula(t *testing.T) {
	for _, shardCount := range []int{1, 3, 4, 48, 1000, SlotCount - 1, SlotCount} {
		initial := NewInitialMap(shardCount)
		migrated := mustMigrateSlots(t, initial, 1, "0", 0)
		for slot := range Slot(SlotCount) {
			if expected := ShardID(int(slot) * shardCount / SlotCount); initial.GetSlotShard(slot) != expected || migrated.GetSlotShard(slot) != expected {
				t.Fatalf("%d shards: slot %d has the owners %d and %d, expected %d", shardCount, slot, initial.GetSlotShard(slot), migrated.GetSlotShard(slot), expected)
			}
		}
	}
}

func TestMigrationChangesOnlyItsSlotsOfTheNewMap(t *testing.T) {
	grown := mustSetShardCount(t, NewInitialMap(2), 3)
	first := mustMigrateSlots(t, grown, 4, "10-19,4095", 2)
	second := mustMigrateSlots(t, first, 7, "15", 1)
	for _, c := range []struct {
		m        Map
		expected []string
	}{
		{grown, []string{"0-2047", "2048-4095", ""}},
		{first, []string{"0-9,20-2047", "2048-4094", "10-19,4095"}},
		{second, []string{"0-9,20-2047", "15,2048-4094", "10-14,16-19,4095"}},
	} {
		for shard, expected := range c.expected {
			if actual := c.m.GetShardSlots(ShardID(shard)).String(); actual != expected {
				t.Errorf("shard %d has the slots %q, expected %q", shard, actual, expected)
			}
		}
	}
	if actual, expected := []MigrationID{second.GetSlotVersion(9), second.GetSlotVersion(14), second.GetSlotVersion(15)}, []MigrationID{0, 4, 7}; !slices.Equal(actual, expected) {
		t.Errorf("versions are %v, expected %v", actual, expected)
	}
	if actual, expected := NewInitialMap(2).FindOverlappingShards(0, second), []ShardID{0, 1, 2}; !slices.Equal(actual, expected) {
		t.Errorf("overlapping shards are %v, expected %v", actual, expected)
	}
	if !second.GetInitialMap().IsEqualTo(NewInitialMap(2)) || second.GetEpoch() != 1 {
		t.Errorf("map is %x, expected 2 initial shards and epoch 1", second.AppendTo(nil))
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	m := mustMigrateSlots(t, NewInitialMap(4), 5, "7", 1)
	for expected, change := range map[string]func() (Map, error){
		"more than the version 5 of slot 7":   func() (Map, error) { return m.WithMigration(5, NewSlotSet(6, 7), 2) },
		"more than the version 0 of slot 6":   func() (Map, error) { return m.WithMigration(0, NewSlotSet(6), 2) },
		"slot 6 belongs to shard 4":           func() (Map, error) { return m.WithMigration(6, NewSlotSet(6), 4) },
		"has no slot":                         func() (Map, error) { return m.WithMigration(6, NewSlotSet(), 2) },
		"slot 3072 belongs to shard 3":        func() (Map, error) { return m.WithShardCount(3) },
		"shardCount is 0, expected 1 to 4096": func() (Map, error) { return m.WithShardCount(0) },
		"shardCount is 4097":                  func() (Map, error) { return m.WithShardCount(SlotCount + 1) },
	} {
		if _, err := change(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

// drawHistory returns the consecutive maps of a cluster that migrates slots, grows and shrinks.
func drawHistory(tb testing.TB, random *rand.Rand) []Map {
	tb.Helper()
	history := []Map{NewInitialMap(1 + random.IntN(6))}
	for id := MigrationID(1); id <= 12; id++ {
		m := history[len(history)-1]
		shardCount, start := m.GetShardCount(), Slot(random.IntN(SlotCount))
		slots, target := &SlotSet{}, ShardID(random.IntN(max(shardCount-1, 1)))
		slots.addRange(slotRange{start, start + 1 + Slot(random.IntN(int(SlotCount-start)))})
		switch lastSlots := m.GetShardSlots(ShardID(shardCount - 1)); {
		case random.IntN(4) == 0:
			m = mustSetShardCount(tb, m, shardCount+1+random.IntN(2))
		case random.IntN(2) == 0:
			m = mustMigrateSlots(tb, m, id, slots.String(), ShardID(random.IntN(shardCount)))
		case lastSlots.CountSlots() > 0:
			m = mustMigrateSlots(tb, m, id, lastSlots.String(), target)
		default:
			m = mustSetShardCount(tb, m, shardCount-1)
		}
		history = append(history, m)
	}
	return history
}

func TestMergeOfOneHistoryGivesTheLaterMap(t *testing.T) {
	for seed := range uint64(10) {
		history := drawHistory(t, rand.New(rand.NewPCG(seed, 0)))
		for index, m := range history {
			encoded := m.AppendTo(nil)
			r := codec.NewReader(encoded)
			if decoded := ReadMap(&r); r.Finish() != nil || !decoded.IsEqualTo(m) {
				t.Fatalf("seed %d: map %x decodes to %x with error %v", seed, encoded, decoded.AppendTo(nil), r.Finish())
			}
			for otherIndex, other := range history {
				merged, hasChanged, err := m.MergeWith(other)
				if err != nil || !merged.IsEqualTo(history[max(index, otherIndex)]) || hasChanged != (otherIndex > index) || m.IsEqualTo(other) != (otherIndex == index) {
					t.Fatalf("seed %d: merge of maps %d and %d is %x, %t, %v, expected the later one", seed, index, otherIndex, merged.AppendTo(nil), hasChanged, err)
				}
			}
			if !bytes.Equal(m.AppendTo(nil), encoded) {
				t.Fatalf("seed %d: a merge has modified map %d", seed, index)
			}
		}
	}
}

func TestMergeCombinesConcurrentMigrations(t *testing.T) {
	initial := NewInitialMap(4)
	first, second := mustMigrateSlots(t, initial, 1, "0-9", 1), mustMigrateSlots(t, initial, 2, "4000-4095", 2)
	expected := mustMigrateSlots(t, first, 2, "4000-4095", 2)
	for _, pair := range [][2]Map{{first, second}, {second, first}} {
		if merged, hasChanged, err := pair[0].MergeWith(pair[1]); err != nil || !hasChanged || !merged.IsEqualTo(expected) {
			t.Errorf("merge is %x, %t, %v, expected %x", merged.AppendTo(nil), hasChanged, err, expected.AppendTo(nil))
		}
	}
}

func TestMergeRefusesConflictingMaps(t *testing.T) {
	initial := NewInitialMap(2)
	shrunk := mustSetShardCount(t, mustMigrateSlots(t, initial, 1, "2048-4095", 0), 1)
	for name, pair := range map[string][2]Map{
		"initial shard counts":     {initial, NewInitialMap(3)},
		"shard counts of an epoch": {mustSetShardCount(t, initial, 3), mustSetShardCount(t, initial, 4)},
		"owners of a version":      {mustMigrateSlots(t, initial, 1, "5", 0), mustMigrateSlots(t, initial, 1, "5", 1)},
		"removed owner":            {shrunk, mustMigrateSlots(t, initial, 2, "5", 1)},
	} {
		for index := range pair {
			if _, _, err := pair[index].MergeWith(pair[1-index]); !errors.Is(err, ErrMapConflict) {
				t.Errorf("%s: error is %v, expected ErrMapConflict", name, err)
			}
		}
	}
}

func TestMapEncoding(t *testing.T) {
	migrated := mustMigrateSlots(t, mustSetShardCount(t, NewInitialMap(4), 6), 9, "10-19", 5)
	for expected, m := range map[string]Map{"303000802000": NewInitialMap(48), "0406010a000a0905ec1f00": migrated} {
		if actual := hex.EncodeToString(m.AppendTo(nil)); actual != expected {
			t.Errorf("encoding is %s, expected %s", actual, expected)
		}
	}
	for name, encoded := range map[string]string{
		"no initial shard": "000101802000", "other count in epoch 0": "040500802000", "initial owner above the count": "040301802000",
		"migrated owner above the count": "04040080200104", "empty run": "0404000000802000", "missing slots": "040400ff1f00", "excess slots": "040400812000",
	} {
		data, _ := hex.DecodeString(encoded)
		if r := codec.NewReader(data); ReadMap(&r).GetShardCount() != 0 || !r.HasFailed() {
			t.Errorf("%s: ReadMap accepts %s", name, encoded)
		}
	}
}

func FuzzReadMap(f *testing.F) {
	for _, m := range drawHistory(f, rand.New(rand.NewPCG(1, 0))) {
		f.Add(m.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		m := ReadMap(&r)
		if r.HasFailed() {
			return
		}
		r = codec.NewReader(m.AppendTo(nil))
		if _, hasChanged, err := m.MergeWith(ReadMap(&r)); r.Finish() != nil || hasChanged || err != nil {
			t.Errorf("round trip of %x has the errors %v and %v, and hasChanged %t", data, r.Finish(), err, hasChanged)
		}
	})
}
