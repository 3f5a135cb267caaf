package simulator

import (
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// SendClockAdvance asks the replicas of shard to advance its clock to timestamp, without the session's check of that value.
func (c *Client) SendClockAdvance(shard keyspace.ShardID, timestamp uint64) {
	request := wire.Request{MinTimestamp: timestamp, Body: &wire.ReleaseRequest{}}
	for replica := range keyspace.ReplicaCount {
		c.Send(wire.GetNodeAddress(shard, replica), request.Append(nil))
	}
}

// callWithMinTimestamp passes a timestamp that the cluster has returned, possibly to another client.
func (w *workload) callWithMinTimestamp(client *Client) *Call {
	client.MinTimestamp = w.scenario.highestTimestamp
	defer func() { client.MinTimestamp = 0 }()
	return simcluster.DrawOne[callKind](w.random, (*workload).commitPurchase, (*workload).transactStock, (*workload).readKeys, (*workload).readBounds)(w, client)
}

// readWithWrongMinTimestamp passes a timestamp that the cluster has not returned. No other call may fail because of it.
func (w *workload) readWithWrongMinTimestamp(client *Client) *Call {
	client.MinTimestamp = w.scenario.highestTimestamp + 1<<w.random.IntN(36)
	defer func() { client.MinTimestamp = 0 }()
	if w.random.IntN(4) == 0 {
		client.SendClockAdvance(keyspace.ShardID(w.random.IntN(w.scenario.shards.GetShardCount())), client.MinTimestamp)
	}
	return w.readKeys(client)
}
