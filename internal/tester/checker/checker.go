// Package checker decides whether a history keeps the store's promises.
//
// The store's timestamps are a hint. The checker orders all operations by (timestamp, position in
// the history), verifies that this total order agrees with real time, and replays it on a sequential
// model. A wrong hint can therefore cause a false alarm, but never a pass. Once the order is fixed,
// each key replays independently of the others, so the work is parallel and nothing is sampled.
//
// The checker uses the types of package kv, and none of the store's logic.
package checker

import (
	"fmt"
	"runtime"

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
	// CrossCheck also runs Porcupine on a history that has min_timestamp. It is off by default
	// because the search is exponential and a passing replay is already a proof; turn it on for
	// small histories, to test the replay itself. See journal/checker.md.
	CrossCheck bool
}

// check is the state that the workers share. Each phase writes it only while they are not running.
type check struct {
	history  *history.History
	metadata *history.Metadata
	workers  []*worker
	// events is the grouping buffer. It exceeds maxEventCount only if one partition does.
	events        []event
	maxEventCount int

	initialRanges []*initialRange
	// snapshotTimestamps are those of the backups in ascending order, and then finalTimestamp.
	snapshotTimestamps []uint64
	scanPages          []*scanPage
	// inferredSteps has the transactions that took effect without being told so.
	inferredSteps map[history.Position]inferredStep

	inconclusiveReasons []string
}

// worker is the state of one goroutine.
type worker struct {
	*check
	findings
	record history.Record
	// callBuffer holds the records of the current transaction ID.
	callBuffer       []history.Record
	newInferredSteps []inferredStep
	completionBuffer []completion
	prefetchChecksum byte
	replay           keyReplay
}

// Check checks every record of recorded. The result is deterministic.
func Check(recorded *history.History, options Options) *Result {
	return newCheck(recorded, options).run(options)
}

func newCheck(recorded *history.History, options Options) *check {
	c := &check{history: recorded, metadata: &recorded.Metadata, maxEventCount: defaultMaxEventCount}
	workerCount := options.WorkerCount
	if workerCount <= 0 {
		workerCount = min(runtime.GOMAXPROCS(0), 1+recorded.GetRecordCount()/recordsPerWorker)
	}
	for range workerCount {
		c.workers = append(c.workers, &worker{check: c})
	}
	c.initialRanges = newInitialRanges(c.metadata.InitialRanges)
	c.snapshotTimestamps = getSnapshotTimestamps(c.metadata)
	return c
}

func (c *check) run(options Options) *Result {
	c.checkOutcomes()
	c.workers[0].checkAudits()
	if !c.metadata.OmitsMinTimestamp {
		c.checkRealTimeOrder()
	}
	// Without every outcome there is no serial order to compare anything with.
	if unresolvedCount := c.sumTotals().unresolvedCount; unresolvedCount > 0 {
		c.addInconclusiveReason("%d transaction IDs ended unknown and were never resolved, so the history cannot be replayed", unresolvedCount)
	} else {
		c.checkSerialOrder(options)
	}
	c.checkCompleteness()
	return c.buildResult()
}

func (c *check) checkSerialOrder(options Options) {
	c.loadScanPages()
	c.replayKeys()
	if c.metadata.HasFinalState {
		c.workers[0].checkUnseenInitialRows()
		c.workers[0].checkConservation()
	}
	if c.metadata.ListPrefix != "" {
		c.checkListAppends()
	}
	if options.CrossCheck || c.metadata.OmitsMinTimestamp {
		if err := c.workers[0].checkHintFreeOrder(); err != nil && c.metadata.OmitsMinTimestamp {
			c.addInconclusiveReason("the history has no min_timestamp, and %v", err)
		}
	}
}

// checkCompleteness withholds a pass from a run that did not test what it was meant to.
func (c *check) checkCompleteness() {
	if !c.metadata.HasFinalState {
		c.addInconclusiveReason("the final state was not recorded")
	}
	if c.sumTotals().committedCount == 0 {
		c.addInconclusiveReason("no transaction committed")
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
