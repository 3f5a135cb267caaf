package backup

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
)

func TestChangesWithoutAPointAreAcknowledgedOnlyAgainstAnExpiry(t *testing.T) {
	entries := []format.FeedEntry{{Shard: 0, Operations: make([]byte, 600)}, {Shard: 1, Operations: make([]byte, 600)}}
	policy := newAcknowledgementPolicy(8000)
	const pointIndex = 5
	for index, expected := range []string{"", "", "", "1", "", "5", "", "", "", "7"} {
		if actual := policy.addFrame(entries, strconv.Itoa(index), index == pointIndex); actual != expected {
			t.Errorf("frame %d acknowledges cursor %q, expected %q", index, actual, expected)
		}
	}
}

func TestCommitWithoutAPointAcknowledgesNothing(t *testing.T) {
	f := openTestFollower(t, t.TempDir())
	requireSuccess(t, f.createBackupSet(t.Context(), 0, head{FeedName: "backup-aaaaaaaa"}))
	f.lastCopy.Store(&fullCopy{number: -1})
	durablePoints := make(chan RestorePoint)
	f.head.LastPoint, f.durableCursors = newTestPoint(1, 0).RestorePoint, make(chan string, 1)
	f.OnRestorePoint = func(point RestorePoint) { durablePoints <- point }
	for cursor, dueCursor := range map[string]string{"omitted": "", "due": "due"} {
		needsAcknowledgement := dueCursor != ""
		ctx, cancel := context.WithCancel(t.Context())
		frames, encoded := make(chan pendingFrame, 1), make(chan []byte, 1)
		encoded <- []byte("frame")
		frames <- pendingFrame{encoded: encoded, cursor: cursor, dueCursor: dueCursor}
		var writer sync.WaitGroup
		writer.Go(func() {
			if err := f.writeFrames(ctx, frames, make(chan *frameEncoder, 1)); !errors.Is(err, context.Canceled) {
				t.Error(err)
			}
		})
		<-durablePoints
		cancel()
		writer.Wait()
		if isAcknowledged := len(f.durableCursors) > 0 && <-f.durableCursors == cursor; isAcknowledged != needsAcknowledgement || f.head.Cursor != cursor {
			t.Errorf("cursor %q is acknowledged: %v, and the head has %q; expected %v and that cursor", cursor, isAcknowledged, f.head.Cursor, needsAcknowledgement)
		}
	}
}
