package flow

import (
	"testing"
	"time"
)

// findFirstRefusal offers 1,000 items a second with a timeout of 5 s to a queue that has carried
// earlierRate until now, and then serves 100 a second.
func findFirstRefusal(earlierRate int) time.Duration {
	var backlog Backlog
	now := time.Second
	for ; now < 2*time.Second; now += time.Second / time.Duration(earlierRate) {
		backlog.Throughput.AddEvent(now)
	}
	startTime := now
	for index := 1; backlog.CheckArrival(now, 5*time.Second) == 0; index++ {
		if backlog.AddItem(now); index%10 == 0 {
			backlog.RemoveItem(now, true)
			backlog.Throughput.AddEvent(now)
		}
		now += time.Millisecond
	}
	return now - startTime
}

func TestBacklogRefusesASurgeSoonerThanBehindASlowServer(t *testing.T) {
	if delay := findFirstRefusal(100); delay > 800*time.Millisecond {
		t.Errorf("first refusal of a surge after %v, expected at most 800ms", delay)
	}
	if delay := findFirstRefusal(1000); delay < 1500*time.Millisecond || delay > 2500*time.Millisecond {
		t.Errorf("first refusal behind a slow server after %v, expected 1.5s to 2.5s", delay)
	}
}
