package runner

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/apiclient"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

const seatWorkload = `
name: seats
dataset: {trains: 20, rows_per_train: 1, routes: 5, wallets: 2000, hot_trains: 4,
          seating: {coaches: 3, seats_per_coach: 24, segments: 5, group_size: 6, fare_tiers: 3, seats_per_fare: 15}}
clients: {timeout: 30s, duplicate_fraction: 0.2, duplicate_delay: 300ms}
streams:
  - {name: buyers, kind: seat_purchase, duration: 2s, count: 400, hot_fraction: 0.5, exact_fraction: 0.1}
  - {name: bots, kind: seat_purchase, duration: 2s, count: 100, hot_fraction: 1, insufficient_funds: true}
  - {name: checkout, kind: checkout, assigned_seats: true, duration: 2s, count: 300, hot_fraction: 0.5, exact_fraction: 0.1,
     hold_timeout: 1s, payment_delay: 1200ms}
  - {name: refunds, kind: refund, start: 1s, duration: 2s, count: 200}
  - {name: readers, kind: strict_read, assigned_seats: true, duration: 2s, count: 20, hot_fraction: 1}
  - {name: browsers, kind: availability, assigned_seats: true, duration: 2s, count: 100, hot_fraction: 1}
  - {name: watchers, kind: watch, duration: 1s, count: 30, hot_fraction: 0.5}
  - {name: audits, kind: audit, start: 1s, count: 1}
`

func TestAssignedSeatsThroughEveryProtocol(t *testing.T) {
	t.Parallel()
	for _, protocol := range []apiclient.Protocol{"", apiclient.ProtocolHTTP, apiclient.ProtocolGRPC, apiclient.ProtocolGRPCStream} {
		t.Run(string(protocol), func(t *testing.T) {
			t.Parallel()
			parsed, err := workload.Parse([]byte(seatWorkload))
			if err != nil {
				t.Fatal(err)
			}
			options := newOptions(t, 3)
			options.Protocol, options.FeedConsumerCount = protocol, 1
			result := runWorkloadToVerdict(t, parsed, options, checker.VerdictPass)
			checkPropertiesPassed(t, result, checker.PropertySelections, checker.PropertyConservation, checker.PropertyTrueRejections,
				checker.PropertyHolds, checker.PropertyFeeds, checker.PropertyBackups, checker.PropertyWatches)
			for name, stream := range result.Report.Streams {
				if (stream.Committed == 0) != (name == "bots") || stream.Committed+stream.Rejected != stream.Offered {
					t.Errorf("stream %s: %+v", name, stream)
				}
			}
			if buyers, holds := result.Report.Streams["buyers"], result.Report.Holds; buyers.Rejected == 0 || holds.Expired == 0 || holds.FailedReversals != 0 {
				t.Errorf("%d buyers were rejected and the holds are %+v, expected a sell-out and expiries without failures", buyers.Rejected, holds)
			}
		})
	}
}

func TestWatchersIgnoreTheCoachesOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	options := Options{ClusterFile: clustertest.Start(t, 1).GetConfig().Path}
	parsed := parseWorkload(t, `
clients: {timeout: 30s}
streams:
  - {name: buyers, kind: seat_purchase, duration: 500ms, count: 20}
  - {name: watchers, kind: watch, duration: 100ms, count: 5}`)
	for _, coachCount := range []int{13, 10} {
		parsed.Dataset.Seating.CoachCount = coachCount
		checkPropertiesPassed(t, runWorkloadToVerdict(t, parsed, options, checker.VerdictPass), checker.PropertyWatches)
	}
}
