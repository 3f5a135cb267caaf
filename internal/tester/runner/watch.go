package runner

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/tester/apiclient"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

const (
	// watchLagSuffix follows a watch stream's name in that of the statistics of its lag.
	watchLagSuffix = " lag"
	// watchClientCount SDK clients divide the watchers, as that many gateways would. Each client watches a train once.
	watchClientCount = 4
	// A train has at most one lag sample in each lagSampleInterval, and one update in the history in each recordingInterval.
	lagSampleInterval, recordingInterval = 250 * time.Millisecond, time.Second
	// convergenceTimeout limits the time until all watchers have the final rows.
	convergenceTimeout = 30 * time.Second
)

// watchSource is the SDK or the API.
type watchSource interface {
	Watch(ctx context.Context, prefix string) iter.Seq2[*client.WatchUpdate, error]
}

// watchGroup runs the watchers of one generator. Its methods are safe for concurrent use.
type watchGroup struct {
	*run
	ctx      context.Context
	stop     context.CancelFunc
	sources  []watchSource
	watchers sync.WaitGroup
	// trains has an element for each train of the dataset, by the prefix of its coaches.
	trains map[string]*watchedTrain
	// isRecordedKey is false for a coach that only an earlier run has loaded.
	isRecordedKey func(key string) bool

	mutex        sync.Mutex
	recorder     *history.Recorder
	watcherCount int
	// lagStatistics has the lags of each stream.
	lagStatistics []streamStatistics
}

// watchedTrain is what the watchers of one train share.
type watchedTrain struct {
	mutex    sync.Mutex
	watchers []*watcher
	// samples only grows, and is in order of time.
	samples           []lagSample
	nextRecordingTime time.Duration
	// digests has the state of the first watcher that reached each position.
	digests map[string]uint64
	// rowIndexes has the index of each of keys.
	rowIndexes map[string]int
	keys       []string
}

// lagSample is a claim whose buyer was answered at answerTime.
type lagSample struct {
	answerTime time.Duration
	key        string
	seat       int
	bits       kv.Bits
}

func (s *lagSample) isVisible(coach []byte) bool {
	return s.seat < s.bits.CountUnits(coach) && s.bits.GetMaskedUnit(coach, s.seat) == s.bits.Mask
}

// newWatchGroup returns nil without a watch stream. stopWatchers must follow.
func (r *run) newWatchGroup(ctx context.Context, apiSource watchSource) (*watchGroup, error) {
	if !r.plan.HasStreamKind(workload.KindWatch) {
		return nil, nil
	}
	g := &watchGroup{run: r, trains: map[string]*watchedTrain{}, recorder: r.history.NewRecorder(), lagStatistics: make([]streamStatistics, len(r.plan.Streams))}
	g.ctx, g.stop = context.WithCancel(ctx)
	g.isRecordedKey = r.newKeyFilter()
	for train := range int(r.plan.Dataset.TrainCount) {
		g.trains[rail.FormatTrainPrefix(train)] = &watchedTrain{}
	}
	if apiSource != nil {
		g.sources = []watchSource{apiSource}
		return g, nil
	}
	for range watchClientCount {
		source, err := client.Open(r.supervisor.GetConfig().Path, client.Config{})
		if err != nil {
			g.stopWatchers()
			return nil, err
		}
		g.sources = append(g.sources, source)
	}
	return g, nil
}

// stopWatchers accepts a nil group, and repeated calls.
func (g *watchGroup) stopWatchers() {
	if g == nil {
		return
	}
	g.stop()
	g.watchers.Wait()
	for _, source := range g.sources {
		if sdkClient, isSDK := source.(*client.Client); isSDK {
			sdkClient.Close()
		} else if apiWatcher, isAPI := source.(*apiclient.Watcher); isAPI {
			apiWatcher.Close()
		}
	}
	g.sources = nil
}

// startWatcher calls done at the first update, or after timeout. The watcher continues until stopWatchers.
func (g *watchGroup) startWatcher(streamIndex int, prefix string, timeout time.Duration, done func(kv.Outcome, error)) {
	g.mutex.Lock()
	g.watcherCount++
	source := g.sources[g.watcherCount%len(g.sources)]
	g.mutex.Unlock()
	var once sync.Once
	finishCall := func(outcome kv.Outcome, err error) { once.Do(func() { done(outcome, err) }) }
	timer := time.AfterFunc(timeout, func() { finishCall(kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalTimeout}, nil) })
	w := &watcher{watchGroup: g, streamIndex: streamIndex, prefix: prefix, train: g.trains[prefix]}
	w.train.mutex.Lock()
	w.train.watchers = append(w.train.watchers, w)
	w.train.mutex.Unlock()
	g.watchers.Go(func() {
		defer timer.Stop()
		for g.ctx.Err() == nil {
			for update, err := range source.Watch(g.ctx, prefix) {
				if _, isRefused := errors.AsType[*client.RefusedError](err); err == nil {
					finishCall(kv.Outcome{Status: kv.StatusCommitted, AttemptCount: 1}, nil)
					w.applyUpdate(update)
				} else if !isRefused && g.ctx.Err() == nil {
					finishCall(kv.Outcome{}, err)
					w.reportViolation("ended with the error %q", err)
					return
				}
			}
		}
	})
}

// offerSample takes the operations and the outcome of a commit that was answered at answerTime.
func (g *watchGroup) offerSample(operations []kv.Operation, outcome *kv.Outcome, answerTime time.Duration) {
	for _, selection := range outcome.Selections {
		train := g.trains[selection.Key[:min(strings.IndexByte(selection.Key, '}')+2, len(selection.Key))]]
		if train == nil || len(selection.Units) == 0 || selection.OperationIndex >= len(operations) {
			continue
		}
		train.mutex.Lock()
		if count := len(train.samples); len(train.watchers) > 0 && (count == 0 || answerTime >= train.samples[count-1].answerTime+lagSampleInterval) {
			bits := operations[selection.OperationIndex].GetBits()
			train.samples = append(train.samples, lagSample{answerTime, selection.Key, selection.Units[0], kv.Bits{UnitBits: bits.UnitBits, Mask: bits.Mask}})
		}
		train.mutex.Unlock()
	}
}

// finishWatchers requires every watcher to reach the final rows, and adds the lags to total. It accepts a nil group.
func (g *watchGroup) finishWatchers(ctx context.Context, total *statistics) error {
	if g == nil {
		return nil
	}
	deadline := time.Now().Add(convergenceTimeout)
	for prefix, train := range g.trains {
		for len(train.watchers) > 0 {
			digest, err := g.scanDigest(ctx, prefix)
			if err != nil {
				return fmt.Errorf("scan the watched rows: %w", err)
			}
			if lagging := train.findLaggingWatcher(digest); lagging == nil {
				break
			} else if time.Now().After(deadline) {
				lagging.reportViolation("lacks the final rows %v after the streams", convergenceTimeout)
				break
			}
			_ = retry.Sleep(ctx, idlePollInterval) // The next scan fails if ctx has ended.
		}
	}
	g.stopWatchers()
	for index := range g.lagStatistics {
		if g.plan.Streams[index].Kind == workload.KindWatch {
			total.streams[len(g.plan.Streams)+index] = g.lagStatistics[index]
		}
	}
	return nil
}

// scanDigest returns the watcher.digest of the current rows with prefix.
func (g *watchGroup) scanDigest(ctx context.Context, prefix string) (digest uint64, err error) {
	err = g.scanShard(ctx, int(g.plan.Keyspace.GetShard(prefix)), prefix, func(entries []kv.Entry) {
		for index := range entries {
			digest ^= hashRow(entries[index].Key, &entries[index].Row)
		}
	})
	return digest, err
}

func (t *watchedTrain) findLaggingWatcher(digest uint64) *watcher {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, w := range t.watchers {
		if w.sharedDigest != digest {
			return w
		}
	}
	return nil
}
