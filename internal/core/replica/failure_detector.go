package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// failureDetector measures for how long no replica has received a message of each peer. It decides
// only when an exclusion starts, so a wrong measurement costs no safety.
type failureDetector struct {
	*environment
	// silences count only the time in which this process ran, up to lastUpdateTime.
	silences       [keyspace.ReplicaCount]time.Duration
	lastUpdateTime time.Duration
	// contactExpiries has the time until which each peer's last message counts as recent.
	contactExpiries [keyspace.ReplicaCount]time.Duration
}

func (d *failureDetector) updateSilences() {
	// The limit keeps a pause or a clock jump from counting as silence.
	elapsed := min(d.now-d.lastUpdateTime, d.options.ElectionTimeout)
	d.lastUpdateTime = d.now
	for replica := range d.silences {
		d.silences[replica] += elapsed
	}
}

// recordContact records a message. A peer whose disk has stalled cannot answer a handshake, so it
// counts as silent for as long as its sync has taken. A latency of up to stalledSyncLatency may describe past syncs.
func (d *failureDetector) recordContact(from int, header *header) {
	d.updateSilences()
	if d.silences[from] = 0; header.syncLatency > stalledSyncLatency {
		d.silences[from] = header.syncLatency
	}
	d.contactExpiries[from] = d.now + d.options.ElectionTimeout - header.syncLatency/2
	if header.hasContactWithThird {
		d.resetSilence(d.getThirdReplica(from))
	}
}

func (d *failureDetector) resetSilence(peer int) { d.silences[peer] = 0 }

func (d *failureDetector) hasRecentContact(peer int) bool { return d.now < d.contactExpiries[peer] }

// canBePartner reports whether the disk of the sender of header is fast enough to confirm an exclusion.
func (d *failureDetector) canBePartner(header *header) bool {
	return header.syncLatency < max(2*d.options.ElectionTimeout, d.options.ExclusionTimeout/2)
}

// beginLeadership gives each peer at least an election timeout to answer the new leader.
func (d *failureDetector) beginLeadership() {
	for replica, silence := range d.silences {
		d.silences[replica] = min(silence, d.options.ExclusionTimeout-d.options.ElectionTimeout)
	}
}

func (d *failureDetector) isSilent(peer int) bool {
	return d.silences[peer] >= d.options.ExclusionTimeout
}
