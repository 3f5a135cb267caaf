package runner

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/history"
)

func TestLongOutageExercisesMajoritiesAndIsolation(t *testing.T) {
	t.Parallel()
	result := runToVerdict(t, `
clients: {timeout: 1s}
streams: [{name: top_ups, kind: top_up, duration: 18s, rate: 200}]
faults: [{start: 0s, duration: 18s, kind: kill, target: "shard:1"}]`, newOptions(t, 2), checker.VerdictPass)
	checkPropertiesPassed(t, result, checker.PropertyMajorities, checker.PropertyIsolation)

	// With the shards exchanged, the unreachable one commits and the reachable one stalls.
	for _, outages := range [][]history.Outage{result.History.Metadata.Outages, result.History.Metadata.ConfirmedOutages} {
		outages[0].ShardSets = [][]keyspace.ShardID{{0}}
	}
	properties := checker.Check(result.History, checker.Options{}).Properties
	for _, property := range []checker.Property{checker.PropertyMajorities, checker.PropertyIsolation} {
		if properties[property].Verdict != checker.VerdictFail {
			t.Errorf("with an outage of shard 0 the property is %+v, expected a violation", properties[property])
		}
	}
}
