package protocol

import (
	"fmt"
	"math/bits"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// AttemptID names one execution of a transaction: its coordinator shard, that leader's term, and
// a sequence number.
type AttemptID struct{ Origin, Sequence uint64 }

const shardBits = 12

// NewAttemptID returns the ID of an attempt of the leader of shard in term.
func NewAttemptID(shard keyspace.ShardID, term, sequence uint64) AttemptID {
	return AttemptID{Origin: term<<shardBits | uint64(shard), Sequence: sequence}
}

// GetShard returns the coordinator's shard.
func (id AttemptID) GetShard() keyspace.ShardID {
	return keyspace.ShardID(id.Origin % (1 << shardBits))
}

// GetTerm returns the term of the leader that began the attempt.
func (id AttemptID) GetTerm() uint64 { return id.Origin >> shardBits }

func (id AttemptID) String() string {
	return fmt.Sprintf("%d/%d/%d", id.GetShard(), id.GetTerm(), id.Sequence)
}

// AppendTo appends the ID.
func (id AttemptID) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.Origin), id.Sequence)
}

// ReadAttemptID decodes the result of AttemptID.AppendTo.
func ReadAttemptID(r *codec.Reader) AttemptID {
	return AttemptID{Origin: r.ReadUint(), Sequence: r.ReadUint()}
}

// ReadShardAttemptID fails unless the attempt has coordinatorShard as its coordinator.
func ReadShardAttemptID(r *codec.Reader, coordinatorShard keyspace.ShardID) AttemptID {
	id := ReadAttemptID(r)
	if id.GetShard() != coordinatorShard {
		r.Fail()
	}
	return id
}

// GetHash is Fibonacci hashing, with the well-mixed high bits moved to where the table reads them.
func (id AttemptID) GetHash() uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return bits.ReverseBytes64((id.Origin*goldenRatio + id.Sequence) * goldenRatio)
}
