package node

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
)

// maxReportedSlotCount limits admin.Status.SlotLoads.
const maxReportedSlotCount = 10

func (l *eventLoop) listBusiestSlots(now time.Duration) []lock.SlotLoad {
	if !l.Engine.GetFormatVersion().Supports(format.FeatureMigrations) {
		return nil
	}
	loads := l.Engine.ListSlotLoads(now)
	return loads[:min(len(loads), maxReportedSlotCount)]
}
