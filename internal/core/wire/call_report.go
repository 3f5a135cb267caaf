package wire

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/histogram"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// CallStatistics describes finished transactions as their callers saw them. A call counts once,
// however many requests it sent.
type CallStatistics struct {
	RefusedCount uint64 `json:"refused_count"`
	UnknownCount uint64 `json:"unknown_count"`
	// Latency has every call, from its submission to its result. A refused or unknown one counts as its
	// whole timeout, so that quick refusals do not lower the quantiles.
	Latency histogram.Latency `json:"latency"`
}

// AddIncrease adds what current has counted since its earlier copy previous.
func (c *CallStatistics) AddIncrease(previous, current *CallStatistics) {
	c.RefusedCount += current.RefusedCount - previous.RefusedCount
	c.UnknownCount += current.UnknownCount - previous.UnknownCount
	c.Latency.AddIncrease(&previous.Latency, &current.Latency)
}

// ShardCalls has the calls that waited last for Shard.
type ShardCalls struct {
	Shard keyspace.ShardID `json:"shard"`
	CallStatistics
}

// CallReport has the calls that a client has finished since its previous report. It goes to any node,
// and has no response.
type CallReport struct{ Shards []ShardCalls }

// Append appends the encoded report to buffer.
func (c *CallReport) Append(buffer []byte) []byte {
	return codec.AppendList(append(buffer, byte(KindCallReport)), c.Shards, func(buffer []byte, calls *ShardCalls) []byte {
		buffer = codec.AppendCount(buffer, int(calls.Shard))
		buffer = codec.AppendUint(codec.AppendUint(buffer, calls.RefusedCount), calls.UnknownCount)
		for _, count := range &calls.Latency.Counts {
			buffer = codec.AppendUint(buffer, count)
		}
		return codec.AppendUint(buffer, uint64(calls.Latency.Sum))
	})
}

// Decode overwrites the report with payload, reusing the capacity of Shards.
func (c *CallReport) Decode(payload []byte) error {
	r := codec.NewReader(payload)
	if Kind(r.ReadUint8()) != KindCallReport {
		r.Fail()
	}
	c.Shards = codec.Resize(c.Shards, r.ReadBounded(keyspace.SlotCount))
	for index := range c.Shards {
		calls := &c.Shards[index]
		calls.Shard, calls.RefusedCount, calls.UnknownCount = keyspace.ShardID(r.ReadBounded(keyspace.SlotCount-1)), r.ReadUint(), r.ReadUint()
		for bucket := range calls.Latency.Counts {
			calls.Latency.Counts[bucket] = r.ReadUint()
		}
		calls.Latency.Sum = time.Duration(r.ReadUint())
	}
	return r.Finish()
}
