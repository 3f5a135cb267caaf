package backup

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/barrier"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/net/driver"
)

// A restore point needs a barrier, and then the state of the cluster. Both wait for the slowest shard. So that such a shard causes no
// gap, a point ends with the advance round of its barrier, and the next barrier runs beside the release round and the reading of the state.

const (
	// maxDeferralLevel selects the longest deferral that a leader grants.
	maxDeferralLevel = 9
	// A barrier takes about five times as long as it defers decisions, so it gets barrierTimeoutFactor times its deferral timeout.
	barrierTimeoutFactor = 10
	// overlapInterval is the longest time between the starts of two barriers while they succeed. The other half of maxPointDistance is
	// for the arm and advance rounds of the second.
	overlapInterval        = maxPointDistance / 2
	refusalRetryDelay      = 200 * time.Millisecond
	maxPendingBarrierCount = 4
	// After a deferral above maxOverlapDeferral, restore points without a gap would stop healthy shards for 40% of the time or more, or be
	// impossible. The next barrier then starts after slowIntervalFactor times the deferral, which limits it to a quarter of the time.
	maxOverlapDeferral, slowIntervalFactor = 570 * time.Millisecond, 4
)

// barrierAttempt is a barrier that a goroutine runs. All fields but point.Start are valid once done is closed.
type barrierAttempt struct {
	point    loggedPoint
	level    int
	duration time.Duration
	// writerRoundTrip is that between this process and shard 0. It is 0 unless it was measured beside the barrier.
	writerRoundTrip time.Duration
	err             error
	done            chan struct{}
}

// getNextLevel returns the failedAttemptCount of TakeRestorePoint that replaces level.
// No deferral outlasts its barrier, so the level returns to 0 with the first fast success.
func (a *barrierAttempt) getNextLevel(level int) int {
	durationLevel := int(a.duration / barrier.MinDeferralTimeout)
	if a.err != nil {
		return min(max(level+1, durationLevel), maxDeferralLevel)
	}
	return min(level, durationLevel)
}

func (a *barrierAttempt) getDeferralTimeout() time.Duration {
	return time.Duration(1+a.level) * barrier.MinDeferralTimeout
}

// getSlowInterval returns the shortest time from the start of a to that of the next barrier, or 0 if its deferral was short.
// Shards defer decisions for one of their two round trips before point.End, and at most for the deferral timeout.
func (a *barrierAttempt) getSlowInterval() time.Duration {
	deferral := min((a.point.End.Sub(a.point.Start)-a.writerRoundTrip)/2, a.getDeferralTimeout())
	if deferral <= maxOverlapDeferral {
		return 0
	}
	return slowIntervalFactor * deferral
}

func (f *follower) startBarrier(ctx context.Context, level int) *barrierAttempt {
	attempt := &barrierAttempt{level: level, done: make(chan struct{})}
	point := &attempt.point
	point.copyNumber, point.Start = f.lastCopy.Load().number, time.Now()
	options := session.Options{Timeout: max(followTimeout, barrierTimeoutFactor*time.Duration(level)*barrier.MinDeferralTimeout)}
	go func() {
		defer close(attempt.done)
		var advance atomic.Pointer[RestorePoint]
		var writerRoundTrip atomic.Int64
		recordRoundTrip := func(roundTrip time.Duration, err error) {
			if err == nil {
				writerRoundTrip.Store(int64(roundTrip))
			}
		}
		recordAdvance := func(timestamp uint64) { advance.Store(&RestorePoint{Timestamp: timestamp, End: time.Now()}) }
		point.Timestamp, attempt.err = driver.Call(ctx, f.pointLoop, func(s *session.Session, done func(uint64, error)) {
			s.TakeRestorePoint(options, level, recordAdvance, done)
			if attempt.getDeferralTimeout() > maxOverlapDeferral {
				s.MeasureBarrierRoundTrip(options, recordRoundTrip)
			}
		})
		point.End, attempt.duration, attempt.writerRoundTrip = time.Now(), time.Since(point.Start), time.Duration(writerRoundTrip.Load())
		if advanced := advance.Load(); advanced != nil && (advanced.Timestamp == point.Timestamp || attempt.err != nil) {
			point.End = advanced.End
		}
	}()
	return attempt
}

// barrierSequence has the result of the attempts that have finished, in the order of their starts.
type barrierSequence struct {
	level         int
	hasSucceeded  bool
	lastTimestamp uint64
	slowInterval  time.Duration
}

// allowsOverlap reports whether a barrier may start before its predecessor has finished.
func (s *barrierSequence) allowsOverlap() bool { return s.hasSucceeded && s.slowInterval == 0 }

// getDelay returns the pause after the last attempt, which started elapsed ago.
func (s *barrierSequence) getDelay(elapsed time.Duration) time.Duration {
	if s.hasSucceeded {
		return max(restorePointInterval, s.slowInterval) - elapsed
	}
	return max(refusalRetryDelay, s.slowInterval-elapsed)
}

// finishBarrier waits for attempt, and sends its point to barriers. It reports a refusal, and returns any other error.
func (f *follower) finishBarrier(ctx context.Context, sequence *barrierSequence, attempt *barrierAttempt, barriers chan<- loggedPoint) error {
	<-attempt.done
	sequence.level, sequence.hasSucceeded, sequence.slowInterval = attempt.getNextLevel(sequence.level), attempt.err == nil, attempt.getSlowInterval()
	if _, isRefused := errors.AsType[*session.RefusedError](attempt.err); isRefused {
		f.reportRetry(attempt.err)
		return nil
	}
	// The request of an overlapping attempt may have overtaken that of its predecessor.
	if attempt.err != nil || attempt.point.Timestamp <= sequence.lastTimestamp {
		return attempt.err
	}
	sequence.lastTimestamp = attempt.point.Timestamp
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case barriers <- attempt.point:
		return nil
	}
}

// runBarriers sends restore points without a state. Barriers that fail or are too slow do not overlap, because they defer decisions without a gain.
func (f *follower) runBarriers(ctx context.Context, barriers chan<- loggedPoint) error {
	var sequence barrierSequence
	for previous := (*barrierAttempt)(nil); ; {
		current := f.startBarrier(ctx, sequence.level)
		if previous != nil {
			if err := f.finishBarrier(ctx, &sequence, previous, barriers); err != nil {
				return err
			}
		}
		var overlapStart <-chan time.Time
		if sequence.allowsOverlap() {
			overlapStart = time.After(overlapInterval - time.Since(current.point.Start))
		}
		select {
		case <-overlapStart:
			previous = current
			continue
		case <-current.done:
			previous = nil
		}
		if err := f.finishBarrier(ctx, &sequence, current, barriers); err != nil {
			return err
		}
		if err := retry.Sleep(ctx, sequence.getDelay(time.Since(current.point.Start))); err != nil {
			return err
		}
	}
}

// completeRestorePoints adds its state to each of barriers, and appends it to points. One reading serves all barriers that have finished.
func (f *follower) completeRestorePoints(ctx context.Context, barriers <-chan loggedPoint) error {
	var previous RestorePoint
	var previousState ClusterState
	for {
		var points []loggedPoint
		for len(points) == 0 || len(barriers) > 0 {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case point := <-barriers:
				points = append(points, point)
			}
		}
		var catalog feed.Catalog
		err := driver.RetryRefusals(ctx, f.OnRetry, func() (err error) {
			catalog, err = driver.CallWithOptions(ctx, f.pointLoop, followOptions, (*session.Session).DescribeFeeds)
			return err
		})
		if err != nil {
			return err
		}
		stateEnd := time.Now()
		for index := range points {
			point := &points[index]
			state := buildClusterState(&catalog, point.Timestamp)
			encoded, err := json.Marshal(state)
			if err != nil {
				return err
			}
			point.state, point.End = string(encoded), selectPointEnd(previous, point.End, stateEnd, state.hasSameDefinitions(previousState))
			previous, previousState = point.RestorePoint, state
		}
		f.mutex.Lock()
		f.points = append(f.points, points...)
		f.mutex.Unlock()
	}
}

// selectPointEnd returns the End of the point after previous. Its transactions precede barrierEnd, but its state may show a later
// change, such as the deletion of a feed. So it ends with the reading of the state, unless that would cause a gap and shows no change.
func selectPointEnd(previous RestorePoint, barrierEnd, stateEnd time.Time, isStateUnchanged bool) time.Time {
	switch {
	case !isStateUnchanged || !isGap(previous.Start, stateEnd):
		return stateEnd
	case barrierEnd.Before(previous.End):
		return previous.End
	}
	return barrierEnd
}

// hasSameDefinitions reports whether both states differ at most in what advances continuously.
func (s ClusterState) hasSameDefinitions(other ClusterState) bool {
	for _, state := range []*ClusterState{&s, &other} {
		state.MinIDTime, state.Feeds = 0, slices.Clone(state.Feeds)
		for index := range state.Feeds {
			state.Feeds[index].Acknowledged = nil
		}
	}
	return reflect.DeepEqual(s, other)
}
