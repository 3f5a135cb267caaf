package simulator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// settlingTime lets the leaders of a recovered cluster find that the other shards answer again.
const settlingTime = 500 * time.Millisecond

// detectionTime is how long a fault that spares a majority may cause refusals.
const detectionTime = 3 * time.Second

// From firstLossSeed on, a shard accepts a loss before the workload, because the checker rejects every lost commit.
const firstLossSeed = simcluster.FirstLossSeed

// Totals describe one or more runs.
type Totals struct {
	RunCount      int           `json:"run_count"`
	CallCount     int           `json:"call_count"`
	FaultCount    int           `json:"fault_count"`
	EventCount    uint64        `json:"event_count"`
	SimulatedTime time.Duration `json:"simulated_ns"`
	// CommitCount includes OneRoundCount. RecoveryCount is the number of intents that a later leader decided.
	CommitCount   uint64 `json:"commit_count"`
	OneRoundCount uint64 `json:"one_round_count"`
	RecoveryCount uint64 `json:"recovery_count"`
	// MemberCount is the number of prepares that were granted without a branch.
	MemberCount uint64 `json:"member_count"`
	// EarlyCommitCount is the number of branches that were applied before their commit record was durable.
	EarlyCommitCount uint64 `json:"early_commit_count"`
	// PassedDryRunCount is the number of dry runs in which no guard failed.
	PassedDryRunCount uint64 `json:"passed_trial_count"`
	// DeferredPrepareCount is the number of prepares that were deferred because they needed scarce units.
	DeferredPrepareCount uint64 `json:"deferred_prepare_count"`
	// GroupedReturnCount is the number of times that a transaction has waited for a return group.
	GroupedReturnCount uint64 `json:"grouped_return_count"`
	// WriteLimitCount is the number of faults that limited the writes of stores.
	WriteLimitCount int `json:"write_limit_count,omitempty"`
	// MigrationCount is the number of adoptions, and MigratedRowCount that of their rows. EpochCount counts the changes of the shard count.
	MigrationCount   int        `json:"migration_count,omitempty"`
	MigratedRowCount int        `json:"migrated_row_count,omitempty"`
	EpochCount       int        `json:"epoch_count,omitempty"`
	Holds            HoldTotals `json:"holds"`
}

func (t *Totals) addTotals(other Totals) {
	t.RunCount += other.RunCount
	t.CallCount += other.CallCount
	t.FaultCount += other.FaultCount
	t.EventCount += other.EventCount
	t.SimulatedTime += other.SimulatedTime
	t.CommitCount += other.CommitCount
	t.OneRoundCount += other.OneRoundCount
	t.RecoveryCount += other.RecoveryCount
	t.MemberCount += other.MemberCount
	t.EarlyCommitCount += other.EarlyCommitCount
	t.PassedDryRunCount += other.PassedDryRunCount
	t.DeferredPrepareCount += other.DeferredPrepareCount
	t.GroupedReturnCount += other.GroupedReturnCount
	t.WriteLimitCount += other.WriteLimitCount
	t.MigrationCount += other.MigrationCount
	t.MigratedRowCount += other.MigratedRowCount
	t.EpochCount += other.EpochCount
	t.Holds.addTotals(other.Holds)
}

// Result is the result of one seed.
type Result struct {
	Seed uint64
	Totals
	// TraceHash covers every message and its time.
	TraceHash uint64
	// Err is nil if the run passed.
	Err error
}

// run is the random experiment of one seed: bursts of calls under faults, recovery, and further
// bursts that must all be answered, also while a minority is slow or has failed.
type run struct {
	*Scenario
	random   *rand.Rand
	workload *workload
	// activeClients has a running client in each element.
	activeClients []*Client
	totals        Totals
	// seats is nil in a run without their operations.
	seats *seatWorkload
	// backupFeed is nil in a run without restore points.
	backupFeed *Feed
	// isHealing is true once sequences may start no further call.
	isHealing bool
	// isResharding is true until the last goal of scheduleMigrations is reached.
	isResharding bool
}

// Run executes one seed. A trace that is not nil receives every message, fault and call.
func Run(seed uint64, trace io.Writer) Result {
	return runSeed(seed, func(config *Config) { config.Cluster.Trace = trace })
}

// runSeed executes one seed, after adjustConfig has modified the drawn configuration.
func runSeed(seed uint64, adjustConfig func(*Config)) (result Result) {
	result.Seed = seed
	defer func() {
		if value := recover(); value != nil {
			result.RunCount, result.Err = 1, fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	random := rand.New(rand.NewPCG(seed, 2))
	config := drawConfig(seed, random)
	adjustConfig(&config)
	features := drawFeatures(seed)
	if features.hasRetention {
		config.Transaction.OutcomeRetention = simcluster.DrawOne(random, 300*time.Millisecond, time.Second)
	}
	r := &run{Scenario: NewScenario(config), random: random}
	r.Logf("%d shards, %+v, %+v", config.Cluster.ShardCount, config.Transaction, config.Cluster.Options)
	r.workload = newWorkload(r.Scenario, random)
	// An expiry is an open call until the end of the run, which is too much concurrency for Porcupine.
	if !config.CrossCheck && features.hasHolds {
		r.enableHolds()
	}
	if !config.CrossCheck && features.hasDeletions {
		r.enableDeletions()
	}
	if config.Transaction.OutcomeRetention > 0 {
		r.enableRetention()
	}
	if supportedSeatFeatures != 0 && features.hasSeats {
		r.enableSeats()
	}
	result.Err = r.executePhases()
	r.totals.RunCount, r.totals.EventCount, r.totals.SimulatedTime = 1, r.GetEventCount(), r.GetTime()
	r.totals.MigrationCount, r.totals.MigratedRowCount = r.AdoptionCount, r.AdoptedRowCount
	r.totals.WriteLimitCount = r.WriteLimitCount
	r.totals.EpochCount = int(r.GetLatestSlotMap().GetEpoch() - r.shards.GetEpoch())
	for _, engine := range r.StartedEngines {
		c := engine.GetCounters()
		r.totals.addTotals(Totals{CommitCount: c.Committed, OneRoundCount: c.OneRoundCommits, RecoveryCount: c.RecoveredCommits + c.RecoveredAborts, GroupedReturnCount: c.GroupedReturns})
		r.totals.addTotals(Totals{MemberCount: c.Members, EarlyCommitCount: c.EarlyCommits, PassedDryRunCount: c.PassedDryRuns, DeferredPrepareCount: c.DeferredPrepares})
		r.totals.Holds.addTotals(HoldTotals{c.ExtendedHolds, c.ConfirmedHolds, c.ReleasedHolds, c.ExpiredHolds, c.FailedReversals})
	}
	result.Totals, result.TraceHash = r.totals, r.GetTraceHash()
	return result
}

// workloadFeatures are the optional parts of a run's workload.
type workloadFeatures struct{ hasRetention, hasHolds, hasDeletions, hasSeats bool }

func drawFeatures(seed uint64) workloadFeatures {
	retentionSeed := simcluster.GetFeatureSeed(seed, "retention")
	return workloadFeatures{
		// The second condition selects a quarter of the pinned seeds with holds.
		hasRetention: retentionSeed%6 == 1 || retentionSeed%12 == 3,
		hasHolds:     simcluster.GetFeatureSeed(seed, "holds")%3 == 0,
		hasDeletions: simcluster.GetFeatureSeed(seed, "deletions")%5 == 0,
		hasSeats:     simcluster.GetFeatureSeed(seed, "seats")%7 < 3,
	}
}

func drawConfig(seed uint64, random *rand.Rand) Config {
	config := Config{
		Cluster: simcluster.DrawConfig(seed),
		Transaction: txn.Options{
			Concurrency: simcluster.DrawOne(random,
				txn.ConcurrencyAdaptive, txn.ConcurrencyAdaptive, txn.ConcurrencyAdaptive, txn.ConcurrencyOptimistic, txn.ConcurrencyLocking),
			DisableInDoubtRefusal: random.IntN(8) == 0,
			DisableEarlyHandoff:   random.IntN(4) == 0,
			DisableReadGroups:     random.IntN(8) == 0,
			DisableBarrierReads:   random.IntN(8) == 0,
			DeferAllReads:         random.IntN(3) == 0,
			StagedChunkBytes:      simcluster.DrawOne(random, 0, 0, 0, 32),
			CommitRounds:          simcluster.DrawOne(random, 1, 2, 2),
			AddedRowBytes:         [...]int{1: 1 << 20, 5: 8 << 20, 7: 0}[simcluster.GetFeatureSeed(seed, "added row bytes")%8],
		},
		History:    history.Config{Name: fmt.Sprint("simulation ", seed), ListPrefix: listPrefix, GetAssets: getAssets},
		CrossCheck: random.IntN(6) == 0,
	}
	config.Cluster.ShardCount = simcluster.DrawOne(random, 1, 2, 2, 3, 3, 4)
	config.Transaction.FeedPageBytes = simcluster.DrawOne(random, 0, 1, 40, 300)
	config.Transaction.ErasureTime = simcluster.DrawOne(random, 0, 0, time.Minute)
	if simcluster.GetFeatureSeed(seed, "return groups")%3 != 0 {
		config.Transaction.GroupingWaiterCount = 1
	}
	config.Cluster.StartsOnPreviousBuild = simcluster.GetFeatureSeed(seed, "previous build")%4 == 3
	if simcluster.GetFeatureSeed(seed, "initial format")/4%2 == 1 {
		config.Cluster.InitialFormat = format.MinPeerVersion
	}
	migrationSeed := simcluster.GetFeatureSeed(seed, "migrations")
	config.HasMigrations = migrationSeed%13 < 3
	if migrationSeed%26 == 0 {
		config.Transaction.CommitRounds = 1 // More one-round commits overlap a migration.
	}
	return config
}

func (r *run) executePhases() error {
	r.AwaitReadiness()
	if r.config.Cluster.Seed >= firstLossSeed {
		r.RunAcceptedLoss(keyspace.ShardID(r.random.IntN(r.shards.GetShardCount())), func() {})
		// The other shards keep the gap of delta counts even if a shrink removes this one.
		r.history.Metadata.HasAcceptedLoss = true
		r.AwaitReadiness()
		r.RunFor(settlingTime)
	}
	r.startContinuousBackup()
	r.expectAnswers(r.workload.loadRows(r.AddClient(0)))
	if r.seats != nil {
		r.expectAnswers(r.seats.loadRows(r.AddClient(0)))
	}
	for range 1 + r.random.IntN(4) {
		r.activeClients = append(r.activeClients, r.addSkewedClient())
	}
	burstCount, maxBurstSize := 5+r.random.IntN(30), simcluster.DrawOne(r.random, 3, 8, 20)
	if r.config.CrossCheck {
		burstCount, maxBurstSize = 12, maxCrossCheckConcurrency
	}
	duration := simcluster.DrawOne(r.random, 200*time.Millisecond, time.Second, 3*time.Second)
	if r.workload.stockScale > 1 && !r.config.CrossCheck && r.shards.GetShardCount() > 1 {
		r.scheduleAdditions(duration)
	}
	if r.config.Transaction.CommitRounds != 1 && !r.config.CrossCheck && r.shards.GetShardCount() > 1 {
		r.scheduleWaves(duration)
	}
	for range burstCount {
		r.ScheduleAction(r.drawDuration(duration), func() { r.startBurst(maxBurstSize) })
	}
	for range simcluster.DrawOne(r.random, 0, 0, 1, 4) {
		r.ScheduleAction(r.drawDuration(duration), r.startUnevenBackup)
		r.ScheduleAction(r.drawDuration(duration), r.startUnevenRead)
	}
	if !r.config.CrossCheck && r.shards.GetShardCount() > 2 && r.random.IntN(4) > 0 {
		r.ScheduleAction(r.drawDuration(duration), r.startScarceSale)
	}
	if r.seats != nil && !r.config.CrossCheck {
		r.seats.scheduleSales(duration)
	}
	r.scheduleFeeds(duration)
	awaitWatches, finishMigrations := r.scheduleWatches(duration), r.scheduleMigrations()
	runWithFaults := r.RunWithFaults
	if r.workload.stockScale > 1 && r.shards.GetShardCount() > 2 && r.random.IntN(3) > 0 {
		// A random fault would seldom leave two leaders of a coordinator, with messages of both in flight.
		runWithFaults = r.RunWithCoordinatorFault
	}
	r.totals.FaultCount = runWithFaults(duration, duration/time.Duration(1+r.random.IntN(16)))
	r.RunFor(maxBurstSpread)
	r.isHealing = true
	r.recoverFromFaults()

	finishMigrations()
	r.RunFor(settlingTime)
	r.expectProgress(maxBurstSize)
	awaitWatches()
	if r.random.IntN(4) == 0 {
		r.Logf("a minority fails")
		r.InjectMinorityFault(r.random)
		r.RunFor(detectionTime)
		r.expectProgress(maxBurstSize)
		r.recoverFromFaults()
	}
	return r.checkHistory()
}

// expectProgress requires an answer to each of callCount calls.
func (r *run) expectProgress(callCount int) {
	var calls []*Call
	for range callCount {
		client := simcluster.DrawOne(r.random, r.activeClients...)
		client.Timeout = recoveryTimeout
		calls = append(calls, r.startCall(client))
	}
	r.expectAnswers(calls...)
}

func (r *run) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *run) addSkewedClient() *Client {
	return r.AddClient(simcluster.DrawOne(r.random, 0, 0, 0, 5*time.Millisecond, -time.Second, time.Hour))
}

func (r *run) startCall(client *Client) *Call {
	r.totals.CallCount++
	return r.workload.startCall(client)
}

// maxCrossCheckConcurrency limits the open calls of a run that Porcupine checks, because its
// search is exponential.
const maxCrossCheckConcurrency = 5

// countOpenCalls returns the unfinished calls, plus the unknown transactions that may still commit.
func (r *run) countOpenCalls() (count int) {
	for _, client := range r.activeClients {
		count += len(client.pending)
	}
	for _, status := range r.statuses {
		if status == kv.StatusUnknown {
			count++
		}
	}
	return count
}

// maxBurstSpread is the longest time between the start of a burst and its last call.
const maxBurstSpread = 60 * time.Millisecond

// startBurst starts overlapping calls, and sometimes kills a client while they run.
func (r *run) startBurst(maxSize int) {
	spread := maxBurstSpread >> r.random.IntN(6)
	for range 1 + r.random.IntN(maxSize) {
		r.ScheduleAction(r.drawDuration(spread), func() {
			if r.config.CrossCheck && r.countOpenCalls() >= maxCrossCheckConcurrency {
				return
			}
			client := simcluster.DrawOne(r.random, r.activeClients...)
			client.Timeout = simcluster.DrawOne(r.random, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second, 2*time.Second, 5*time.Second)
			r.startCall(client)
		})
	}
	if r.random.IntN(12) == 0 {
		r.ScheduleAction(r.drawDuration(maxBurstSpread), func() {
			index := r.random.IntN(len(r.activeClients))
			r.activeClients[index].Kill(r.random.IntN(2) == 0)
			r.activeClients[index] = r.addSkewedClient()
		})
	}
}

// maxSequenceLength limits the calls that one client makes in turn during a backup or read.
const maxSequenceLength = 30

// startUnevenBackup takes a backup or snapshot whose requests reach some shards late, while a client makes one call
// after another. Only real time orders those calls, so a wrong cut has a later one without an earlier one.
func (r *run) startUnevenBackup() {
	// A delay of this request alone is one that the earlier rounds have not measured.
	client := r.addUnevenClient(simcluster.DrawOne(r.random, nil, []simcluster.Filter{simcluster.MatchName("barrier-advance-request")})...)
	observer := simcluster.DrawOne[callKind](r.random, (*workload).takeBackup, (*workload).auditSnapshot)(r.workload, client)
	r.continueSequence(r.addSkewedClient(), observer, maxSequenceLength, (*workload).commitInsert, (*workload).startCall)
}

// startUnevenRead is startUnevenBackup for a read of all stock rows, which may use a barrier. Sometimes a
// read of a few other keys overlaps it, whose barrier defers only some of the transactions.
func (r *run) startUnevenRead() {
	r.startUnevenBarrier(func(client *Client) *Call { return client.Read(r.workload.listKeys(stockPrefix)...) }, (*workload).commitLocalDelta)
	if r.random.IntN(2) == 0 {
		r.startUnevenBarrier(func(client *Client) *Call { return r.workload.readKeys(client) }, (*workload).commitLocalDelta, (*workload).startCall)
	}
}

// startUnevenBarrier starts a call that may need a barrier, among calls of kinds. While it runs, the clocks advance at different times.
func (r *run) startUnevenBarrier(startObserver func(*Client) *Call, kinds ...callKind) {
	client := r.addUnevenClient(simcluster.MatchName("barrier-read-arm-request", "barrier-read-request"))
	// The first call discovers the leaders.
	startObserver(client).onDone = func() {
		r.ScheduleAction(r.drawDuration(maxBurstSpread), func() {
			if !r.isHealing {
				observer := startObserver(client)
				r.delayUnevenly(func(*simcluster.Message) bool { return !observer.IsDone }, simcluster.MatchName("barrier-advance-request"))
				r.continueSequence(r.addSkewedClient(), observer, maxSequenceLength, kinds...)
			}
		})
	}
}

// addUnevenClient returns a client for one call, whose requests that pass filters reach some shards late.
func (r *run) addUnevenClient(filters ...simcluster.Filter) *Client {
	client := r.addSkewedClient()
	r.delayUnevenly(append(filters, simcluster.MatchFrom(client.Address))...)
	r.totals.CallCount++
	return client
}

// delayUnevenly makes the messages that pass filters reach some shards late.
func (r *run) delayUnevenly(filters ...simcluster.Filter) {
	for shard := range keyspace.ShardID(r.shards.GetShardCount()) {
		if delay := simcluster.DrawOne(r.random, 0, 0, 10*time.Millisecond, 80*time.Millisecond, 400*time.Millisecond); delay > 0 {
			isToShard := func(m *simcluster.Message) bool { return !m.To.IsClient() && m.To.GetShard() == shard }
			r.DelayMessages(delay, append([]simcluster.Filter{isToShard}, filters...)...)
		}
	}
}

func (r *run) continueSequence(client *Client, observer *Call, remainingCount int, kinds ...callKind) {
	if remainingCount == 0 || observer.IsDone || r.isHealing {
		return
	}
	r.totals.CallCount++
	start := simcluster.DrawOne(r.random, kinds...)
	start(r.workload, client).onDone = func() {
		r.ScheduleAction(r.drawDuration(10*time.Millisecond), func() { r.continueSequence(client, observer, remainingCount-1, kinds...) })
	}
}
