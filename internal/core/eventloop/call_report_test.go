package eventloop

import (
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/forward"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// roleTransport gives each client the role that its address ends with.
type roleTransport struct{ Transport }

func (roleTransport) GetRole(client wire.Address) wire.Role {
	return wire.Role(client - wire.FirstClientAddress)
}

func TestLoopSumsTheValidReportsOfWriters(t *testing.T) {
	newCalls := func(shard keyspace.ShardID, refusedCount uint64) wire.ShardCalls {
		return wire.ShardCalls{Shard: shard, CallStatistics: wire.CallStatistics{RefusedCount: refusedCount}}
	}
	encodeReport := func(shards ...wire.ShardCalls) []byte { return (&wire.CallReport{Shards: shards}).Append(nil) }
	l := &Loop{network: forward.NewNode(0, 3, roleTransport{}, nil, 0), calls: callTotals{shardCount: 3}}
	reader, writer := wire.FirstClientAddress+wire.Address(wire.RoleRead), wire.FirstClientAddress+wire.Address(wire.RoleWrite)
	l.HandleMessage(writer, encodeReport(newCalls(2, 1), newCalls(3, 100)))
	l.HandleMessage(writer, encodeReport(newCalls(0, 5), newCalls(2, 2)))
	l.HandleMessage(writer, append(encodeReport(newCalls(1, 100)), 0))
	l.HandleMessage(reader, encodeReport(newCalls(1, 100)))
	if actual, expected := l.GetReportedCalls(), []wire.ShardCalls{newCalls(0, 5), newCalls(2, 3)}; !slices.Equal(actual, expected) {
		t.Errorf("reported calls are %+v, expected %+v", actual, expected)
	}
}
