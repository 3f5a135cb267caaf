package transact_test

import (
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestReleaseOfATokenReachesTheCurrentLeader(t *testing.T) {
	const shard, leader = 0, 2
	fetcher, reads := sessiontest.NewHarness(t, session.Config{}), &session.ReadSet{}
	fetcher.Fetch(session.Options{}, reads, []string{sessiontest.GetKey(shard, "key")}, func([]kv.Row, error) {})
	fetch := fetcher.TakeRequest(wire.MethodFetch)
	fetcher.SendResponse(fetch, sessiontest.NewFetchResponse(5, 1, 1))
	token := reads.Encode(sessiontest.ClusterID)

	for _, hasStaleRoute := range []bool{false, true} {
		h := sessiontest.NewHarness(t, session.Config{})
		if hasStaleRoute {
			h.ConnectShard(shard)
		}
		h.Leaders[shard], h.Terms[shard] = leader, 2
		decoded, err := session.DecodeReadSet(token, sessiontest.ClusterID, sessiontest.ShardCount)
		if err != nil {
			t.Fatal(err)
		}
		decoded.MarkImported()
		h.Release(decoded)
		if !slices.ContainsFunc(h.Requests, func(r sessiontest.SentRequest) bool {
			return r.GetMethod() == wire.MethodRelease && r.Owner == fetch.Owner && r.To == wire.GetNodeAddress(shard, leader)
		}) {
			t.Errorf("hasStaleRoute %t: requests %+v, expected a release at replica %d", hasStaleRoute, h.Requests, leader)
		}
	}
}
