package node

import "github.com/puckett-rail/puckett/internal/core/format"

// saveHistory is replica.Config.SaveHistory. It blocks the event loop, once for each accepted loss of data.
func (n *node) saveHistory(history format.History) {
	if err := n.Cluster.SaveHistory(n.Self.GetShard(), history); err != nil {
		n.Logger.Warn("cannot record the shard's new history; add it to histories in this host's cluster file", "shard", n.Self.GetShard(), "history", history, "error", err)
	}
}
