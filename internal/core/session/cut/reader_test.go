package cut_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
)

func TestDeposedLeaderCannotExpireASnapshot(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	var counter int64
	h.Read(session.AtSnapshot(session.Options{}, wire.ReaderCutFlag), []string{"key"}, func(result session.ReadResult, err error) {
		if err != nil {
			t.Fatalf("the read failed: %v", err)
		}
		counter = result.Rows[0].Counter
	})
	h.SendResponse(h.TakeRequest(wire.MethodCutRenew), wire.Response{})
	h.SendResponse(h.TakeRequest(wire.MethodCutRead), wire.Response{Code: wire.CodeCutClosed})
	h.SendResponse(h.TakeRequest(wire.MethodCutRenew), wire.Response{})
	h.SendResponse(h.TakeRequest(wire.MethodCutRead), sessiontest.NewFetchResponse(7, 1, 0))
	for _, renewal := range h.TakeRequests(wire.MethodCutRenew, sessiontest.ShardCount) {
		h.SendResponse(renewal, wire.Response{})
	}
	sessiontest.RequireEqual(t, "counter", counter, 7)
}

func TestRemovedShardCannotExpireASnapshot(t *testing.T) {
	h, key := sessiontest.NewHarness(t, session.Config{}), "key"
	for keyspace.NewInitialMap(sessiontest.ShardCount).GetShard(key) == 0 {
		key += "y"
	}
	h.Read(session.AtSnapshot(session.Options{}, wire.ReaderCutFlag), []string{key}, func(_ session.ReadResult, err error) {
		t.Errorf("the read has ended with %v, expected requests for the snapshot's map", err)
	})
	h.SendResponse(h.TakeRequest(wire.MethodCutRenew), wire.Response{Code: wire.CodeCutClosed})
	shardMap, err := keyspace.NewInitialMap(sessiontest.ShardCount).WithShardCount(sessiontest.ShardCount + 1)
	sessiontest.RequireEqual(t, "the error of the later map", err, nil)
	h.SendResponse(h.TakeRequest(wire.MethodCutRenew), wire.Response{Code: wire.CodeWrongShard, ShardMap: shardMap.AppendTo(nil)})
	h.TakeRequests(wire.MethodCutRenew, 2)
}
