package peer

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// A client that searches for a leader repeats its probes within searchLifetime. A replica remembers up to maxSearchCount.
	searchLifetime = 150 * time.Millisecond
	maxSearchCount = 4096
	// A leader compares itself with the last maxReportCount reports of other leaders, if minReportCount of them
	// are younger than reportLifetime.
	maxReportCount, minReportCount = 15, 5
	reportLifetime                 = 2 * time.Second
	// reportsPerExchange makes the medians follow a surge of all leaders before any of them has the evidence to leave.
	reportsPerExchange = 3
)

// leaderNotices is what leaders tell each other, and clients, without being asked.
type leaderNotices struct {
	// hasFollowed is true once this process has known another leader of its shard.
	hasFollowed bool
	// searches has the probes that this replica has recently refused, oldest first.
	searches []search
	// hasNewLeader is the next result of TakeNewLeader.
	hasNewLeader bool

	votes health.VoteMeter
	// ownReport is this leader's, and lastOffset the distance to the shard that last received it.
	ownReport  health.LeaderReport
	lastOffset int
	// reports is oldest first.
	reports []receivedReport
}

type search struct {
	replyTo     env.ReplyAddress
	arrivalTime time.Duration
}

type receivedReport struct {
	health.LeaderReport
	zone        int
	arrivalTime time.Duration
}

// RecordOwnLeader follows each change of Environment.LeaderReplica.
func (t *Table) RecordOwnLeader() {
	t.notices.hasFollowed = t.notices.hasFollowed || t.LeaderReplica != wire.NoLeader && t.LeaderReplica != t.Self.GetReplica()
}

// RecordSearch remembers a client's probe, which this replica has refused because it does not serve.
func (t *Table) RecordSearch(replyTo env.ReplyAddress) {
	n := &t.notices
	for len(n.searches) >= maxSearchCount || len(n.searches) > 0 && t.Now-n.searches[0].arrivalTime > searchLifetime {
		n.searches = n.searches[1:]
	}
	n.searches = append(n.searches, search{replyTo, t.Now})
}

// AnnounceLeadership tells the searching clients and the other shards that this replica has begun to serve, which saves
// them the wait for their next probe. Followers are told too, because they may soon lead.
func (t *Table) AnnounceLeadership() {
	if mutation.IsActive("new-leader-stays-unannounced") {
		return
	}
	for _, search := range t.notices.searches {
		if t.Now-search.arrivalTime <= searchLifetime {
			t.SendResponse(search.replyTo, &wire.Response{Leader: t.LeaderReplica, Term: t.Term})
		}
	}
	// At the start of a cluster, every table already has this leader.
	if t.notices.searches = nil; !t.notices.hasFollowed && t.Self.GetReplica() == keyspace.GetPreferredLeader(t.Shard) {
		return
	}
	for shard := range keyspace.ShardID(t.Shards.GetShardCount()) {
		for replica := 0; replica < keyspace.ReplicaCount && shard != t.Shard; replica++ {
			t.sendPong(wire.GetNodeAddress(shard, replica), 0, 0, true)
		}
	}
}

// TakeNewLeader reports whether another shard has announced a leader since the last call. The caller should then check its
// unfinished work at once.
func (t *Table) TakeNewLeader() (hasNewLeader bool) {
	hasNewLeader, t.notices.hasNewLeader = t.notices.hasNewLeader, false
	return hasNewLeader
}

// CompareWithOtherLeaders reports on this leader to the next shards in turn, and returns what the others have recently reported.
func (t *Table) CompareWithOtherLeaders(ownJitter time.Duration) health.Comparison {
	if t.Shards.GetShardCount() <= minReportCount {
		return health.Comparison{}
	}
	n := &t.notices
	n.ownReport.Jitter = ownJitter
	areManyShardsAffected := n.votes.UpdateReport(t.Now, t.Self.GetReplica(), &n.ownReport)
	for range reportsPerExchange {
		n.lastOffset = n.lastOffset%(t.Shards.GetShardCount()-1) + 1
		t.sendPong(t.peers[(int(t.Shard)+n.lastOffset)%t.Shards.GetShardCount()].leader, 0, 0, false)
	}
	// A slow zone can have half of the leaders, which would then be the usual ones.
	reports := n.listReports(t.Now, t.Self.GetReplica())
	if len(reports) < minReportCount || mutation.IsActive("slow-zone-compares-with-itself") {
		reports = n.listReports(t.Now, wire.NoLeader)
	}
	if len(reports) < minReportCount {
		return health.Comparison{}
	}
	return health.Comparison{HasOtherLeaders: true, HasLateVotesFromManyShards: areManyShardsAffected, Own: n.ownReport, Usual: health.GetMedians(reports)}
}

func (n *leaderNotices) addReport(report receivedReport) {
	n.reports = append(n.reports[max(len(n.reports)+1-maxReportCount, 0):], report)
}

// listReports returns the recent reports that are not from excludedZone.
func (n *leaderNotices) listReports(now time.Duration, excludedZone int) (reports []health.LeaderReport) {
	for _, report := range n.reports {
		if now-report.arrivalTime < reportLifetime && report.zone != excludedZone {
			reports = append(reports, report.LeaderReport)
		}
	}
	return reports
}
