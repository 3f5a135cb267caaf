package txn

import (
	"fmt"
	"math/bits"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// attemptID names one execution of a transaction: its coordinator shard, that leader's term, and
// a sequence number.
type attemptID struct{ origin, sequence uint64 }

const shardBits = 12

func newAttemptID(shard keyspace.ShardID, term, sequence uint64) attemptID {
	return attemptID{origin: term<<shardBits | uint64(shard), sequence: sequence}
}

func (id attemptID) getShard() keyspace.ShardID {
	return keyspace.ShardID(id.origin % (1 << shardBits))
}

func (id attemptID) getTerm() uint64 { return id.origin >> shardBits }

func (id attemptID) String() string {
	return fmt.Sprintf("%d/%d/%d", id.getShard(), id.getTerm(), id.sequence)
}

func (id attemptID) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.origin), id.sequence)
}

func readAttemptID(r *codec.Reader) attemptID {
	return attemptID{origin: r.ReadUint(), sequence: r.ReadUint()}
}

// readShardAttemptID fails unless the attempt has coordinatorShard as its coordinator.
func readShardAttemptID(r *codec.Reader, coordinatorShard keyspace.ShardID) attemptID {
	id := readAttemptID(r)
	if id.getShard() != coordinatorShard {
		r.Fail()
	}
	return id
}

// getHash is Fibonacci hashing, with the well-mixed high bits moved to where the table reads them.
func (id attemptID) getHash() uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return bits.ReverseBytes64((id.origin*goldenRatio + id.sequence) * goldenRatio)
}
