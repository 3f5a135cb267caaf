package cut

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// isolationPingInterval is the silence after which a leader with a reader's cut pings the other shards, and the period of those pings.
const isolationPingInterval = time.Second

// isolationDetector has the times of the pings since env.Environment.ContactTime.
type isolationDetector struct{ firstPingTime, lastPingTime time.Duration }

// detectIsolation reports whether no client has sent a message, and no other shard has answered a ping, for minPause.
// No renewal can then arrive, although the cut may be in use on other shards. So its idle time starts again, as with a new leader.
func (t *Table) detectIsolation() bool {
	d := &t.isolation
	hasReaderCut := slices.ContainsFunc(t.openCuts, func(cut openCut) bool { return wire.IsReaderCut(cut.timestamp) })
	if !hasReaderCut || t.Shards.GetShardCount() == 1 || t.Now-t.ContactTime < isolationPingInterval || mutation.IsActive("isolation-expires-a-snapshot") {
		return false
	}
	if d.firstPingTime <= t.ContactTime {
		d.firstPingTime = t.Now
	}
	if t.Now-d.lastPingTime >= isolationPingInterval {
		d.lastPingTime = t.Now
		t.peers.PingAllLeadersNow()
	}
	return t.Now-d.firstPingTime >= minPause
}
