package checker

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

type randomConfig struct {
	seed                uint64
	callCount, keyCount int
	// corruptionPeriod, if not 0, is the number of calls between wrong reads.
	corruptionPeriod int
}

// randomStore executes random calls one at a time with kv.Row.Apply, which the checker's model does
// not share, and reports each with an interval that overlaps those of its neighbours.
type randomStore struct {
	randomConfig
	random    *rand.Rand
	recorder  *history.Recorder
	rows      map[string]kv.Row
	timestamp uint64
}

func generateRandomHistory(config randomConfig) *history.History {
	recorded := history.New(history.Config{})
	s := &randomStore{randomConfig: config, random: rand.New(rand.NewPCG(config.seed, 0)), recorder: recorded.NewRecorder(), rows: map[string]kv.Row{}}
	for s.timestamp = 1; s.timestamp <= uint64(config.callCount); s.timestamp++ {
		isCorrupt := config.corruptionPeriod > 0 && s.timestamp%uint64(config.corruptionPeriod) == 0
		if isCorrupt || s.random.IntN(4) == 0 {
			s.runRead(isCorrupt)
		} else {
			s.runTransaction()
		}
	}
	for _, key := range slices.Sorted(maps.Keys(s.rows)) {
		if s.rows[key].Exists() {
			s.recorder.RecordFinalRow(key, s.rows[key])
		}
	}
	recorded.MarkFinalStateComplete()
	return recorded
}

func (s *randomStore) drawKey() string { return fmt.Sprintf("k%d", s.random.IntN(s.keyCount)) }

func (s *randomStore) drawInterval() history.Interval {
	now := time.Duration(s.timestamp) * time.Millisecond
	return history.Interval{Invoked: now - time.Duration(s.random.IntN(3000))*time.Microsecond, Completed: now + time.Duration(s.random.IntN(3000))*time.Microsecond}
}

func (s *randomStore) drawOperation() kv.Operation {
	key, number := s.drawKey(), int64(s.random.IntN(9)-4)
	choices := []kv.Operation{
		kv.Put(key, fmt.Appendf(nil, "%0*d", s.random.IntN(16), s.timestamp)), kv.PutCounter(key, number, -3, 5), kv.Add(key, number), kv.Add(key, -number),
		kv.AddOrCreate(key, number, 0, 6), kv.Delete(key), kv.CheckExists(key), kv.CheckAbsent(key), kv.CheckVersion(key, s.rows[key].Version),
		kv.SetCounter(key, number), kv.SetBounds(key, -2, 4), kv.SetMin(key, number), kv.SetMax(key, number),
	}
	return choices[s.random.IntN(len(choices))]
}

func (s *randomStore) runRead(isCorrupt bool) {
	read := history.Read{Interval: s.drawInterval(), Timestamp: s.timestamp, Keys: []string{s.drawKey(), s.drawKey()}}
	read.Rows = []kv.Row{s.rows[read.Keys[0]], s.rows[read.Keys[1]]}
	if isCorrupt {
		read.Rows[1] = newBytes("never written", 1)
	}
	s.recorder.RecordRead(&read)
}

func (s *randomStore) runTransaction() {
	key := s.drawKey()
	attempt := history.Attempt{Hash: s.timestamp, Reads: []kv.Entry{{Key: key, Row: s.rows[key]}}}
	for range 1 + s.random.IntN(3) {
		attempt.Operations = append(attempt.Operations, s.drawOperation())
	}
	call := history.Transact{Interval: s.drawInterval(), TransactionID: fmt.Sprint(s.timestamp), Attempts: []history.Attempt{attempt}, Outcome: s.executeOperations(attempt.Operations)}
	call.Outcome.RequestHash = attempt.Hash
	if s.random.IntN(5) == 0 {
		s.recorder.RecordOutcomeQuery(&history.OutcomeQuery{Interval: s.drawInterval(), TransactionID: call.TransactionID, IsResolve: true, Outcome: call.Outcome})
		call.Outcome = unknownOutcome
	}
	s.recorder.RecordTransact(&call)
}

func (s *randomStore) executeOperations(operations []kv.Operation) kv.Outcome {
	written := map[string]kv.Row{}
	for index, operation := range operations {
		row, isWritten := written[operation.Key]
		if !isWritten {
			row = s.rows[operation.Key]
		}
		if reason := row.Apply(&operation, s.timestamp); reason != kv.FailureNone {
			return newRejected(s.timestamp, reason, index, operation.Key)
		}
		if operation.Kind.IsWrite() {
			written[operation.Key] = row
		}
	}
	maps.Copy(s.rows, written)
	return newCommitted(s.timestamp)
}

func TestRandomSerialHistoriesPass(t *testing.T) {
	for seed := range uint64(300) {
		result := Check(generateRandomHistory(randomConfig{seed: seed, callCount: 200, keyCount: 4}), Options{CrossCheck: true})
		if err := result.Err(); err != nil || result.Properties[PropertyCrossCheck].Verdict != VerdictPass {
			t.Fatalf("seed %d: cross-check verdict %s; %v", seed, result.Properties[PropertyCrossCheck].Verdict, err)
		}
	}
}

func TestReplayAndPorcupineBothFindAWrongRead(t *testing.T) {
	for seed := range uint64(100) {
		result := Check(generateRandomHistory(randomConfig{seed: seed, callCount: 200, keyCount: 4, corruptionPeriod: 150}), Options{CrossCheck: true})
		if actual, expected := getViolatedProperties(result), []Property{PropertySerializability, PropertyCrossCheck}; !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: violated properties are %v, expected %v", seed, actual, expected)
		}
	}
}

func BenchmarkCheckSmallHistory(b *testing.B) {
	recorded := generateRandomHistory(randomConfig{seed: 1, callCount: 500, keyCount: 20})
	b.ReportAllocs()
	for b.Loop() {
		if err := Check(recorded, Options{}).Err(); err != nil {
			b.Fatal(err)
		}
	}
}

func TestCrossCheckSkipsAHistoryWithLargeStates(t *testing.T) {
	const rowCount = 3000
	b := newBuilder()
	for index := range rowCount {
		key, timestamp := fmt.Sprint("k", index), uint64(10+index)
		b.addCommit(10+2*index, 11+2*index, key, newCommitted(timestamp), kv.CheckExists("seat"), kv.Put(key, nil))
		b.setFinalRows(kv.Entry{Key: key, Row: newBytes("", timestamp)})
	}
	result := Check(b.finishHistory(), Options{CrossCheck: true})
	if checkedCount := result.Properties[PropertyCrossCheck].CheckedCount; result.Err() != nil || checkedCount >= rowCount {
		t.Errorf("%d operations were cross-checked with error %v, expected a pass with fewer than %d", checkedCount, result.Err(), rowCount)
	}
}
