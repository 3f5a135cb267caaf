package monitor

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

func TestOverviewHasTheOldestScrubAndItsProblems(t *testing.T) {
	samples := newHealthySamples(time.Minute, 0)
	samples[1].status.FileScrub = admin.FileScrub{PassCount: 1, PassAge: time.Hour}
	samples[2].status.FileScrub = admin.FileScrub{PassAge: 2 * time.Hour, Damage: "frame 7"}
	samples[3].status.Scrub = replica.ScrubStatus{PassCount: 2, PassAge: time.Second, Mismatch: "all three replicas differ"}
	overview := buildTestOverview(t, samples, samples)
	if actual, expected := [2]Scrub{overview.FileScrub, overview.RowScrub}, [2]Scrub{{1, 12, 3_600_000, 1}, {1, 4, 1000, 1}}; actual != expected {
		t.Errorf("the scrubs are %+v, expected %+v", actual, expected)
	}
	if warnings := overview.Warnings; len(warnings) != 2 || !strings.HasPrefix(warnings[0], "node 0.2 ") || !strings.Contains(warnings[1], "shard 1 have different rows") {
		t.Errorf("the warnings are %q, expected those of node 0.2 and shard 1", warnings)
	}
}

func TestFeedThatAcknowledgesOldTransactionsIsBehind(t *testing.T) {
	samples := newHealthySamples(time.Second, 0)
	for node := range samples {
		samples[node].status.Txn.Feeds = []txn.FeedStatus{{Name: "mail", IsStarted: true, BacklogAge: time.Duration(node) * 40 * time.Second}}
	}
	overview := buildTestOverview(t, samples, samples)
	if feed := overview.Feeds[0]; feed.State != FeedBehind || feed.BacklogAgeMillis != 360_000 || !strings.Contains(overview.Warnings[0], "6m0s") {
		t.Errorf("the feed is %+v with the warnings %q, expected it to be 6 minutes behind", feed, overview.Warnings)
	}
}
