package kv

import "time"

// Explanation divides the latency of a commit into consecutive stages, whose sum is the time from the call to its outcome.
type Explanation struct {
	// Client ends when the last request was sent: the client's queue, the search for a leader, earlier requests, and the reads of a Transact.
	Client time.Duration
	// Admission is the time in the coordinator's queue.
	Admission time.Duration
	// Lock is the wait for the coordinator's own rows, at their locks or on its disk. It includes the coordinator's earlier attempts.
	Lock time.Duration
	// Vote is the wait for the other shards: their locks, disks and logs.
	Vote time.Duration
	// Decision is the rest: the coordinator's log, and the network. It is all of the last request if the coordinator has reported no stages.
	Decision time.Duration
	// BlockingKey is the last key whose lock or undecided changes the transaction waited for, on any shard, or empty.
	BlockingKey string
	// Coordinator is the shard of the last request.
	Coordinator int
}

// GetTotal returns the sum of the stages.
func (e *Explanation) GetTotal() time.Duration {
	return e.Client + e.Admission + e.Lock + e.Vote + e.Decision
}
