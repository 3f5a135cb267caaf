package node

import (
	"cmp"
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/wire"
)

// never is the deadline of a timer that is not armed.
const never = time.Duration(math.MaxInt64)

// unpacedShardCount is the number of shards that a leader can exchange messages with in each
// iteration before it paces itself. It covers a lone purchase.
const unpacedShardCount = 5

// LoopOptions are the switches of the event loop. A zero field selects the default.
type LoopOptions struct {
	// MaxPace limits the time for which a busy leader pauses between iterations. It defaults to 4 ms.
	MaxPace time.Duration `yaml:"max_pace"`
	// PacePerShard is the pause for each further shard that a leader hears from in one iteration. It
	// defaults to 200 us.
	PacePerShard time.Duration `yaml:"pace_per_shard"`
	// DisablePacing makes a leader handle each message as it arrives. That saves up to MaxPace per
	// message, but multiplies packets and wake-ups. Turn it on if every leader has a core of its
	// own. See journal/event-loop.md.
	DisablePacing bool `yaml:"disable_pacing"`
}

// pacer spaces the iterations of a leader. An iteration costs a packet and a wake-up for each shard
// that it talks to, whatever the number of messages, so the pace follows that fan-in. A leader that
// serves few transactions at a time, and a follower, hear from few shards and never pause.
type pacer struct {
	options LoopOptions
	// lastIteration has, for each shard, the number of the last iteration that heard from it.
	lastIteration []uint64
	// iteration is the number of the current iteration, from 1, and fanIn its count of shards.
	iteration uint64
	fanIn     int

	pace, lastEnd   time.Duration
	pacedIterations uint64
}

func newPacer(options LoopOptions, shardCount int) pacer {
	options.MaxPace = cmp.Or(options.MaxPace, 4*time.Millisecond)
	options.PacePerShard = cmp.Or(options.PacePerShard, 200*time.Microsecond)
	return pacer{options: options, lastIteration: make([]uint64, shardCount), iteration: 1}
}

// recordMessage counts the sender of a message between shards.
func (p *pacer) recordMessage(from wire.Address, payload []byte) {
	if shard := from.GetShard(); wire.Kind(payload[0]) >= wire.FirstShardKind && p.lastIteration[shard] != p.iteration {
		p.lastIteration[shard] = p.iteration
		p.fanIn++
	}
}

// getCommitDeadline returns the time until which the current iteration may wait for a commit.
func (p *pacer) getCommitDeadline() time.Duration { return p.lastEnd + 2*p.pace }

// endIteration returns the earliest start of the next iteration.
func (p *pacer) endIteration(now time.Duration) (nextStart time.Duration) {
	p.pace = min(time.Duration(max(p.fanIn-unpacedShardCount, 0))*p.options.PacePerShard, p.options.MaxPace)
	if p.options.DisablePacing {
		p.pace = 0
	}
	if p.pace > 0 {
		p.pacedIterations++
	}
	p.iteration, p.fanIn, p.lastEnd = p.iteration+1, 0, now
	return now + p.pace
}
