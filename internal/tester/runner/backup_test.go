package runner

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/checker"
)

func TestBackupsAndFeedsUnderFaultsFollowTheSerialOrder(t *testing.T) {
	t.Parallel()
	options := newOptions(t, 3)
	options.BackupTimes = []time.Duration{time.Second / 2, time.Second, 3 * time.Second}
	options.RestoreTimes, options.FeedConsumerCount = []time.Duration{5 * time.Second}, 2
	result := runToVerdict(t, `
network: {round_trip: 10ms, jitter: 10ms}
streams:
  - {name: buyers, kind: purchase, duration: 5s, rate: 500, hot_fraction: 0.5}
  - {name: refunds, kind: refund, duration: 5s, rate: 100}
  - {name: transfers, kind: transfer, duration: 5s, rate: 300, hot_wallets: {count: 3, fraction: 0.5}}
  - {name: lists, kind: list_append, duration: 5s, rate: 20}
faults:
  - {start: 1s, duration: 1s, kind: kill, target: "random_leaders:1"}`, options, checker.VerdictPass)
	checkPropertiesPassed(t, result, checker.PropertyBackups, checker.PropertyFeeds)
	if backups := result.History.Metadata.Backups; len(backups) != 4 {
		t.Errorf("%d backups and restore points in the history, expected 4", len(backups))
	}
}
