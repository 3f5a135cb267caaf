package runner

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/nemesis"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

func TestKnownIssueDeadNodeOfAnAddedShardIsNotReported(t *testing.T) {
	const elapsed = time.Minute
	running := admin.Status{Process: admin.Process{PID: 1, Uptime: 2 * elapsed}}
	before, after := []admin.Status{running, running, running}, []admin.Status{running, running, running, running, running, {}}
	r := &run{nemesis: &nemesis.Nemesis{Timeline: nemesis.NewTimeline(2)}}
	var violation error
	if err := r.compareStatuses(before, after, elapsed); err == nil && len(r.uncheckedNodes) == 0 {
		violation = errors.New("node 1.2 returned no status, and is reported neither as exited nor as unchecked")
	}
	knownbug.ExpectFailure(t, "`puckett run` passes some defects", violation)
}

func TestKnownIssueAnotherSeedExpectsOtherPastOrders(t *testing.T) {
	buildPastOrder := func(seed int64) (key, value string) {
		parsed := parseWorkload(t, endlessStream)
		parsed.Seed, parsed.Dataset.PastOrderCount = seed, 1
		plan, err := workload.NewPlan(parsed, 1)
		if err != nil {
			t.Fatal(err)
		}
		_, put := plan.NewGenerator(0).BuildPastOrder(0)
		return put.Key, string(put.Value)
	}
	loadedKey, loadedValue := buildPastOrder(1)
	var violation error
	// loadPastOrders skips the orders of an earlier run, and probePastOrder compares them with those of the current seed.
	if key, value := buildPastOrder(2); key != loadedKey || value != loadedValue {
		violation = fmt.Errorf("seed 2 expects %s=%q, but seed 1 has loaded %s=%q", key, value, loadedKey, loadedValue)
	}
	knownbug.ExpectFailure(t, "`puckett run` fails some correct clusters", violation)
}
