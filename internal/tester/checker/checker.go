// Package checker decides whether a history keeps the store's promises.
//
// It searches for one total order of all operations, verifies that this order agrees with real time,
// and replays it on a sequential model. The store's timestamps only guide the search, so a wrong
// timestamp can cause a false alarm, but never a pass. Once the order is fixed, each key replays
// independently of the others, so that work is parallel and nothing is sampled.
//
// The checker uses the types of package kv, and none of the store's logic.
package checker

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

const (
	recordsPerWorker     = 20000
	defaultMaxEventCount = 64 << 20
)

// Options tune a check. The zero value suits any history.
type Options struct {
	// WorkerCount limits the goroutines. The default is GOMAXPROCS, or fewer for a small history.
	WorkerCount int
	// CrossCheck also runs Porcupine, which uses neither the timestamps nor the scheduler, if the
	// history is small enough. It is off by default because that search is exponential and a passing
	// replay is already a proof. See journal/checker.md.
	CrossCheck bool
}

// check is the state that the workers share. Each phase writes it only while they are not running.
type check struct {
	history  *history.History
	metadata *history.Metadata
	workers  []*worker
	// maxEventCount is the number of events from which a grouping takes several rounds.
	maxEventCount int
	hashName      func(name string) uint64

	initialRanges []*initialRange
	backups       []backup
	scanPages     []*scanPage
	// inferredSteps has the transactions that took effect without being told so.
	inferredSteps map[history.Position]inferredStep
	answers       []answer
	holdIndex     holdIndex

	nodes           []node
	firstBackupNode nodeIndex
	itemCount       int
	// chunkNodeStarts has the index of the first node of each chunk, and then firstBackupNode.
	chunkNodeStarts []int
	// deadlines has those of each generator in order of time.
	deadlines           [][]deadline
	totalBacktrackCount int
	// lastActivityTimes has, for each generator, the latest invocation or completion of a node other than an idle bounds read.
	lastActivityTimes []time.Duration
	// listingRanks are those of backups, and then finalRank if the history has a final state.
	listingRanks []rank

	inconclusiveReasons []string
}

// worker is the state of one goroutine.
type worker struct {
	*check
	findings
	record history.Record
	// callBuffer holds the records of the current transaction ID.
	callBuffer        []history.Record
	newInferredSteps  []inferredStep
	newAnswers        []answer
	committedHolds    []committedHold
	unexplainedBounds []wideBounds
	// partialBackups are check.backups with the cuts of the IDs that this worker has visited.
	partialBackups []backup
	events         eventStore
	// groupName is the memory of the name whose events the worker visits.
	groupName []byte
	// lastNode is the latest result of findNextNode.
	lastNode nodeIndex
	// seenInitialCounts has the number of replayed keys in each of initialRanges.
	seenInitialCounts []int
	hasListKey        bool
	builder           queueBuilder
	replay            keyReplay
}

// Check checks every record of recorded. The result is deterministic.
func Check(recorded *history.History, options Options) *Result {
	return newCheck(recorded, options).runChecks(options)
}

func newCheck(recorded *history.History, options Options) *check {
	c := &check{history: recorded, metadata: &recorded.Metadata, maxEventCount: defaultMaxEventCount, hashName: xxhash.Sum64String}
	workerCount := options.WorkerCount
	if workerCount <= 0 {
		workerCount = min(runtime.GOMAXPROCS(0), 1+recorded.GetRecordCount()/recordsPerWorker)
	}
	for range workerCount {
		// The capacity keeps the counts of two workers in different cache lines.
		seenInitialCounts := make([]int, len(c.metadata.InitialRanges), len(c.metadata.InitialRanges)+16)
		c.workers = append(c.workers, &worker{check: c, partialBackups: newBackups(c.metadata), seenInitialCounts: seenInitialCounts})
	}
	c.initialRanges = newInitialRanges(c.metadata.InitialRanges)
	c.backups = newBackups(c.metadata)
	return c
}

func (c *check) runChecks(options Options) *Result {
	c.checkOutcomes()
	c.workers[0].checkAudits()
	c.workers[0].reportWatchViolations()
	c.workers[0].reportPastOrderViolations()
	c.workers[0].checkIsolation()
	c.checkCuts()
	// Without every outcome there is no serial order to compare anything with.
	switch unresolvedCount := c.sumTotals().unresolvedCount; {
	case unresolvedCount > 0:
		c.addInconclusiveReason("%d transaction IDs ended unknown and were never resolved, so the history cannot be replayed", unresolvedCount)
	case c.metadata.HasExpiredHoldLookup:
		c.addInconclusiveReason("outcome_retention deleted holds before the run had looked up their expiries, so the history cannot be replayed; use a retention longer than the run")
	case c.mayLackExpiries():
		c.addInconclusiveReason("the run ended before it had looked up the expiries of its holds, so the history cannot be replayed")
	default:
		c.checkSerialOrder(options)
	}
	c.checkCompleteness()
	return c.buildResult()
}

func (c *check) checkSerialOrder(options Options) {
	c.loadNodes()
	if c.rankNodes(c.loadAccesses()) {
		c.verifyRanks()
	}
	c.loadScanPages()
	c.replayKeys()
	c.checkBoundsWidths()
	if c.metadata.HasFinalState {
		c.workers[0].checkUnseenInitialRows()
		c.workers[0].checkConservation()
	}
	if slices.ContainsFunc(c.workers, func(w *worker) bool { return w.hasListKey }) {
		c.checkListAppends()
	}
	if options.CrossCheck {
		c.workers[0].runCrossCheck()
	}
}

// checkCompleteness withholds a pass from a run that did not test what it was meant to.
func (c *check) checkCompleteness() {
	if !c.metadata.HasFinalState {
		c.addInconclusiveReason("the final state was not recorded")
	}
	sum := c.sumTotals()
	if sum.committedCount == 0 {
		c.addInconclusiveReason("no transaction committed")
	}
	if lateCount := sum.skippedCounts[PropertyResolution]; lateCount > 0 {
		c.addInconclusiveReason("%d transaction IDs stayed unresolved for more than %v, which the generator's lag of %v may have caused", lateCount, MaxResolveAfterHeal, c.metadata.MaxGeneratorLag)
	}
	for _, fault := range c.metadata.Faults {
		if fault.Error != "" {
			c.addInconclusiveReason("fault %s did not take effect: %s", describeFault(fault), fault.Error)
		}
	}
}

func (c *check) addInconclusiveReason(format string, arguments ...any) {
	c.inconclusiveReasons = append(c.inconclusiveReasons, fmt.Sprintf(format, arguments...))
}
