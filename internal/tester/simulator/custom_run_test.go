package simulator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

var customRunCount = flag.Uint64("custom-runs", 100, "the number of seeds of each random test that has its own phases")

// runCustomSeeds calls executePhases for each seed, with the configuration that Run would draw.
func runCustomSeeds(t *testing.T, executePhases func(Config, *rand.Rand) error) {
	for seed := range *customRunCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			config := drawConfig(seed, random)
			config.CrossCheck = false
			if err := executePhases(config, random); err != nil {
				t.Error(err)
			}
		})
	}
}

// newCustomRun returns a run on scenario with two clients, whose calls are of kinds.
func newCustomRun(scenario *Scenario, random *rand.Rand, kinds ...callKind) *run {
	r := &run{Scenario: scenario, random: random, workload: newWorkload(scenario, random)}
	r.workload.kinds, r.activeClients = kinds, []*Client{r.addSkewedClient(), r.addSkewedClient()}
	return r
}

// repeatUntilHealing calls action now, and then at random intervals below maxInterval.
func (r *run) repeatUntilHealing(maxInterval time.Duration, action func()) {
	if !r.isHealing {
		action()
		r.ScheduleAction(r.drawDuration(maxInterval), func() { r.repeatUntilHealing(maxInterval, action) })
	}
}
