package node

import (
	"context"
	"encoding/json"
	"os"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/replica"
)

const (
	// scrubScheduleFileName is the file of a data directory with a scrubSchedule.
	scrubScheduleFileName = "scrub.json"
	// maxScheduleSaveInterval limits the time from the end of a pass to its record.
	maxScheduleSaveInterval = 10 * time.Second
)

// scrubSchedule has the ends of the last passes, or else the first start. Without it, a node that restarts often would never begin a pass.
type scrubSchedule struct {
	FileTime time.Time `json:"files"`
	RowTime  time.Time `json:"rows"`
}

// loadScrubAges returns the ages of the last passes. Those of files that a move has just copied are unknown, so both are due.
func (n *node) loadScrubAges() (fileAge, rowAge time.Duration) {
	var schedule scrubSchedule
	content, _ := os.ReadFile(n.directory.GetPath(scrubScheduleFileName)) // After an error, it is invalid.
	if json.Unmarshal(content, &schedule) == nil {
		return max(time.Since(schedule.FileTime), 0), max(time.Since(schedule.RowTime), 0)
	}
	if interval, _ := n.tuning.Replica.GetScrubPace(); n.HasStartedAsDestination() {
		return interval / 2, interval / 2
	}
	return 0, 0
}

// saveScrubSchedulePeriodically saves the schedule after the start and after each pass. It returns when ctx ends.
func (n *node) saveScrubSchedulePeriodically(ctx context.Context, scrubInterval time.Duration) {
	var savedCounts *[2]uint64
	for retry.Sleep(ctx, min(scrubInterval/100, maxScheduleSaveInterval)) == nil {
		rows, err := callOnLoop(ctx, n, func(loop *eventLoop) replica.ScrubStatus { return loop.Replica.GetScrubStatus() })
		files, now := n.fileScrub.getStatus(n.GetUptime()), time.Now()
		counts := [2]uint64{files.PassCount, rows.PassCount}
		if err != nil || savedCounts != nil && *savedCounts == counts {
			continue
		}
		content, err := json.Marshal(scrubSchedule{FileTime: now.Add(-files.PassAge), RowTime: now.Add(-rows.PassAge)})
		// After a failure, such as on a full disk, the next iteration tries again.
		if err == nil && fileutil.WriteFile(n.directory.GetPath(scrubScheduleFileName), content, 0o600) == nil {
			savedCounts = &counts
		}
	}
}
