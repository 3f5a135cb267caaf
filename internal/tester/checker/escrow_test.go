package checker

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

type escrowConfig struct {
	seed                                            uint64
	callCount, keyCount, shardCount, generatorCount int
	// callInterval is the mean time between calls. A message takes 1 ms on average.
	callInterval time.Duration
	maximum      int64
	// clockJump is the most by which other work advances a clock between two calls.
	clockJump uint64
}

// escrowStore is a correct store of counters with two-phase commit, escrow and a logical clock for each
// shard. Its clocks drift much further apart than real ones, which makes the scheduler speculate often.
type escrowStore struct {
	escrowConfig
	random    *rand.Rand
	recorders []*history.Recorder
	now       time.Duration
	timers    timerHeap
	clocks    []uint64
	counters  []escrowCounter
}

type escrowCounter struct {
	row kv.Row
	// lowest and highest include the undecided additions.
	lowest, highest int64
}

type timer struct {
	time time.Duration
	run  func()
}

type timerHeap []timer

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].time < (*h)[j].time }
func (h *timerHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *timerHeap) Push(value any)     { *h = append(*h, value.(timer)) }

func (h *timerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func generateEscrowHistory(tb testing.TB, config escrowConfig) *history.History {
	tb.Helper()
	s := &escrowStore{escrowConfig: config, random: rand.New(rand.NewPCG(config.seed, 1)), clocks: make([]uint64, config.shardCount)}
	var parts []*history.History
	for range config.generatorCount {
		parts = append(parts, history.New(history.Config{}))
		s.recorders = append(s.recorders, parts[len(parts)-1].NewRecorder())
	}
	initial := kv.Row{Kind: kv.RowCounter, Counter: config.maximum / 2, Max: config.maximum}
	s.counters = slices.Repeat([]escrowCounter{{row: initial, lowest: initial.Counter, highest: initial.Counter}}, config.keyCount)
	if err := parts[0].AddInitialRange(initial, "k%d", config.keyCount); err != nil {
		tb.Fatal(err)
	}
	s.startCalls(0)
	for len(s.timers) > 0 {
		next := heap.Pop(&s.timers).(timer)
		s.now = next.time
		next.run()
	}
	for index, counter := range s.counters {
		s.recorders[0].RecordFinalRow(fmt.Sprint("k", index), counter.row)
	}
	parts[0].MarkFinalStateComplete()
	return history.Merge(parts...)
}

func (s *escrowStore) runAfter(meanDelay time.Duration, run func()) {
	heap.Push(&s.timers, timer{s.now + 1 + time.Duration(s.random.ExpFloat64()*float64(meanDelay)), run})
}

// sendMessage delays a few messages by far more than the others.
func (s *escrowStore) sendMessage(deliver func()) {
	meanDelay := 500 * time.Microsecond
	if s.random.IntN(20) == 0 {
		meanDelay = 10 * time.Millisecond
	}
	s.runAfter(meanDelay, deliver)
}

func (s *escrowStore) takeTimestamp(shard int, lowerBound uint64) uint64 {
	clock := &s.clocks[shard%s.shardCount]
	*clock = max(*clock, lowerBound) + 1
	return *clock
}

func (s *escrowStore) startCalls(callIndex int) {
	if callIndex == s.callCount {
		return
	}
	s.clocks[s.random.IntN(s.shardCount)] += s.random.Uint64N(s.clockJump + 1)
	if recorder := s.recorders[s.random.IntN(s.generatorCount)]; s.random.IntN(2) == 0 {
		s.readBounds(recorder, s.drawKeyIndex())
	} else {
		s.commitAdditions(recorder, fmt.Sprint(callIndex))
	}
	s.runAfter(s.callInterval, func() { s.startCalls(callIndex + 1) })
}

// drawKeyIndex prefers low indexes, so that a history has hot and cold keys.
func (s *escrowStore) drawKeyIndex() int { return s.random.IntN(1 + s.random.IntN(s.keyCount)) }

func (s *escrowStore) readBounds(recorder *history.Recorder, keyIndex int) {
	read := history.BoundsRead{Interval: history.Interval{Invoked: s.now}, Keys: []string{fmt.Sprint("k", keyIndex)}}
	s.sendMessage(func() {
		counter := s.counters[keyIndex]
		read.Bounds = []kv.Bounds{newRange(counter.lowest, counter.highest, s.takeTimestamp(keyIndex, 0))}
		s.sendMessage(func() {
			read.Completed = s.now
			recorder.RecordBounds(&read)
		})
	})
}

// escrowTransaction is a commit of additions to distinct keys.
type escrowTransaction struct {
	*escrowStore
	call       history.Commit
	keyIndexes []int
	isReserved []bool
	voteCount  int
	// highestVote is the highest timestamp of the votes so far.
	highestVote uint64
}

func (s *escrowStore) commitAdditions(recorder *history.Recorder, transactionID string) {
	t := &escrowTransaction{escrowStore: s, call: history.Commit{Interval: history.Interval{Invoked: s.now}, TransactionID: transactionID}}
	for range 1 + s.random.IntN(3) {
		if keyIndex := s.drawKeyIndex(); !slices.Contains(t.keyIndexes, keyIndex) {
			t.keyIndexes, t.isReserved = append(t.keyIndexes, keyIndex), append(t.isReserved, false)
			t.call.Operations = append(t.call.Operations, kv.Add(fmt.Sprint("k", keyIndex), s.random.Int64N(7)-3))
		}
	}
	t.call.Outcome.Status = kv.StatusCommitted
	for index := range t.keyIndexes {
		s.sendMessage(func() {
			t.prepareOperation(index)
			s.sendMessage(func() {
				if t.voteCount++; t.voteCount == len(t.keyIndexes) {
					t.decideOutcome(recorder)
				}
			})
		})
	}
}

func (t *escrowTransaction) prepareOperation(index int) {
	counter, operation := &t.counters[t.keyIndexes[index]], &t.call.Operations[index]
	vote := t.takeTimestamp(t.keyIndexes[index], 0)
	t.highestVote = max(t.highestVote, vote)
	_, lowestFailure := kv.AddWithinBounds(counter.lowest, operation.Number, 0, t.maximum)
	_, highestFailure := kv.AddWithinBounds(counter.highest, operation.Number, 0, t.maximum)
	switch {
	case lowestFailure != highestFailure:
		t.call.Outcome = refusedOutcome
	case lowestFailure != kv.FailureNone:
		t.call.Outcome = newRejected(vote, lowestFailure, index, operation.Key)
	default:
		t.isReserved[index] = true
		counter.lowest, counter.highest = counter.lowest+min(operation.Number, 0), counter.highest+max(operation.Number, 0)
	}
}

func (t *escrowTransaction) decideOutcome(recorder *history.Recorder) {
	timestamp, isCommitted := t.takeTimestamp(t.random.IntN(t.shardCount), t.highestVote), t.call.Outcome.Status == kv.StatusCommitted
	if isCommitted {
		t.call.Outcome.Timestamp = timestamp
	}
	t.sendMessage(func() {
		t.call.Completed = t.now
		recorder.RecordCommit(&t.call)
	})
	for index, keyIndex := range t.keyIndexes {
		counter, delta := &t.counters[keyIndex], t.call.Operations[index].Number
		if !t.isReserved[index] {
			continue
		}
		t.sendMessage(func() {
			counter.lowest, counter.highest = counter.lowest-min(delta, 0), counter.highest-max(delta, 0)
			if isCommitted {
				t.takeTimestamp(keyIndex, timestamp)
				counter.row.Apply(&t.call.Operations[index], timestamp)
				counter.lowest, counter.highest = counter.lowest+delta, counter.highest+delta
			}
		})
	}
}

func drawEscrowConfig(seed uint64) escrowConfig {
	random := rand.New(rand.NewPCG(seed, 2))
	return escrowConfig{
		seed: seed, callCount: 2000, keyCount: 2 << random.IntN(6), shardCount: 2 << random.IntN(4), generatorCount: max(random.IntN(4), 1),
		callInterval: 20 * time.Microsecond << random.IntN(6), maximum: 4 << random.IntN(6), clockJump: []uint64{0, 10, 1000}[random.IntN(3)],
	}
}

func TestConcurrentAdditionsNearTheirLimitsPass(t *testing.T) {
	for seed := range *escrowSeedCount {
		if err := Check(generateEscrowHistory(t, drawEscrowConfig(seed)), Options{}).Err(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestSchedulerRecoversFromWrongSpeculation(t *testing.T) {
	for _, seed := range []uint64{1040, 2995, 3046, 11405, 23107, 23355, 26658, 27361} {
		if result := Check(generateEscrowHistory(t, drawEscrowConfig(seed)), Options{}); result.Err() != nil || result.BacktrackCount == 0 {
			t.Errorf("seed %d: %d backtracks and error %v, expected a pass after backtracking", seed, result.BacktrackCount, result.Err())
		}
	}
}

// TestStaleBoundsAreFoundAmongConcurrentAdditions answers a late read with the initial counter, which
// its timestamp makes serializable.
func TestStaleBoundsAreFoundAmongConcurrentAdditions(t *testing.T) {
	config := escrowConfig{callCount: 100_000, keyCount: 300, shardCount: 8, generatorCount: 1, callInterval: 10 * time.Microsecond, maximum: 1 << 20, clockJump: 10}
	b := &builder{History: generateEscrowHistory(t, config)}
	b.recorder = b.NewRecorder()
	b.addBounds(900, 901, "k0", false, newRange(config.maximum/2, config.maximum/2, 0))
	result := Check(b.History, Options{})
	if actual := getViolatedProperties(result); !slices.Equal(actual, []Property{PropertyRealTimeOrder}) || !strings.Contains(result.Err().Error(), "k0 = 524288..524288 at timestamp 0") {
		t.Errorf("result is %v, expected a cycle with the stale read", result.Err())
	}
}

// BenchmarkCheckHotBounds has 500,000 calls a second, half of them bounds reads, on 3,000 rows.
func BenchmarkCheckHotBounds(b *testing.B) {
	recorded := generateEscrowHistory(b, escrowConfig{
		callCount: 2 * *purchaseCount, keyCount: 3000, shardCount: 48, generatorCount: 1, callInterval: 2 * time.Microsecond, maximum: 1000, clockJump: 10,
	})
	for b.Loop() {
		result := Check(recorded, Options{})
		if err := result.Err(); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(result.BacktrackCount), "backtracks")
	}
}
