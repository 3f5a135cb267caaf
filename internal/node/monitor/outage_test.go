package monitor

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

func TestWaitingMoveOfADeadNodeIsNotDone(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	samples[1] = nodeSample{err: errors.New("connection refused"), lastMove: admin.Move{Phase: admin.MoveReserved, PlannedMoveCount: 6}, hasDestination: true}
	overview := buildTestOverview(t, samples, samples)
	if moves := overview.Moves; len(moves) != 1 || moves[0].Node != "0.1" || moves[0].Step != MoveUnknown || overview.PlannedMoveCount != 6 {
		t.Errorf("moves are %+v of %d, expected that of node 0.1 in the step %s, of 6", moves, overview.PlannedMoveCount, MoveUnknown)
	}
}

func TestBackupThatAcknowledgesOldChangesIsStalled(t *testing.T) {
	for backlogAge, expected := range map[time.Duration]FeedState{time.Second: FeedActive, time.Minute: FeedStalled} {
		samples := newHealthySamples(time.Minute, 0)
		for node := range samples {
			status := samples[node].status
			status.Process.WallClock = time.Unix(1000, 0)
			status.Txn.Feeds = []txn.FeedStatus{{Name: "backup", IsStarted: true, IsBackup: true, AcknowledgeTime: status.Process.WallClock.UnixMilli(), BacklogAge: backlogAge}}
			samples[node].status = status
		}
		if feed := buildTestOverview(t, samples, samples).Feeds[0]; feed.State != expected || feed.AcknowledgementAgeMillis != backlogAge.Milliseconds() {
			t.Errorf("the feed is %+v with a backlog of %v, expected %s with that age", feed, backlogAge, expected)
		}
	}
}

func TestBackupIsNotBlamedForAnUnavailableShard(t *testing.T) {
	samples := newHealthySamples(time.Minute, 0)
	for node := range samples {
		samples[node].status.Txn.Feeds = []txn.FeedStatus{{Name: "backup", IsStarted: true, IsBackup: true}}
	}
	samples[0] = nodeSample{err: errors.New("connection refused")}
	warnings := buildTestOverview(t, samples, samples).Warnings
	if !slices.ContainsFunc(warnings, func(warning string) bool {
		return strings.HasSuffix(warning, "for 1m0s; it can save none until every shard serves")
	}) {
		t.Errorf("warnings are %q, expected one that names the unavailable shard as the cause", warnings)
	}
}
