package simulator

import (
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// scheduleMembers starts concurrent additions that mostly fit, a few times within duration, so that faults find groups of several members.
func (r *run) scheduleMembers(duration time.Duration) {
	for range 1 + r.random.IntN(4) {
		r.ScheduleAction(r.drawDuration(duration), r.startMembers)
	}
}

func (r *run) startMembers() {
	commitAdditions := func(w *workload, client *Client) *Call {
		var operations []kv.Operation
		for _, key := range w.drawKeys(3, stockPrefix) {
			operations = append(operations, kv.Add(key, simcluster.DrawOne[int64](r.random, -1, 1)))
		}
		return w.startCommit(client, operations...)
	}
	client := r.addSkewedClient()
	client.Timeout = simcluster.DrawOne(r.random, 300*time.Millisecond, 2*time.Second)
	for range 2 + r.random.IntN(10) {
		r.continueSequence(client, &Call{}, maxSequenceLength, commitAdditions)
	}
}
