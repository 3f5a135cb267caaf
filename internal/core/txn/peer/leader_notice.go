package peer

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// A client that searches for a leader repeats its probes within searchLifetime. A replica remembers up to maxSearchCount.
	searchLifetime = 150 * time.Millisecond
	maxSearchCount = 4096
	// A leader compares itself with the jitter of the last jitterSampleCount reports of other leaders, if it has
	// minJitterSampleCount that are younger than jitterLifetime.
	jitterSampleCount, minJitterSampleCount = 15, 5
	jitterLifetime                          = 2 * time.Second
	// jitterReportCount makes the median follow a surge of all leaders before any of them has the evidence to leave.
	jitterReportCount = 3
)

// leaderNotices is what leaders tell each other, and clients, without being asked.
type leaderNotices struct {
	// hasFollowed is true once this process has known another leader of its shard.
	hasFollowed bool
	// searches has the probes that this replica has recently refused, oldest first.
	searches []search
	// hasNewLeader is the next result of TakeNewLeader.
	hasNewLeader bool

	// ownJitter is this leader's, and lastOffset the distance to the shard that received its last report.
	ownJitter  time.Duration
	lastOffset int
	// jitterSamples is oldest first.
	jitterSamples []jitterSample
}

type search struct {
	replyTo     env.ReplyAddress
	arrivalTime time.Duration
}

type jitterSample struct{ jitter, arrivalTime time.Duration }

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
	for shard := range keyspace.ShardID(len(t.peers)) {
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

// ExchangeJitter reports this leader's jitter to the next shards in turn, and returns the median of the other leaders' recent reports.
func (t *Table) ExchangeJitter(ownJitter time.Duration) (usualJitter time.Duration, isKnown bool) {
	if len(t.peers) <= minJitterSampleCount {
		return 0, false
	}
	n := &t.notices
	n.ownJitter = ownJitter
	for range jitterReportCount {
		n.lastOffset = n.lastOffset%(len(t.peers)-1) + 1
		t.sendPong(t.peers[(int(t.Shard)+n.lastOffset)%len(t.peers)].leader, 0, 0, false)
	}
	var jitters []time.Duration
	for _, sample := range n.jitterSamples {
		if t.Now-sample.arrivalTime < jitterLifetime {
			jitters = append(jitters, sample.jitter)
		}
	}
	if slices.Sort(jitters); len(jitters) < minJitterSampleCount {
		return 0, false
	}
	return jitters[len(jitters)/2], true
}

func (n *leaderNotices) addJitterSample(sample jitterSample) {
	n.jitterSamples = append(n.jitterSamples[max(len(n.jitterSamples)+1-jitterSampleCount, 0):], sample)
}
