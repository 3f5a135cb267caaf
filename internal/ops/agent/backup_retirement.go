package agent

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// retirementRetryInterval separates the attempts to retire a location that is unavailable.
const retirementRetryInterval = time.Minute

// retireBackup deletes the feed of the backup that this agent has written at location, once another location has a restore point.
// Until then the operator can return to location without a gap. It returns early after such a return, or if the other location is a copy.
func (a *agent) retireBackup(ctx context.Context, location backup.Location, feedName string) {
	start := time.Now()
	for delay := backupRetryInterval; retry.Sleep(ctx, delay) == nil; {
		current := a.current.Load()
		nextLocation := current.Settings.Backup.Location
		if nextLocation == location.Path {
			return
		} else if nextLocation == "" {
			continue
		}
		statuses := a.peers.queryStatuses(ctx, current.Document)
		index := slices.IndexFunc(statuses, func(status *Status) bool {
			return status != nil && status.Backup != nil && status.Backup.Location == nextLocation && status.Backup.LastPoint.After(start)
		})
		if index < 0 {
			continue
		} else if statuses[index].Backup.FeedName == feedName {
			return
		}
		switch err := backup.Retire(ctx, current.configs[catalog.DataGroup], location, feedName, a.getClientCredentials()); {
		case err == nil:
			a.Logger.Info("deleted the feed of the previous backup location", "location", location.Path, "feed", feedName)
			return
		case errors.Is(err, backup.ErrFeedMayBeInUse):
			a.Logger.Info("leaving the feed of the previous backup location", "location", location.Path, "feed", feedName, "cause", err)
			return
		default:
			a.Logger.Warn("cannot delete the feed of the previous backup location yet", "location", location.Path, "feed", feedName, "error", err)
			delay = retirementRetryInterval
		}
	}
}
