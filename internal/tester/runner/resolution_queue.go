package runner

import (
	"github.com/gammazero/deque"
)

// maxResolvingCount is the number of transaction IDs that one worker resolves at a time. Each shard has an equal
// share of it even beyond the limit, so that the IDs of an unreachable shard cannot delay the others.
const maxResolvingCount = 8192

// resolutionQueue limits the calls of ResolveOutcome. An ID is active from takeCall until finishCall.
type resolutionQueue struct {
	shards                    []shardResolutions
	waitingCount, activeCount int
}

type shardResolutions struct {
	waiting     deque.Deque[*call]
	activeCount int
}

func (q *resolutionQueue) addCall(c *call) {
	q.shards[c.idShard].waiting.PushBack(c)
	q.waitingCount++
}

// takeCall returns the oldest call of the shard with the fewest active ones, or nil if none may start.
func (q *resolutionQueue) takeCall() *call {
	if q.waitingCount == 0 {
		return nil
	}
	next := &q.shards[0]
	for index := range q.shards {
		if shard := &q.shards[index]; next.waiting.Len() == 0 || shard.waiting.Len() > 0 && shard.activeCount < next.activeCount {
			next = shard
		}
	}
	if q.activeCount >= maxResolvingCount && next.activeCount >= maxResolvingCount/len(q.shards) {
		return nil
	}
	q.waitingCount--
	q.activeCount++
	next.activeCount++
	return next.waiting.PopFront()
}

func (q *resolutionQueue) finishCall(c *call) {
	q.shards[c.idShard].activeCount--
	q.activeCount--
}
