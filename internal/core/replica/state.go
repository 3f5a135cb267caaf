package replica

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// position identifies a log entry. Raft orders logs by the position of their last entry.
type position struct{ term, index uint64 }

func (p position) isBefore(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func getLaterPosition(first, second position) position {
	if first.isBefore(second) {
		return second
	}
	return first
}

func (p position) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, p.term), p.index)
}

func readPosition(reader *codec.Reader) position {
	return position{term: reader.ReadUint(), index: reader.ReadUint()}
}

// incarnation names the period between two handshakes of a replica, in which it loses no synced
// data. The nonce distinguishes a repeated proposal of a number from another process's proposal of it.
type incarnation struct{ number, nonce uint64 }

// isSupersededBy reports whether other is another incarnation of the same replica that is not lower.
func (i incarnation) isSupersededBy(other incarnation) bool {
	return other.number >= i.number && other != i
}

func (i incarnation) appendTo(buffer []byte) []byte {
	return codec.AppendFixed(codec.AppendUint(buffer, i.number), i.nonce)
}

func readIncarnation(reader *codec.Reader) incarnation {
	return incarnation{number: reader.ReadUint(), nonce: reader.ReadFixed()}
}

// durableState is the state record that ends every log write.
type durableState struct {
	// sequence numbers the writes of one incarnation.
	sequence           uint64
	term, vote, commit uint64
	data               DataCondition
	// incarnations has the highest known of each peer, and the replica's last completed one.
	incarnations [keyspace.ReplicaCount]incarnation
	// minLogPositions has those that the log has not reached. The others are zero.
	minLogPositions [keyspace.ReplicaCount]minLogPosition

	// The remaining fields are absent from a record of format 1.

	exclusion exclusionState
	// progress has the highest that each peer's incarnation is known to have synced, and the
	// replica's own as of this record.
	progress [keyspace.ReplicaCount]progress
	// partnerIncarnationNumber is that of the partner's last report during an exclusion, and so one that the
	// partner has synced. It is absent before format 4.
	partnerIncarnationNumber uint64

	// The remaining fields are absent before format 5.

	// logBase is the checkpoint after which the log last began anew, and nextLogBase that of a state transfer that
	// the store may have installed since, or else logBase. They are unknown unless hasLogBase.
	logBase, nextLogBase position
	hasLogBase           bool
	// lossBound is known only while the replica has lost data.
	lossBound lossBound
	// acceptedEpoch is the recovery epoch in which an operator has accepted a loss at this replica, or 0.
	acceptedEpoch format.RecoveryEpoch
	// minGenerations has, for each peer, the generation below which its instances are retired.
	minGenerations GenerationSet
	// copySources has the peers whose state transfer the store may hold, until a later pass of the scrub is complete.
	copySources replicaSet

	// formerProgress has the last known of each peer whose progress is zero. It is absent before format 7, and while it is zero.
	formerProgress [keyspace.ReplicaCount]progress
	// packedFormerProgress replaces formerProgress in a record before format 7, and is zero in memory. See packFormerProgress.
	packedFormerProgress uint64
}

// replicaSet is indexed by the number of a replica.
type replicaSet [keyspace.ReplicaCount]bool

func (s *durableState) appendTo(buffer []byte) []byte {
	for _, value := range [...]uint64{s.sequence, s.term, s.vote, s.commit} {
		buffer = codec.AppendUint(buffer, value)
	}
	buffer = codec.AppendFlagsWithValue(buffer, s.packedFormerProgress, s.data != DataAbsent, s.data != DataComplete, s.data == DataDiverged,
		s.hasLogBase, s.lossBound.isKnown, s.copySources[0], s.copySources[1], s.copySources[2])
	for replica := range keyspace.ReplicaCount {
		buffer = s.incarnations[replica].appendTo(buffer)
		buffer = codec.AppendUint(buffer, s.minLogPositions[replica].incarnationNumber)
		buffer = s.minLogPositions[replica].position.appendTo(buffer)
	}
	buffer = codec.AppendUint(buffer, uint64(s.exclusion))
	for _, progress := range s.progress {
		buffer = progress.appendTo(buffer)
	}
	buffer = s.nextLogBase.appendTo(s.logBase.appendTo(codec.AppendUint(buffer, s.partnerIncarnationNumber)))
	buffer = s.minGenerations.appendTo(codec.AppendUint(s.lossBound.position.appendTo(buffer), uint64(s.acceptedEpoch)))
	if s.formerProgress != [keyspace.ReplicaCount]progress{} {
		for _, progress := range s.formerProgress {
			buffer = progress.appendTo(buffer)
		}
	}
	return buffer
}

func decodeState(data []byte) (durableState, error) {
	if len(data) == 0 {
		return durableState{data: DataAbsent}, nil
	}
	reader := codec.NewReader(data)
	state := durableState{
		sequence: reader.ReadUint(), term: reader.ReadUint(), vote: reader.ReadUint(), commit: reader.ReadUint(),
	}
	var isInitialized, isOutdated, isDiverged bool
	state.packedFormerProgress = reader.ReadFlagsWithValue(&isInitialized, &isOutdated, &isDiverged,
		&state.hasLogBase, &state.lossBound.isKnown, &state.copySources[0], &state.copySources[1], &state.copySources[2])
	switch {
	case !isInitialized:
		state.data = DataAbsent
	case isDiverged:
		state.data = DataDiverged
	case isOutdated:
		state.data = DataOutdated
	default:
		state.data = DataComplete
	}
	for replica := range keyspace.ReplicaCount {
		state.incarnations[replica] = readIncarnation(&reader)
		state.minLogPositions[replica] = minLogPosition{incarnationNumber: reader.ReadUint(), position: readPosition(&reader)}
	}
	if reader.HasMore() {
		state.exclusion = exclusionState(reader.ReadUint())
		for replica := range state.progress {
			state.progress[replica] = readProgress(&reader)
		}
	}
	if reader.HasMore() {
		state.partnerIncarnationNumber = reader.ReadUint()
	}
	if reader.HasMore() {
		state.logBase, state.nextLogBase, state.lossBound.position = readPosition(&reader), readPosition(&reader), readPosition(&reader)
		state.acceptedEpoch, state.minGenerations = format.RecoveryEpoch(reader.ReadBounded(int(format.MaxRecoveryEpoch))), readGenerationSet(&reader)
	}
	if reader.HasMore() {
		for replica := range state.formerProgress {
			state.formerProgress[replica] = readProgress(&reader)
		}
	}
	if err := reader.Finish(); err != nil {
		return durableState{}, fmt.Errorf("decode state record of %d bytes: %w", len(data), err)
	}
	return state, nil
}

// raiseTerm moves to term, if it is not lower than the current one, and forfeits the vote in it.
// A vote for the replica itself has that effect, because a candidate always starts a new term.
func (s *durableState) raiseTerm(term uint64, self int) {
	if term >= s.term {
		s.term, s.vote = term, getRaftID(self)
	}
}

// sequenceBitsPerStart is the width of the range of write sequences that each process owns.
const sequenceBitsPerStart = 40

// restartMarker names the last write that the replica may have acknowledged. The zero value
// proves nothing.
type restartMarker struct {
	incarnation incarnation
	sequence    uint64
	// startCount selects the range of sequences of the running process. Without it, a disk copy
	// with an unacknowledged write could be mistaken for one with a later process's acknowledged write.
	startCount uint64
}

// compareWithLog returns whether a log with the given state record holds the marker's write.
func (m restartMarker) compareWithLog(state *durableState, self int) rejoin.MarkerEvidence {
	switch own := state.incarnations[self]; {
	case m.incarnation.number < max(own.number, 1):
		return rejoin.MarkerAbsent
	case m.incarnation == own && m.sequence <= state.sequence:
		return rejoin.MarkerSatisfied
	default:
		return rejoin.MarkerAhead
	}
}

func (m restartMarker) appendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = codec.AppendUint(codec.AppendUint(m.incarnation.appendTo(buffer), m.sequence), m.startCount)
	return codec.AppendFixed(buffer, xxhash.Sum64(buffer[start:]))
}

// decodeMarker returns the zero marker if data is missing or torn.
func decodeMarker(data []byte) restartMarker {
	length := len(data) - 8
	if length < 0 || xxhash.Sum64(data[:length]) != binary.LittleEndian.Uint64(data[length:]) {
		return restartMarker{}
	}
	reader := codec.NewReader(data[:length])
	marker := restartMarker{
		incarnation: readIncarnation(&reader), sequence: reader.ReadUint(), startCount: reader.ReadUint(),
	}
	if reader.Finish() != nil {
		return restartMarker{}
	}
	return marker
}
