package commit

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// A transaction that waits at another coordinator than its ID's shard has no branch on that shard. The coordinator
// announces it there, so that a lookup of the ID waits for it. An announcement locks nothing and is not logged.

// announcementLifetime covers several sweeps, each of which repeats the announcement.
const announcementLifetime = 10 * sweepInterval

// announceWait sends an announcement, unless the ID's shard already has the attempt.
func (t *transaction) announceWait() {
	if p := t.getVoter(t.outcomeShard); p == nil || p.state != voterIdle && p.state != voterDeferred {
		return
	}
	if t.announcementID == (protocol.AttemptID{}) {
		t.announcementID = t.coordinator.takeAttemptID()
		// Only a shard with unfinished work is probed for a new leader.
		t.coordinator.peers.BeginWork(t.outcomeShard)
	}
	t.nextAnnouncement = t.coordinator.Now + sweepInterval
	t.sendAnnouncement(true)
}

// renewAnnouncement also informs a new leader of the ID's shard.
func (t *transaction) renewAnnouncement() {
	if t.coordinator.Now >= t.nextAnnouncement {
		t.announceWait()
	}
}

// withdrawAnnouncement follows the end of a transaction without an outcome.
func (t *transaction) withdrawAnnouncement() {
	if t.announcementID != (protocol.AttemptID{}) {
		t.sendAnnouncement(false)
	}
}

// endAnnouncements follows every end of a transaction. An outcome takes precedence over an announcement.
func (t *transaction) endAnnouncements() {
	if t.announcementID != (protocol.AttemptID{}) {
		t.announcementID, t.nextAnnouncement = protocol.AttemptID{}, 0
		t.coordinator.peers.EndWork(t.outcomeShard)
	}
}

func (t *transaction) sendAnnouncement(isWaiting bool) {
	c := t.coordinator
	c.SendMessage(c.peers.GetLeader(t.outcomeShard), codec.AppendFlags(codec.AppendBytes(c.BeginMessage(protocol.KindAnnouncement, t.announcementID), t.getTransactionID()), isWaiting))
}

type announcement struct {
	id     protocol.AttemptID
	expiry time.Duration
}

// announcementTable has the announcements of other coordinators.
type announcementTable struct {
	// byTransactionID has non-empty lists, in order of arrival.
	byTransactionID map[string][]announcement
	nextPurge       time.Duration
	// missingShards have not repeated what they announced to earlier leaders, all of which expires by recoveryEnd.
	missingShards            []keyspace.ShardID
	recoveryEnd, nextRequest time.Duration
}

func newAnnouncementTable(e *env.Environment) announcementTable {
	table := announcementTable{byTransactionID: map[string][]announcement{}, recoveryEnd: e.Now + announcementLifetime}
	for shard := range keyspace.ShardID(e.Shards.GetShardCount()) {
		if shard != e.Shard && e.Term > 1 {
			table.missingShards = append(table.missingShards, shard)
		}
	}
	return table
}

func (table *announcementTable) removeMissingShard(shard keyspace.ShardID) {
	table.missingShards = slices.DeleteFunc(table.missingShards, func(other keyspace.ShardID) bool { return other == shard })
}

// RecoverAnnouncements returns true if IsAnnounced includes what earlier leaders received. Otherwise it asks the other shards for that.
func (m *Manager) RecoverAnnouncements() (isComplete bool) {
	table := &m.announcements
	if len(table.missingShards) == 0 || m.Now >= table.recoveryEnd {
		return true
	}
	if m.Now >= table.nextRequest {
		table.nextRequest = m.Now + sweepInterval
		id := m.coordinator.takeAttemptID()
		for _, shard := range table.missingShards {
			for replica := range keyspace.ReplicaCount {
				m.SendMessage(wire.GetNodeAddress(shard, replica), m.BeginMessage(protocol.KindAnnouncementRequest, id))
			}
		}
	}
	return false
}

func (c *coordinator) repeatAnnouncements(leader wire.Address, term uint64) {
	c.peers.RecordLeader(leader, term)
	for _, t := range c.transactions.Select(func(t *transaction) bool { return t.outcomeShard == leader.GetShard() }) {
		t.announceWait()
	}
	c.SendMessage(leader, c.BeginMessage(protocol.KindAnnouncementEnd, c.takeAttemptID()))
}

func (m *Manager) handleAnnouncement(id protocol.AttemptID, r *codec.Reader) {
	transactionID, isWaiting, table := strings.Clone(r.ReadString()), false, &m.announcements
	if r.ReadFlags(&isWaiting); r.Finish() != nil {
		return
	}
	if m.Now >= table.nextPurge {
		table.nextPurge = m.Now + announcementLifetime
		maps.DeleteFunc(table.byTransactionID, func(other string, _ []announcement) bool { return !m.IsAnnounced(other) })
	}
	list := slices.DeleteFunc(table.byTransactionID[transactionID], func(a announcement) bool { return a.id == id || m.Now >= a.expiry })
	if isWaiting {
		list = append(list, announcement{id, m.Now + announcementLifetime + m.peers.GetVoteDelay()})
	}
	if table.byTransactionID[transactionID] = list; len(list) == 0 {
		delete(table.byTransactionID, transactionID)
	}
}

// IsAnnounced reports whether a transaction with transactionID waits at another coordinator.
func (m *Manager) IsAnnounced(transactionID string) bool {
	return slices.ContainsFunc(m.announcements.byTransactionID[transactionID], func(a announcement) bool { return m.Now < a.expiry })
}
