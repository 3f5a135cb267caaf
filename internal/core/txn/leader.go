package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/barrier"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
	"github.com/puckett-rail/puckett/internal/core/txn/hold"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
	"github.com/puckett-rail/puckett/internal/core/txn/retention"
)

// tickInterval is the period of probes and lease checks while any work is outstanding.
const tickInterval = 20 * time.Millisecond

// leader connects the components of a serving leader, and gives each its requests and timers. None
// of them survives the term.
type leader struct {
	*env.Environment
	peers *peer.Table

	reads     *readMonitor
	loader    *batchlog.RowLoader
	locks     *lock.Table
	log       *batchlog.Log
	stager    *batchlog.Stager
	sweeper   *retention.Sweeper
	admission *admission.Controller
	commits   *commit.Manager

	expirer       *hold.Expirer
	holdLookups   *hold.LookupTable
	barriers      *barrier.Table
	barrierRunner *barrier.Runner
	barrierReader *barrier.Reader
	reader        *read.Reader
	scanner       *read.Scanner
	cuts          *cut.Table
	feeds         *feed.Log
	migrator      *migration.Migrator

	mapSpreader                           mapSpreader
	hints                                 hintLimiter
	nextTick, nextWound, nextErasureBatch time.Duration
}

// newLeader builds each component from earlier ones. The only calls in the other direction go through
// commit.Features, commit.Manager.SetWriteObserver, batchlog.Sealer and batchlog.Trailer.
func newLeader(engine *Engine) *leader {
	e, peers, rows, state := &engine.env, engine.peers, &readMonitor{Rows: engine.rows}, &engine.state
	l := &leader{Environment: e, peers: peers, reads: rows, loader: batchlog.NewRowLoader(e, rows)}
	l.locks = lock.NewTable(e.Term, l.loader, hold.GetRowTraits)
	l.locks.SetGroupingWaiterCount(e.Options.GroupingWaiterCount)
	l.locks.SetSlotMap(&e.AppliedMap)
	l.mapSpreader = mapSpreader{announcedSlots: e.OwnedSlots}
	l.log = batchlog.NewLog(e, l.locks, &state.log)
	l.applyFormatToLocks()
	ids, bulkPacer := retention.NewIDExpiry(l.log, &state.log), &flow.BulkPacer{}
	l.stager = batchlog.NewStager(e, l.log, bulkPacer)
	l.sweeper = retention.NewSweeper(e, l.log, ids, peers, rows, &state.log)
	l.admission = admission.NewController(e, peers, l.log, bulkPacer)
	l.commits = commit.NewManager(e, commit.Dependencies{
		Peers: peers, Rows: rows, Loader: l.loader, Locks: l.locks, Log: l.log, Stager: l.stager, IDs: ids, Admission: l.admission,
	})

	l.expirer = hold.NewExpirer(e, peers, rows, l.log, l.admission, l.commits, &engine.holdCounters, &state.holdClock, state.migration.Ownership)
	l.holdLookups = hold.NewLookupTable(e, l.locks, l.log)
	l.barriers = barrier.NewTable(e, peers, l.log, l.commits)
	l.barrierRunner = barrier.NewRunner(e, peers, l.barriers)
	l.barrierReader = barrier.NewReader(e, peers, l.locks, l.log, l.commits)
	l.reader = read.NewReader(e, read.Dependencies{
		Admission: l.admission, Peers: peers, Locks: l.locks, Log: l.log, Loader: l.loader, IDs: ids, BulkPacer: bulkPacer,
		Manager: l.commits, BarrierReader: l.barrierReader, HoldLookups: l.holdLookups,
	})
	l.scanner = read.NewScanner(e, rows, l.log, l.commits)
	l.cuts = cut.NewTable(e, peers, l.locks, l.log, l.commits, l.barriers, engine.views)
	l.feeds = feed.NewLog(e, rows, l.log, l.commits, l.barriers, &state.log, &state.feeds)
	l.migrator = migration.NewMigrator(e, migration.Dependencies{
		Rows: rows, Peers: peers, Locks: l.locks, Log: l.log, Pacer: bulkPacer, IDs: ids, Sweeper: l.sweeper, Admission: l.admission, Commits: l.commits,
		Expirer: l.expirer, Cuts: l.cuts, Feeds: l.feeds, RefuseFrozenRequests: l.RefuseFrozenRequests,
		Applied: &state.migration, AppliedLog: &state.log, AppliedFeeds: &state.feeds,
	})

	l.commits.Start(commit.Features{
		AdvisoryLocks: l.reader, Barriers: l.barriers, BarrierReads: l.barrierReader, Feeds: l.feeds, Holds: l.expirer,
	}, state.log.GetRecords())
	return l
}

func (l *leader) applyFormatToLocks() {
	l.locks.SetChecksIntermediateValues(!l.log.GetFormatVersion().Supports(format.FeatureOutcomeRanges))
}

// finishBatch releases what waited for the oldest batch, which has just been applied.
func (l *leader) finishBatch(term, sequence uint64) {
	l.log.FinishBatch(term, sequence, func() {
		l.admission.FinishBatch(sequence)
		l.commits.FinishBatch(sequence)
		l.feeds.FinishBatch()
	})
}

// advanceTime runs the due timers, and returns the time of the next one.
func (l *leader) advanceTime() time.Duration {
	writeLimit := l.reads.GetWriteLimit()
	l.admission.Writes.UpdateLimit(l.Now, writeLimit.BytesPerSecond, writeLimit.WrittenBytes)
	l.applyFormatToLocks()
	l.commits.AdvanceAttempts()
	if l.peers.TakeNewLeader() || l.Now >= l.nextTick {
		l.nextTick = l.Now + tickInterval
		l.peers.WatchPeers()
		l.commits.SweepAttempts()
		l.reader.SweepFetches()
	}
	if l.locks.HasWaiters() && l.Now >= l.nextWound {
		l.nextWound = l.Now + lock.WoundGrace
		// A vote and a decision each take a sync and a round trip.
		l.locks.SetCommitTime(2 * l.peers.GetVoteDelay())
		if l.locks.WoundHolders(l.Now) {
			l.commits.WoundMembers()
		}
	}
	l.reader.AdvanceLargeReads()
	l.locks.DispatchLongQueues()
	l.locks.DecayContention(l.Now)
	l.locks.AdvanceSlotLoad(l.Now)
	l.barrierRunner.AdvanceRunner()
	l.barriers.AdvanceBarriers()
	l.scanner.AdvancePages()
	l.feeds.EnforceRetention()
	l.feeds.SendExpiryNotices()
	l.cuts.AdvanceCuts()
	l.feeds.DeleteAbandonedFeeds(l.cuts.HasBackupCuts)
	if l.scheduleErasureBatch(); l.reads.takeStall(l.Now) {
		l.log.ScheduleBatch(0)
	}
	l.sweeper.AdvanceRetention()
	l.peers.SampleWallClocks()
	l.barrierReader.AdvanceReads()
	l.commits.AdvanceCostlyRequests()
	for l.admission.GetQueuedCount() > 0 && l.admission.AdmitNext() {
		l.locks.DispatchEvents()
	}
	l.stager.AdvanceStaging()
	l.migrator.AdvanceMigration()
	l.spreadShardMap()
	l.expirer.AdvanceExpiries()
	l.locks.DispatchEvents()
	l.holdLookups.AdvanceLookups()
	l.commits.FlushLists()
	return l.getNextDeadline()
}

// needsTicks reports whether a component has work whose timeouts it checks at each tick.
func (l *leader) needsTicks() bool {
	return l.commits.HasWork() || l.admission.GetQueuedCount() > 0 || l.reader.HasWork() ||
		l.holdLookups.HasLookups() || l.cuts.HasArmedCuts() || l.barrierRunner.IsRunning() || l.peers.IsProbing()
}

func (l *leader) getNextDeadline() time.Duration {
	next := env.Never
	switch {
	case l.locks.HasWaiters():
		next = min(l.nextWound, l.nextTick)
	case l.needsTicks():
		next = l.nextTick
	case l.locks.HasContention() || l.cuts.HasOpenCuts():
		next = l.Now + lock.DecayInterval
	}
	next = min(next, l.getErasureDeadline(), l.sweeper.GetNextDeadline(), l.feeds.GetNextDeadline())
	// A batch that is already due waits for the log, whose progress causes the next call.
	if dueTime := l.log.GetDueTime(); dueTime > l.Now {
		next = min(next, dueTime)
	}
	if pauseEnd := l.log.GetPauseEnd(); pauseEnd > l.Now {
		next = min(next, pauseEnd)
	}
	return min(next, l.reader.GetNextDeadline(), l.stager.GetNextChunkTime(), l.admission.GetNextBulkTime(), l.barrierReader.GetNextDeadline(),
		l.barriers.GetNextDeadline(), l.barrierRunner.GetNextDeadline(), l.expirer.GetNextDeadline(), l.commits.GetNextGroupTime(), l.commits.GetNextCostlyStart(),
		l.migrator.GetNextDeadline())
}

// stepDown answers every waiting client. The environment already has the new term and leader.
func (l *leader) stepDown() {
	l.admission.StepDown()
	l.stager.StepDown()
	l.commits.StepDown()
	l.reader.StepDown()
	l.scanner.StepDown()
	l.cuts.StepDown()
	l.barrierRunner.StepDown()
	l.barrierReader.StepDown()
	l.log.StepDown()
}
