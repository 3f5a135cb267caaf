package storage

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// modelState is the expected content of a store.
type modelState struct {
	rows       map[string]string
	checkpoint rowstore.Checkpoint
}

func (m modelState) cloneState() modelState { return modelState{maps.Clone(m.rows), m.checkpoint} }

// contractRun applies random operations to a store and to a model, and compares them.
type contractRun struct {
	t                *testing.T
	random           *rand.Rand
	subject          testSubject
	current, durable modelState
	// pending is the checkpoint in progress, if the store has one.
	pending modelState
	index   uint64
	// view has the rows of viewed.
	view            rowstore.View
	viewed          modelState
	pendingGetCount int
}

func TestStoreMatchesModel(t *testing.T) {
	forEachSubject(t, func(t *testing.T, newSubject func(*testing.T) testSubject) {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
				t.Parallel()
				empty := modelState{rows: map[string]string{}}
				run := &contractRun{t: t, random: rand.New(rand.NewPCG(seed, 1)), subject: newSubject(t), current: empty.cloneState(), durable: empty}
				for range 120 {
					run.runStep()
				}
				store := run.subject.getStore()
				run.checkScan(store, run.current, "", rowstore.KeyLimit)
				waitUntil(t, "the lookups", func() bool { store.Poll(); return run.pendingGetCount == 0 })
			})
		}
	})
}

func (r *contractRun) runStep() {
	// Some steps exceed a sorted run, and the bounds of the write buffer.
	r.writeRows([]int{1, 30, 300, 300, 6000}[r.random.IntN(5)])
	r.checkScan(r.subject.getStore(), r.current, r.drawKey(), r.drawKey())
	r.beginGets()
	switch store := r.subject.getStore(); r.random.IntN(12) {
	case 0, 1, 2, 3:
		if !store.IsCheckpointing() {
			// Any Poll may have completed the previous checkpoint.
			r.observeCheckpoint()
			r.pending = modelState{maps.Clone(r.current.rows), r.drawCheckpoint()}
			store.BeginCheckpoint(r.pending.checkpoint)
		}
	case 4, 5, 6, 7:
		r.subject.completeCheckpoint()
		r.observeCheckpoint()
	case 8:
		r.subject.crashStore()
		r.view, r.pendingGetCount = nil, 0
		r.observeCheckpoint()
		r.current = r.durable.cloneState()
	case 11:
		r.replaceView()
	case 9:
		r.installStateTransfer()
	case 10:
		if actual, expected := computeDigest(r.t, store, 7), computeDigest(r.t, newFilledStore(r.current), 7); actual != expected {
			r.t.Fatalf("digest is %+v, expected %+v", actual, expected)
		}
	}
}

func (r *contractRun) drawKey() string {
	prefix := []string{"\x00", "wallet/", "order/{a-long-common-prefix}/", keyspace.ActiveHoldPrefix, keyspace.EndedHoldPrefix, keyspace.OutcomePrefix}[r.random.IntN(6)]
	return fmt.Sprint(prefix, r.random.IntN(1<<r.random.IntN(14)))
}

func (r *contractRun) drawCheckpoint() rowstore.Checkpoint {
	r.index++
	metadata := fmt.Append(nil, "metadata", r.index)
	// The number of chunks grows and shrinks, and the last one may leave no remainder.
	for length := []int{0, 5 * metadataChunkBytes / 2, metadataChunkBytes, 0}[r.index%4]; len(metadata) < length; {
		metadata = append(metadata, byte(len(metadata)%251))
	}
	return rowstore.Checkpoint{Index: r.index, Term: r.index / 3, Metadata: metadata}
}

func (r *contractRun) writeRows(count int) {
	store := r.subject.getStore()
	for range count {
		key := r.drawKey()
		if r.random.IntN(5) == 0 {
			store.Delete(key)
			delete(r.current.rows, key)
		} else {
			value := strings.Repeat(string(rune('a'+r.random.IntN(26))), r.random.IntN(1<<r.random.IntN(9)))
			store.Put(key, []byte(value))
			r.current.rows[key] = value
		}
		key = r.drawKey()
		expected, isExpected := r.current.rows[key]
		if actual, found := store.Get(key); found != isExpected || string(actual) != expected {
			r.t.Fatalf("Get(%q) = %q, %t, expected %q, %t", key, actual, found, expected, isExpected)
		}
	}
}

func (r *contractRun) checkScan(scanner rowstore.Scanner, model modelState, startKey, endKey string) {
	var expected []string
	for _, key := range slices.Sorted(maps.Keys(model.rows)) {
		if key >= startKey && key < endKey {
			expected = append(expected, key+"="+model.rows[key])
		}
	}
	store, rowLimit := r.subject.getStore(), 1+len(expected)/(1+r.random.IntN(5))
	for direction, rows := range map[string][]rowstore.Row{
		"forward": scanRows(r.t, store, scanner, startKey, endKey, rowLimit), "reverse": scanRowsInReverse(r.t, store, scanner, startKey, endKey, rowLimit),
	} {
		var actual []string
		for _, row := range rows {
			actual = append(actual, row.Key+"="+string(row.Value))
		}
		if !slices.Equal(actual, expected) {
			r.t.Fatalf("%s rows from %q to %q are %q, expected %q", direction, startKey, endKey, actual, expected)
		}
	}
	r.checkSlotScan(scanner, model, rowstore.Range{StartKey: startKey, EndKey: endKey, RowLimit: rowLimit, ByteLimit: 100 * rowLimit})
}

// replaceView verifies the view that an earlier step opened, and opens another.
func (r *contractRun) replaceView() {
	if r.view != nil {
		r.checkScan(r.view, r.viewed, "", rowstore.KeyLimit)
		r.checkViewRead()
		r.view.Close()
	}
	r.view, r.viewed = r.subject.getStore().OpenView(), r.current.cloneState()
}

func (r *contractRun) checkViewRead() {
	keys := make([]string, 20)
	for index := range keys {
		keys[index] = r.drawKey()
	}
	var values [][]byte
	r.view.BeginRead(keys, 1<<20, func(result [][]byte) { values = result })
	waitUntil(r.t, "the values", func() bool { r.subject.getStore().Poll(); return values != nil })
	for index, key := range keys {
		if expected := r.viewed.rows[key]; string(values[index]) != expected {
			r.t.Fatalf("the view's value of %q is %q, expected %q", key, values[index], expected)
		}
	}
}

// beginGets starts lookups that complete during later steps.
func (r *contractRun) beginGets() {
	for range 20 {
		key := r.drawKey()
		r.pendingGetCount++
		r.subject.getStore().BeginGet(key, func(actual []byte, found bool) {
			r.pendingGetCount--
			if expected, isExpected := r.current.rows[key]; found != isExpected || string(actual) != expected {
				r.t.Fatalf("BeginGet(%q) returned %q, %t, expected %q, %t", key, actual, found, expected, isExpected)
			}
		})
	}
}

// observeCheckpoint accepts the last durable checkpoint or the pending one.
func (r *contractRun) observeCheckpoint() {
	actual := r.subject.getStore().GetCheckpoint()
	if r.pending.rows != nil && actual.Index == r.pending.checkpoint.Index {
		r.durable = r.pending
	}
	r.pending = modelState{}
	if !reflect.DeepEqual(actual, r.durable.checkpoint) {
		r.t.Fatalf("checkpoint is %+v, expected %+v", actual, r.durable.checkpoint)
	}
}

func (r *contractRun) installStateTransfer() {
	source := modelState{rows: map[string]string{}, checkpoint: r.drawCheckpoint()}
	for range r.random.IntN(2) * 2000 {
		source.rows[r.drawKey()] = fmt.Sprint("state transfer", r.index)
	}
	sourceStore := newFilledStore(source)
	writer := stageStateTransfer(r.t, sourceStore, sourceStore.OpenStateTransfer(), r.subject.getStore())
	if r.random.IntN(3) == 0 {
		writer.Abort()
		return
	}
	store, isInstalled := r.subject.getStore(), false
	writer.BeginInstall(func() { r.current, r.durable, isInstalled = source.cloneState(), source, true })
	if actual, expected := computeDigest(r.t, store, 0), computeDigest(r.t, sourceStore, source.checkpoint.Index); actual != expected {
		r.t.Fatalf("digest during the installation is %+v, expected %+v", actual, expected)
	}
	waitUntil(r.t, "the installed state transfer", func() bool { store.Poll(); return isInstalled })
	r.observeCheckpoint()
}

func newFilledStore(state modelState) *MemoryStore {
	store := NewMemoryStore(1)
	for key, value := range state.rows {
		store.Put(key, []byte(value))
	}
	store.BeginCheckpoint(state.checkpoint)
	store.CompleteCheckpoint()
	return store
}

func TestStateTransferIsUnaffectedByLaterCheckpoints(t *testing.T) {
	forEachSubject(t, func(t *testing.T, newSubject func(*testing.T) testSubject) {
		source, target := newSubject(t), newSubject(t)
		putRows(source.getStore(), 3000, "first")
		expectedDigest := computeDigest(t, source.getStore(), 1)
		expectedCheckpoint := writeCheckpoint(source, 1)
		reader := source.getStore().OpenStateTransfer()
		putRows(source.getStore(), 4000, "second")
		writeCheckpoint(source, 2)

		installStateTransfer(t, target.getStore(), stageStateTransfer(t, source.getStore(), reader, target.getStore()))
		target.crashStore()
		if actual := target.getStore().GetCheckpoint(); !reflect.DeepEqual(actual, expectedCheckpoint) {
			t.Errorf("checkpoint is %+v, expected %+v", actual, expectedCheckpoint)
		}
		if actual := computeDigest(t, target.getStore(), 1); actual != expectedDigest {
			t.Errorf("digest is %+v, expected %+v", actual, expectedDigest)
		}
	})
}

func TestClosedStateTransferReaderDeliversNoChunk(t *testing.T) {
	forEachSubject(t, func(t *testing.T, newSubject func(*testing.T) testSubject) {
		subject := newSubject(t)
		store := subject.getStore()
		putRows(store, 100, "value")
		writeCheckpoint(subject, 1)
		closed, open, isDelivered := store.OpenStateTransfer(), store.OpenStateTransfer(), false
		defer open.Close()
		closed.BeginChunk(nil, 1, func([]byte, bool) { t.Error("onDone was called after Close") })
		closed.Close()
		open.BeginChunk(nil, 1, func([]byte, bool) { isDelivered = true })
		waitUntil(t, "the chunk of the open reader", func() bool { store.Poll(); return isDelivered })
	})
}

func TestBufferedWritesRaiseSignals(t *testing.T) {
	forEachSubject(t, func(t *testing.T, newSubject func(*testing.T) testSubject) {
		subject := newSubject(t)
		store := subject.getStore()
		checkSignals := func(state string, expectedNeedsCheckpoint, expectedIsFull bool) {
			t.Helper()
			if store.NeedsCheckpoint() != expectedNeedsCheckpoint || store.IsFull() != expectedIsFull {
				t.Fatalf("%s: NeedsCheckpoint %t and IsFull %t, expected %t and %t",
					state, store.NeedsCheckpoint(), store.IsFull(), expectedNeedsCheckpoint, expectedIsFull)
			}
		}
		checkSignals("empty", false, false)
		putRows(store, 5000, "first")
		checkSignals("filled", true, true)
		store.BeginCheckpoint(rowstore.Checkpoint{Index: 1})
		checkSignals("checkpointing", false, false)
		putRows(store, 5000, "second")
		checkSignals("filled while checkpointing", false, true)
		subject.completeCheckpoint()
		checkSignals("completed", true, true)
	})
}

func TestMalformedChunkIsRefused(t *testing.T) {
	validChunk := appendRow(nil, "m", []byte("value"))
	forEachSubject(t, func(t *testing.T, newSubject func(*testing.T) testSubject) {
		for name, chunk := range map[string][]byte{
			"truncated":    appendRow(nil, "n", []byte("value"))[:5],
			"repeated key": validChunk,
			"reserved key": appendRow(nil, checkpointKey, nil),
		} {
			writer := newSubject(t).getStore().StageStateTransfer(rowstore.Checkpoint{Index: 1})
			requireNoError(t, writer.WriteChunk(validChunk, false))
			if err := writer.WriteChunk(chunk, true); !errors.Is(err, rowstore.ErrMalformedChunk) || writer.IsStaged() {
				t.Errorf("%s: error is %v, expected rowstore.ErrMalformedChunk and no staged state transfer", name, err)
			}
			writer.Abort()
		}
	})
}

func TestDigestDistinguishesRows(t *testing.T) {
	hashes := map[uint64]bool{}
	states := []map[string]string{{}, {"a": ""}, {"a": "b"}, {"ab": ""}, {"a": "1", "b": "2"}, {"a": "2", "b": "1"}}
	for _, rows := range states {
		hashes[computeDigest(t, newFilledStore(modelState{rows: rows}), 1).Hash] = true
	}
	if len(hashes) != len(states) {
		t.Errorf("%d distinct hashes, expected %d", len(hashes), len(states))
	}
}
