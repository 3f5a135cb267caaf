package simulator

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session/watch"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// WatchedRows records the states that the replicas' stores have for a fixed set of keys with one tag, by position.
type WatchedRows struct {
	scenario *Scenario
	keys     []string
	// positions is ascending. states[i] has the rows from positions[i] until the next.
	positions       []wire.WatchPosition
	states          [][]kv.Entry
	highestPosition wire.WatchPosition
}

// RecordWatchedRows must precede the first write of keys, which must be all that are written with their tag.
func (s *Scenario) RecordWatchedRows(keys ...string) *WatchedRows {
	r := &WatchedRows{scenario: s, keys: slices.Sorted(slices.Values(keys)), positions: []wire.WatchPosition{{}}, states: [][]kv.Entry{nil}}
	previousHook := s.OnApply
	s.OnApply = func(node *simcluster.Node) {
		previousHook(node)
		r.recordState(node)
	}
	return r
}

func (r *WatchedRows) recordState(node *simcluster.Node) {
	ownership := node.GetMigrationState().Ownership
	position := wire.WatchPosition{SlotVersion: ownership.Map.GetKeyVersion(r.keys[0]), LogIndex: node.Replica.GetAppliedIndex()}
	if !ownership.Slots.ContainsKey(r.keys[0]) || position.Compare(r.highestPosition) <= 0 {
		return
	}
	var state []kv.Entry
	for _, key := range r.keys {
		if value, found := node.Store.PeekValue(key); found {
			row := protocol.MustDecodeStoredValue(key, slices.Clone(value))
			row.Version.ClusterID = clusterID
			state = append(state, kv.Entry{Key: key, Row: row})
		}
	}
	if r.highestPosition = position; !reflect.DeepEqual(state, r.states[len(r.states)-1]) {
		r.positions, r.states = append(r.positions, position), append(r.states, state)
	}
}

func (r *WatchedRows) getRows(prefix string, position wire.WatchPosition) map[string]kv.Row {
	position.RecoveryEpoch = 0
	index, found := slices.BinarySearchFunc(r.positions, position, wire.WatchPosition.Compare)
	if !found {
		index--
	}
	rows := map[string]kv.Row{}
	for _, entry := range r.states[index] {
		if strings.HasPrefix(entry.Key, prefix) {
			rows[entry.Key] = entry.Row
		}
	}
	return rows
}

// Watcher is a client's watch. It fails the scenario unless each state has exactly the rows at its position, that position never
// decreases, and the changes lead from one state to the next.
type Watcher struct {
	*watch.Watch
	// State is the last one, or nil. Err has ended the watch.
	State *watch.State
	Err   error
	// StateCount includes the heartbeats.
	StateCount int

	recorded *WatchedRows
	prefix   string
	// rows is the result of all changes.
	rows map[string]kv.Row
}

// StartWatch watches prefix, which has the tag of the recorded keys, through client.
func (r *WatchedRows) StartWatch(client *Client, prefix string) *Watcher {
	w := &Watcher{recorded: r, prefix: prefix, rows: map[string]kv.Row{}}
	w.Watch = client.GetSession().StartWatch(prefix, func(state *watch.State, err error) {
		if w.Err = err; err != nil {
			return
		}
		if err := w.checkState(state); err != nil {
			r.scenario.Fail(fmt.Errorf("watch of %q by %v: %w", prefix, client.Address, err))
		}
		w.State = state
		w.StateCount++
	})
	return w
}

func (w *Watcher) checkState(state *watch.State) error {
	if w.State != nil && state.Position.Compare(w.State.Position) < 0 {
		return fmt.Errorf("position %v follows %v", state.Position, w.State.Position)
	}
	for _, change := range state.Changes {
		if w.rows[change.Key] = change.Row; !change.Row.Exists() {
			delete(w.rows, change.Key)
		}
	}
	actual := map[string]kv.Row{}
	for _, entry := range state.Rows.ListEntries() {
		actual[entry.Key] = entry.Row
	}
	if expected := w.recorded.getRows(w.prefix, state.Position); !areRowsEqual(actual, expected) || !areRowsEqual(w.rows, expected) {
		return fmt.Errorf("at %v it has the rows %v, and its changes give %v, expected %v", state.Position, actual, w.rows, expected)
	}
	return nil
}

func areRowsEqual(a, b map[string]kv.Row) bool {
	return maps.EqualFunc(a, b, func(a, b kv.Row) bool { return reflect.DeepEqual(a, b) })
}

// IsCurrent reports whether the watch has the last rows that any replica has applied.
func (w *Watcher) IsCurrent() bool {
	return w.State != nil && areRowsEqual(w.rows, w.recorded.getRows(w.prefix, w.recorded.highestPosition))
}

// watchPrefix starts the keys of a run's watches. Half of them are also below watchPrefix + "a".
const watchPrefix = "watched/{w}/"

// scheduleWatches changes a few rows while clients watch them, in a quarter of the runs. It has its own random source, so it does not
// change what the rest of a run draws. The result requires every watch to become current in a healed cluster.
func (r *run) scheduleWatches(duration time.Duration) (awaitWatches func()) {
	random := rand.New(rand.NewPCG(r.config.Cluster.Seed, 3))
	if random.IntN(4) > 0 || r.config.CrossCheck || r.config.Cluster.Seed >= firstLossSeed {
		return func() {}
	}
	keys := []string{watchPrefix + "a1", watchPrefix + "a2", watchPrefix + "b1", watchPrefix + "b2"}
	recorded, writer := r.RecordWatchedRows(keys...), r.AddClient(0)
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(duration))) }
	for index := range 10 + random.IntN(30) {
		var operations []kv.Operation
		for _, keyIndex := range random.Perm(len(keys))[:1+random.IntN(2)] {
			key := keys[keyIndex]
			operations = append(operations, simcluster.DrawOne(random, kv.Put(key, fmt.Append(nil, "value ", index)), kv.Delete(key), kv.AddOrCreate(key, 1, 0, 1000)))
		}
		r.ScheduleAction(drawDelay(), func() { writer.Commit(fmt.Sprint("watched-", index), operations...) })
	}
	var watchers []*Watcher
	for range 1 + random.IntN(3) {
		prefix := watchPrefix + simcluster.DrawOne(random, "", "a")
		r.ScheduleAction(drawDelay(), func() { watchers = append(watchers, recorded.StartWatch(r.AddClient(0), prefix)) })
	}
	return func() {
		r.pollCluster(func() error {
			if index := slices.IndexFunc(watchers, func(w *Watcher) bool { return !w.IsCurrent() }); index >= 0 {
				w := watchers[index]
				return errors.Join(fmt.Errorf("liveness: after %v without faults, the watch of %q has the state %+v", recoveryTimeout, w.prefix, w.State), w.Err)
			}
			return nil
		})
		for _, w := range watchers {
			w.Stop()
		}
	}
}
