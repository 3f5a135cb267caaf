package feedserver

import (
	"math"
	"testing"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
)

type fakeProgress struct{ hasReachedPresent, isCaughtUp, isScanning bool }

func (p fakeProgress) HasReachedPresent() bool { return p.hasReachedPresent }
func (p fakeProgress) IsCaughtUp() bool        { return p.isCaughtUp }
func (p fakeProgress) IsScanning() bool        { return p.isScanning }

func TestOnlyProgressBeyondTheCursorNeedsAReservation(t *testing.T) {
	unchanged, filtered := &puckettv1.FeedBatch{Cursor: "previous"}, &puckettv1.FeedBatch{Cursor: "next"}
	delivered := &puckettv1.FeedBatch{Cursor: "next"}
	delivered.Transactions = append(delivered.Transactions, nil)
	for _, c := range []struct {
		name            string
		progress        fakeProgress
		batch           *puckettv1.FeedBatch
		isNew, expected bool
	}{
		{name: "ordinary backlog", batch: delivered},
		{name: "backlog of other prefixes", batch: filtered, isNew: true},
		{name: "backlog before its first checkpoint", batch: unchanged, isNew: true, expected: true},
		{name: "unfinished scan", progress: fakeProgress{isScanning: true}, batch: unchanged, isNew: true, expected: true},
		{name: "resumed scan with transactions", progress: fakeProgress{isScanning: true}, batch: delivered, expected: true},
		{name: "new scan with transactions", progress: fakeProgress{isScanning: true}, batch: delivered, isNew: true},
		{name: "blocked partition", progress: fakeProgress{isCaughtUp: true}, batch: unchanged},
		{name: "present", progress: fakeProgress{hasReachedPresent: true}, batch: unchanged},
	} {
		if actual := needsReservation(c.progress, c.isNew, "previous", c.batch); actual != c.expected {
			t.Errorf("%s: needsReservation is %t, expected %t", c.name, actual, c.expected)
		}
	}
}

func TestContinuationHasPresentOnlyForItsCursor(t *testing.T) {
	continuation := encodeContinuation("cursor", 42)
	if actual := decodePresent(continuation, "cursor"); actual != 42 {
		t.Errorf("present is %d, expected 42", actual)
	}
	if actual := decodePresent(continuation, "other"); actual != math.MaxUint64 {
		t.Errorf("present with another cursor is %d, expected none", actual)
	}
}
