package txn

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// testMigration has all slots of shard 1.
var testMigration = protocol.Migration{ID: 5, Source: 1, Target: 2, Slots: testShards.GetShardSlots(1)}

// newMigrationHarness has ten rows on the source, which take several pages. It releases no slot.
func newMigrationHarness(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t)
	for _, engine := range h.engines {
		engine.SetSupportedFormat(format.CurrentVersion)
		engine.env.Options.StagedChunkBytes, engine.env.Options.DisableReleases = 32, true
	}
	for number := range 10 {
		h.expectStatus(h.sendCommit(getKey(fmt.Sprint("load", number, "-"), 0), kv.Put(getSourceKey(number), []byte("first"))), kv.StatusCommitted)
	}
	return h
}

func getSourceKey(number int) string { return getKey(fmt.Sprint("row", number, "-"), 1) }

func (h *harness) executeCommand(command ShardCommand) {
	h.t.Helper()
	if err := h.engines[command.Shard].ExecuteShardCommand(h.now, &command); err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) beginMigration(m protocol.Migration) {
	h.t.Helper()
	h.executeCommand(ShardCommand{Shard: m.Source, Action: migration.ActionExport, Migration: m})
}

func (h *harness) cancelMigration(m protocol.Migration) {
	h.t.Helper()
	h.executeCommand(ShardCommand{Shard: m.Source, Action: migration.ActionCancel, Migration: m})
}

func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	for end := h.now + time.Minute; !condition(); h.runFor(time.Millisecond) {
		if h.now >= end {
			h.t.Fatalf("timeout while waiting for %s", description)
		}
	}
}

// collectRows returns the stored rows of shard whose keys pass isSelected.
func (h *harness) collectRows(shard keyspace.ShardID, isSelected func(key string) bool) map[string]string {
	rows := map[string]string{}
	h.stores[shard].PeekRows(func(key string, value []byte) {
		if isSelected(key) {
			rows[key] = string(value)
		}
	})
	return rows
}

// expectCopy waits until the target of testMigration has read the whole outbox, and compares its rows with those of the source.
func (h *harness) expectCopy(rowCount int) {
	h.t.Helper()
	h.runFor(100 * time.Millisecond)
	h.waitUntil("the end of the outbox", func() bool {
		return h.engines[2].GetMigrationState().Cursor == protocol.ImportCursor{HasAllRows: true, OutboxOffset: h.engines[1].GetMigrationState().OutboxBytes}
	})
	if expected, actual := h.collectRows(1, testMigration.Slots.ContainsKey), h.collectRows(2, testMigration.Slots.ContainsKey); !maps.Equal(actual, expected) || len(actual) != rowCount {
		h.t.Fatalf("the target has the rows %.100q, expected the %d rows %.100q", actual, rowCount, expected)
	}
}

func (h *harness) waitForPurge() {
	h.t.Helper()
	h.runFor(10 * time.Millisecond)
	h.waitUntil("the purge", func() bool {
		return h.engines[1].GetMigrationState().Phase == protocol.MigrationIdle && h.engines[2].GetMigrationState().Phase == protocol.MigrationIdle
	})
}

// restartShard replaces the leader of shard with one of term that has restored its metadata.
func (h *harness) restartShard(shard keyspace.ShardID, term uint64) {
	h.t.Helper()
	engine := h.engines[shard]
	engine.SetLeader(h.now, term, wire.NoLeader, false)
	if err := engine.Restore(engine.EncodeMetadata()); err != nil {
		h.t.Fatal(err)
	}
	engine.SetLeader(h.now, term, engine.env.Self.GetReplica(), true)
}

func TestMigrationCopiesChangesBehindItsCursor(t *testing.T) {
	h := newMigrationHarness(t)
	h.beginMigration(testMigration)
	h.waitUntil("two copied rows", func() bool { return h.engines[2].GetMigrationState().Cursor.NextKey > getSourceKey(1) })
	h.isDropped = func(message envelope) bool { return wire.Kind(message.payload[0]) == protocol.KindSlotData }
	h.expectStatus(h.sendCommit(getKey("change", 1), kv.Delete(getSourceKey(0)), kv.Put(getSourceKey(1), []byte("second"))), kv.StatusCommitted)
	h.runFor(100 * time.Millisecond)
	h.restartShard(1, 2)
	h.restartShard(2, 2)
	// These rows take several chunks in one batch.
	largeValue := bytes.Repeat([]byte{1}, 200<<10)
	h.expectStatus(h.sendCommit(getKey("large", 0), kv.Put(getKey("a", 1), largeValue), kv.Put(getKey("b", 1), largeValue)), kv.StatusCommitted)
	h.isDropped = func(envelope) bool { return false }
	h.expectCopy(9 + 1 + 2)
}

func TestMigrationIgnoresARepeatedAnswer(t *testing.T) {
	h := newMigrationHarness(t)
	var answers []envelope
	h.isDropped = func(message envelope) bool {
		if wire.Kind(message.payload[0]) == protocol.KindSlotData {
			answers = append(answers, message)
		}
		return false
	}
	h.beginMigration(testMigration)
	h.expectCopy(10)
	h.expectStatus(h.sendCommit(getKey("change", 0), kv.Delete(getSourceKey(0))), kv.StatusCommitted)
	h.expectCopy(9)
	expected := h.engines[2].GetMigrationState().Cursor
	h.isDropped = func(message envelope) bool { return wire.Kind(message.payload[0]) == protocol.KindSlotPull }
	for index := range answers {
		h.deliverMessage(answers[len(answers)-1-index])
	}
	if h.runFor(10 * time.Millisecond); h.engines[2].GetMigrationState().Cursor != expected {
		t.Errorf("cursor is %+v, expected %+v", h.engines[2].GetMigrationState().Cursor, expected)
	}
	h.expectCopy(9)
}

func TestMigrationSurvivesAPullFromALaggingReplica(t *testing.T) {
	h := newMigrationHarness(t)
	h.beginMigration(testMigration)
	h.expectCopy(10)
	// The source's leader answers as a replica that has not applied the export.
	applied := h.engines[1].state.migration
	h.engines[1].state.migration.MigrationRecord = protocol.MigrationRecord{}
	h.runFor(time.Second)
	if h.engines[1].state.migration = applied; h.engines[2].GetMigrationState().Phase != protocol.MigrationImporting {
		t.Errorf("the target has %+v, expected its import", h.engines[2].GetMigrationState())
	}
}

func TestMigrationHidesItsCopiesAndPurgesOnlyThem(t *testing.T) {
	h, ownKey := newMigrationHarness(t), getKey("own", 2)
	h.expectStatus(h.sendCommit(getKey("own", 0), kv.Put(ownKey, nil)), kv.StatusCommitted)
	h.beginMigration(testMigration)
	h.expectStatus(h.sendCommit(getKey("hold", 1), kv.Hold(time.Hour), kv.PutHeld(getKey("other", 1), nil)), kv.StatusCommitted)
	h.expectCopy(10 + 3)
	expectOwnRow := func(phase string, body wire.Body) {
		t.Helper()
		if rows := h.waitForResponse(h.sendRequest(2, wire.Request{Body: body})).StoredRows; len(rows) != 1 || rows[0].Key != ownKey {
			t.Errorf("%s: rows are %q, expected only %q", phase, rows, ownKey)
		}
	}
	h.restartShard(2, 2)
	expectOwnRow("import", &wire.ScanRequest{Limit: 100})
	if h.runFor(5 * time.Second); h.engines[2].GetStatus(h.now).ActiveHoldCount != 0 {
		t.Error("the target has a timer for a hold of the source, expected none")
	}
	h.engines[2].leader.log.AddStateRecord(codec.AppendCount(codec.AppendUint([]byte{byte(protocol.RecordCutOpen)}, testCutTimestamp), 0))
	h.runFor(100 * time.Millisecond)

	expectedRows := h.collectRows(1, testMigration.Slots.ContainsKey)
	h.cancelMigration(testMigration)
	h.waitUntil("the start of the purge", func() bool { return h.engines[2].GetMigrationState().Phase == protocol.MigrationPurging })
	expectOwnRow("purge", &wire.ScanRequest{Limit: 100})
	h.restartShard(2, 3)
	h.waitForPurge()
	expectOwnRow("view from before the purge", &wire.CutScanRequest{CutTimestamp: testCutTimestamp, Page: wire.ScanRequest{Limit: 100}})
	isAnyKey := func(string) bool { return true }
	if source, target := h.collectRows(1, isAnyKey), h.collectRows(2, isAnyKey); !maps.Equal(source, expectedRows) || len(target) != 1 {
		t.Errorf("the source has %q and the target %q, expected %q and only %q", source, target, expectedRows, ownKey)
	}
}

// Only the owner may expire an ID: the target could miss the active hold that keeps its outcome.
func TestMigrationKeepsItsCopiesFromTheSweeper(t *testing.T) {
	h := newMigrationHarness(t)
	idPrefix := format.FormatIDTime(1) + "-7000-8000-00000000000"
	ownID, foreignID := findID(t, idPrefix, 2), findID(t, idPrefix, 1)
	for _, transactionID := range []string{ownID, foreignID} {
		h.expectStatus(h.sendCommit(transactionID, kv.Delete(getKey("absent", 0))), kv.StatusCommitted)
	}
	h.beginMigration(testMigration)
	h.expectCopy(10 + 1)
	h.engines[2].env.Options.OutcomeRetention = time.Second
	h.waitUntil("the sweep of the target's own outcome", func() bool {
		_, found := h.stores[2].PeekValue(keyspace.OutcomePrefix + ownID)
		return !found
	})
	h.expectCopy(10 + 1)
}

// findID returns prefix and a hexadecimal digit with which it belongs to shard.
func findID(t *testing.T, prefix string, shard keyspace.ShardID) string {
	t.Helper()
	for _, digit := range "0123456789abcdef" {
		if transactionID := prefix + string(digit); testShards.GetTransactionShard(transactionID) == shard {
			return transactionID
		}
	}
	t.Fatalf("no ID with prefix %q belongs to shard %d", prefix, shard)
	return ""
}

// A purge and an ownership check must not follow a map that another shard has supplied.
func TestMigrationIgnoresTheRoutingMap(t *testing.T) {
	h := newMigrationHarness(t)
	h.beginMigration(testMigration)
	h.expectCopy(10)
	hint, err := testShards.WithMigration(testMigration.ID, testMigration.Slots, 2)
	if err != nil {
		t.Fatal(err)
	}
	h.engines[1].MergeShardMap(hint)
	h.engines[2].MergeShardMap(hint)
	if response := h.waitForResponse(h.sendRequest(2, wire.Request{Body: &wire.FetchRequest{Keys: []string{getSourceKey(0)}}})); response.Code != wire.CodeWrongShard {
		t.Errorf("the target answers a fetch with %+v, expected CodeWrongShard", response)
	}
	h.cancelMigration(testMigration)
	h.waitForPurge()
	if source, target := h.collectRows(1, testMigration.Slots.ContainsKey), h.collectRows(2, testMigration.Slots.ContainsKey); len(source) != 10 || len(target) != 0 {
		t.Errorf("the source has %d rows and the target %d, expected 10 and 0", len(source), len(target))
	}
}

func TestMigrationThatIsCanceledFirstNeverBegins(t *testing.T) {
	h := newMigrationHarness(t)
	h.cancelMigration(testMigration)
	h.runFor(10 * time.Millisecond)
	h.restartShard(1, 2)
	if err := h.engines[1].ExecuteShardCommand(h.now, &ShardCommand{Shard: 1, Action: migration.ActionExport, Migration: testMigration}); err == nil {
		t.Error("the canceled migration begins, expected an error")
	}
	h.expectIdle()
}

func TestMigrationIsCanceledAtTheOutboxLimit(t *testing.T) {
	h := newMigrationHarness(t)
	h.beginMigration(testMigration)
	h.expectCopy(10)
	h.engines[1].state.migration.OutboxBytes = 8 << 30
	h.waitForPurge()
	if actual, expected := h.engines[1].GetShardReport().MaxExportSlotCount, (testMigration.Slots.CountSlots()+1)/2; actual != expected {
		t.Errorf("MaxExportSlotCount is %d, expected %d", actual, expected)
	}
}

func TestMigrationEnlargesItsPagesAsTheOutboxGrows(t *testing.T) {
	h := newHarness(t)
	for outboxBytes, expected := range map[uint64]int{0: 128 << 10, 128 << 20: 512 << 10, 1 << 30: 1 << 20} {
		h.engines[1].state.migration.OutboxBytes = outboxBytes
		if actual := h.engines[1].pulls.GetAnswerBytes(&protocol.SlotPull{ByteLimit: 128 << 10}); actual != expected {
			t.Errorf("with an outbox of %d bytes, a page has %d bytes, expected %d", outboxBytes, actual, expected)
		}
	}
}

// A view keeps the deleted values of all slots, even if no change of its own slots ends the export.
func TestMigrationClosesAnIdleOrOldView(t *testing.T) {
	for erasureTime, maxAge := range map[time.Duration]time.Duration{0: 10 * time.Second, time.Minute: 5 * time.Second} {
		h := newMigrationHarness(t)
		h.engines[1].env.Options.ErasureTime = erasureTime
		h.beginMigration(testMigration)
		hasView := func() bool { return h.engines[1].pulls.CloseExpiredView() != env.Never }
		h.waitUntil("the view", hasView)
		h.isDropped = func(message envelope) bool { return wire.Kind(message.payload[0]) == protocol.KindSlotPull }
		if h.runFor(maxAge + 100*time.Millisecond); hasView() {
			t.Errorf("with ErasureTime %v, the view is open after %v, expected none", erasureTime, maxAge)
		}
	}
}

func TestMigrationRefusesInvalidCommands(t *testing.T) {
	h, slots := newHarness(t), testMigration.Slots
	expectError := func(expected string, command ShardCommand) {
		t.Helper()
		if err := h.engines[1].ExecuteShardCommand(h.now, &command); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %+v is %v, expected one with %q", command, err, expected)
		}
	}
	expectExportError := func(expected string, m protocol.Migration) {
		t.Helper()
		expectError(expected, ShardCommand{Shard: 1, Action: migration.ActionExport, Migration: m})
	}
	expectExportError("finalize", testMigration)
	h = newMigrationHarness(t)
	expectExportError("from shard 1 to another", protocol.Migration{ID: 1, Source: 0, Target: 2, Slots: slots})
	expectExportError("from shard 1 to another", protocol.Migration{ID: 1, Source: 1, Target: 1, Slots: slots})
	expectExportError("one with slots", protocol.Migration{ID: 1, Source: 1, Target: 2})
	expectExportError("a shard below 3", protocol.Migration{ID: 1, Source: 1, Target: 3, Slots: slots})
	expectExportError("has no slot", protocol.Migration{ID: 1, Source: 1, Target: 2, Slots: keyspace.NewSlotSet()})
	expectExportError("does not own the slots 0-1", protocol.Migration{ID: 1, Source: 1, Target: 2, Slots: keyspace.NewSlotSet(0, 1, 2000)})
	expectError("expected shard 1", ShardCommand{Shard: 2, Action: migration.ActionCancel})
	expectError("has no map", ShardCommand{Shard: 1, Action: migration.ActionRetire})
	expectError("is unknown", ShardCommand{Shard: 1, Action: "split", Map: &testShards})
	expectError("expected none", ShardCommand{Shard: 1, Action: migration.ActionRetire, Map: &testShards, RemainingShardCount: 1})
	expectError("expected 1 to 1", ShardCommand{Shard: 1, Action: migration.ActionRetire, Map: &testShards, RemainingShardCount: 2})
	h.beginMigration(testMigration)
	h.beginMigration(testMigration)
	expectExportError("expected more than 5", protocol.Migration{ID: testMigration.ID, Source: 1, Target: 0, Slots: slots})
	expectExportError("another migration, with ID 5", protocol.Migration{ID: 6, Source: 1, Target: 0, Slots: slots})
}

func TestMigrationRefusesRecordsOutsideItsSlots(t *testing.T) {
	encodeDeletion := func(key string) []byte { return codec.AppendBytes([]byte{byte(protocol.RecordDeleteRow)}, key) }
	for name, records := range map[string][]byte{
		"own row": encodeDeletion(getKey("own", 2)), "system row": encodeDeletion(keyspace.SystemPrefix + "{" + getSourceKey(0) + "}"),
		"other kind": codec.AppendBytes([]byte{byte(protocol.RecordValue)}, getSourceKey(0)), "no value": codec.AppendBytes([]byte{byte(protocol.RecordPutRow)}, getSourceKey(0)),
	} {
		h := newMigrationHarness(t)
		h.engines[2].HandleMessage(h.now, h.engines[1].env.Self, (&protocol.SlotOffer{Migration: testMigration}).AppendMessage(nil))
		h.isDropped = func(envelope) bool { return true }
		data := protocol.SlotData{ID: testMigration.ID, NextCursor: protocol.ImportCursor{HasAllRows: true}, Records: records}
		h.engines[2].HandleMessage(h.now, h.engines[1].env.Self, data.AppendMessage(nil))
		if h.runFor(10 * time.Millisecond); h.engines[2].GetCounters().MalformedMessages != 1 || h.engines[2].GetMigrationState().Cursor.HasAllRows {
			t.Errorf("%s: state is %+v, expected a malformed message and no progress", name, h.engines[2].GetMigrationState())
		}
	}
}

func FuzzMigrationMessage(f *testing.F) {
	f.Add((&protocol.SlotPull{ID: testMigration.ID, ByteLimit: 100}).AppendMessage(nil)[1:])
	f.Add((&protocol.SlotData{ID: testMigration.ID, Records: codec.AppendBytes([]byte{byte(protocol.RecordDeleteRow)}, getSourceKey(0))}).AppendMessage(nil)[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		h := newMigrationHarness(t)
		h.beginMigration(testMigration)
		h.runFor(time.Millisecond)
		h.engines[1].HandleMessage(h.now, h.engines[2].env.Self, append([]byte{byte(protocol.KindSlotPull)}, body...))
		h.engines[2].HandleMessage(h.now, h.engines[1].env.Self, append([]byte{byte(protocol.KindSlotData)}, body...))
		h.cancelMigration(testMigration)
		h.waitForPurge()
		if source, target := h.collectRows(1, testMigration.Slots.ContainsKey), h.collectRows(2, func(string) bool { return true }); len(source) != 10 || len(target) != 0 {
			t.Errorf("the source has %d rows and the target %d, expected 10 and 0", len(source), len(target))
		}
	})
}
