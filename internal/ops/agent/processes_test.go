package agent

import (
	"slices"
	"testing"
	"time"
)

func TestBackoffDoublesUpToItsLimitAndEndsAfterALongRun(t *testing.T) {
	table, key, origin := processTable{starts: map[processKey]startRecord{}}, processKey{name: "0.0"}, time.Unix(1000, 0)
	var startSeconds []int
	for second := range 204 {
		// The process exits at once, except for one run from second 91 to second 200.
		if isRunning := second > 91 && second < 200; !isRunning && table.reserveStart(key, origin.Add(time.Duration(second)*time.Second)) {
			startSeconds = append(startSeconds, second)
		}
	}
	if expected := []int{0, 1, 3, 7, 15, 31, 61, 91, 200, 201, 203}; !slices.Equal(startSeconds, expected) {
		t.Errorf("the starts are at %v, expected %v", startSeconds, expected)
	}
}
