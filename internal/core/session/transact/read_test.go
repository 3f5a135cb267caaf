package transact_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestSingleShardReadTakesOneRound(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	var result session.ReadResult
	h.Read(session.Options{}, []string{"key", "key"}, func(r session.ReadResult, _ error) { result = r })
	request := h.TakeRequest(wire.MethodFetch)
	sessiontest.RequireEqual(t, "IsConfirmed", request.GetFetch().IsConfirmed, true)
	h.SendResponse(request, sessiontest.NewFetchResponse(3, 12, 0))
	sessiontest.RequireEqual(t, "timestamp", result.Timestamp, 12)
	sessiontest.RequireEqual(t, "repeated key's counter", result.Rows[1].Counter, 3)
}

func TestReadValidatesAboveAllClocksAndRerunsConflict(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	var result session.ReadResult
	h.Read(session.Options{}, []string{sessiontest.GetKey(2, "key"), sessiontest.GetKey(0, "key")}, func(r session.ReadResult, _ error) { result = r })
	for abortCount, lastResponse := range []wire.Response{sessiontest.NewRefusalResponse(kv.RefusalConflict), {}} {
		for _, fetch := range h.TakeRequests(wire.MethodFetch, 2) {
			sessiontest.RequireEqual(t, "abort count", fetch.GetFetch().AbortCount, abortCount)
			sessiontest.RequireEqual(t, "MayDefer", fetch.GetFetch().MayDefer, true)
			shard := fetch.To.GetShard()
			h.SendResponse(fetch, sessiontest.NewFetchResponse(int64(shard), 10+uint64(shard), 0))
		}
		validations := h.TakeRequests(wire.MethodValidate, 2)
		sessiontest.RequireEqual(t, "MinTimestamp", validations[1].MinTimestamp, 13)
		h.SendResponse(validations[0], wire.Response{})
		h.SendResponse(validations[1], lastResponse)
	}
	if result.Timestamp != 13 || result.AttemptCount != 2 || result.Rows[0].Counter != 2 || result.Rows[1].Counter != 0 {
		t.Fatalf("result %+v, expected counters 2 and 0 at timestamp 13 after 2 attempts", result)
	}
}

// The first response is from a deposed leader, whose clock is above the timestamps of its successor's next writes.
func TestReroutedReadDiscardsTheClocksOfItsFirstRound(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	keys := []string{sessiontest.GetKey(0, "key"), sessiontest.GetKey(2, "key")}
	shardMap, err := h.GetKeyspace().WithMigration(1, keyspace.NewSlotSet(keyspace.GetSlot(keys[0])), 2)
	sessiontest.RequireEqual(t, "error of WithMigration", err, nil)
	var result session.ReadResult
	h.Read(session.Options{}, keys, func(r session.ReadResult, _ error) { result = r })
	fetches := h.TakeRequests(wire.MethodFetch, 2)
	h.SendResponse(fetches[1], sessiontest.NewFetchResponse(3, 99, 0))
	h.SendResponse(fetches[0], wire.Response{Code: wire.CodeWrongShard, ShardMap: shardMap.AppendTo(nil)})

	request, response := h.TakeRequest(wire.MethodFetch), sessiontest.NewFetchResponse(3, 12, 0)
	sessiontest.RequireEqual(t, "IsConfirmed", request.GetFetch().IsConfirmed, true)
	response.Fetched = append(response.Fetched, response.Fetched[0])
	h.SendResponse(request, response)
	sessiontest.RequireEqual(t, "timestamp", result.Timestamp, 12)
}
