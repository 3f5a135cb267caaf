package main

import (
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

// recorder makes the calls of one run, and records them.
type recorder struct {
	nodes *nodePool
	// name is unique to the run, and prefix starts all its keys.
	name, prefix string
	origin       time.Time

	// mutex guards the transactions of record with their calls, and its observations.
	mutex  sync.Mutex
	record verify.Record
}

func newRecorder(nodes *nodePool) *recorder {
	name := "blackbox-" + rand.Text()[:6]
	return &recorder{nodes: nodes, name: name, prefix: name + "/", origin: time.Now()}
}

func (r *recorder) getElapsed() time.Duration { return time.Since(r.origin) }

func (r *recorder) getIntervalSince(start time.Duration) verify.Interval {
	return verify.Interval{Start: start, End: r.getElapsed()}
}

func (r *recorder) addObservation(observation *verify.Observation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Observations = append(r.record.Observations, observation)
}

// addCall also adds t to the record, with its first call.
func (r *recorder) addCall(t *verify.Transaction, call verify.Call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	applySelections(t, call.Selections)
	if t.Calls = append(t.Calls, call); len(t.Calls) == 1 {
		r.record.Transactions = append(r.record.Transactions, t)
	}
}

func (r *recorder) addMalformedAnswer(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.MalformedAnswers = append(r.record.MalformedAnswers, fmt.Sprintf(format, arguments...))
}
