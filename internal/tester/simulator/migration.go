package simulator

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// migrationInterval is the period at which a migrationWorkload repeats its calls.
const migrationInterval = 10 * time.Millisecond

// migrationWorkload acts as the controller of one migration after another, and cancels each.
type migrationWorkload struct {
	*run
	// random is separate from that of the run, whose other draws it must not affect.
	random  *rand.Rand
	current protocol.Migration
	// cancelTime is the time from which current is canceled.
	cancelTime time.Duration
	// isLast is true once current must reach its target. isFinished ends the calls.
	isLast, isFinished bool
}

// scheduleMigrations returns the function that follows the healing of all faults. That function requires the target of
// the last migration to get exactly the source's rows, and then cancels it and requires that no copy remains.
func (r *run) scheduleMigrations(duration time.Duration) (finishMigrations func()) {
	if !r.config.Cluster.HasMigrations || r.shards.GetShardCount() == 1 {
		return func() {}
	}
	w := &migrationWorkload{run: r, random: rand.New(rand.NewPCG(r.config.Cluster.Seed, 3))}
	w.drawMigration()
	w.repeatCalls(r.GetTime() + time.Duration(w.random.Int64N(int64(duration))))
	return w.finishMigrations
}

func (w *migrationWorkload) drawMigration() {
	shards := w.random.Perm(w.shards.GetShardCount())
	w.current = protocol.Migration{ID: w.current.ID + 1, Source: keyspace.ShardID(shards[0]), Target: keyspace.ShardID(shards[1]), Slots: &keyspace.SlotSet{}}
	percent := simcluster.DrawOne(w.random, 10, 50, 100, 100)
	for slot := range w.shards.GetShardSlots(w.current.Source).IterateSlots() {
		if w.random.IntN(100) < percent {
			w.current.Slots.AddSlot(slot)
		}
	}
	w.cancelTime = w.GetTime() + simcluster.DrawOne(w.random, 0, 30*time.Millisecond, 100*time.Millisecond, 500*time.Millisecond)
}

// repeatCalls makes the first migration that it draws from lastStartTime on the last one.
func (w *migrationWorkload) repeatCalls(lastStartTime time.Duration) {
	if w.isFinished {
		return
	}
	source, target := w.FindLeader(w.current.Source), w.FindLeader(w.current.Target)
	if source != nil && !w.isLast && w.GetTime() >= w.cancelTime {
		source.CancelMigration(w.current)
	}
	// These also follow a cancellation, like delayed requests.
	for _, leader := range []*simcluster.Node{source, target} {
		if leader != nil && w.random.IntN(2) == 0 {
			leader.BeginMigration(w.current)
		}
	}
	if source != nil && source.GetMigrationState().LastID >= w.current.ID && source.GetMigrationState().Phase == protocol.MigrationIdle && !w.isLast {
		w.drawMigration()
		w.isLast = w.GetTime() >= lastStartTime
	}
	w.ScheduleAction(migrationInterval, func() { w.repeatCalls(lastStartTime) })
}

func (w *migrationWorkload) finishMigrations() {
	if w.GetNodes()[0].GetShardFormat().Supports(format.FeatureMigrations) {
		w.pollCluster(w.checkCopy)
	}
	w.isFinished = true
	w.pollCluster(func() error {
		if source := w.FindLeader(w.current.Source); source != nil {
			source.CancelMigration(w.current)
		}
		return checkNodes(w.GetNodes(), w.checkIsPurged)
	})
}

// checkCopy returns an error until the target has read the whole outbox. Rows that differ then fail the run.
func (w *migrationWorkload) checkCopy() error {
	source, target := w.FindLeader(w.current.Source), w.FindLeader(w.current.Target)
	if source == nil || target == nil || !w.isLast {
		return fmt.Errorf("liveness: migration %d lacks a leader, or has not been canceled", w.current.ID)
	}
	export, cursor := source.GetMigrationState(), protocol.ImportCursor{HasAllRows: true, OutboxOffset: source.GetMigrationState().OutboxBytes}
	if state := target.GetMigrationState(); state.Migration.ID != w.current.ID || state.Cursor != cursor || export.Phase != protocol.MigrationExporting {
		return fmt.Errorf("liveness: the target of migration %d has %+v, and its source %+v", w.current.ID, state, export)
	}
	expected, actual := collectRows(source, w.current.Slots.ContainsKey), collectRows(target, w.current.Slots.ContainsKey)
	if !maps.Equal(actual, expected) {
		w.Fail(fmt.Errorf("the target of migration %d has the rows %q, expected %q", w.current.ID, actual, expected))
	}
	w.totals.CopiedRowCount += uint64(len(actual))
	return nil
}

// checkIsPurged passes if node has no migration, no outbox, and no row of another shard.
func (w *migrationWorkload) checkIsPurged(node *simcluster.Node) error {
	if state := node.GetMigrationState(); state.Phase != protocol.MigrationIdle {
		return fmt.Errorf("has the migration state %+v, expected none", state)
	}
	rows := collectRows(node, func(key string) bool {
		if keyspace.GetKeyClass(key) == keyspace.SystemKey {
			return strings.HasPrefix(key, migration.OutboxPrefix)
		}
		return w.shards.GetShard(key) != node.Address.GetShard()
	})
	if len(rows) > 0 {
		return fmt.Errorf("keeps the rows %q after all migrations", rows)
	}
	return nil
}

func collectRows(node *simcluster.Node, isSelected func(key string) bool) map[string]string {
	rows := map[string]string{}
	node.Store.PeekRows(func(key string, value []byte) {
		if isSelected(key) {
			rows[key] = string(value)
		}
	})
	return rows
}
