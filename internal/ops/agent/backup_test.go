package agent

import (
	"testing"
	"time"
)

func TestBackupPauseGrowsUpToTheCopyInterval(t *testing.T) {
	var pause backupPause
	now := time.Now()
	for _, expected := range []time.Duration{time.Minute, 4 * time.Minute, 16 * time.Minute, time.Hour, time.Hour} {
		if pause = pause.getNext(now, time.Hour); pause.duration != expected {
			t.Fatalf("the pause is %v, expected %v", pause.duration, expected)
		}
		now = pause.end.Add(time.Minute)
	}
	if actual := pause.getNext(now.Add(time.Hour), time.Hour).duration; actual != minBackupPause {
		t.Errorf("the pause after an interval without one is %v, expected %v", actual, minBackupPause)
	}
}
