package replica

import (
	"math"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/puckett-rail/puckett/internal/core/format"
)

func FuzzRaftMessage(f *testing.F) {
	f.Add(appendRaftMessage(nil, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(uint64(3)), Index: new(uint64(7)), Commit: new(uint64(6)),
		Entries: []*raftpb.Entry{{Term: new(uint64(2))}, {Term: new(uint64(3)), Data: []byte("batch")}},
	}))
	f.Add(appendRaftMessage(nil, &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: new(uint64(1)), Context: []byte(transferContext)}))
	f.Add(appendRaftMessage(nil, &raftpb.Message{Type: raftpb.MsgProp.Enum(), Term: new(uint64(1))}))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := decodeRaftMessage(data, 0, 1)
		if err != nil {
			return
		}
		if !isPeerMessageType(message.GetType()) {
			t.Fatalf("decoded a message of the local type %v", message.GetType())
		}
		if reencoded, err := decodeRaftMessage(appendRaftMessage(nil, message), 0, 1); err != nil || !proto.Equal(reencoded, message) {
			t.Fatalf("round trip gave %v and error %v, expected %v", reencoded, err, message)
		}
	})
}

func FuzzDescribeMessage(f *testing.F) {
	f.Add((&handshakeMessage{isRequest: true, term: 4}).encodePayload())
	f.Add(new(header).appendTo([]byte{byte(kindRaft)}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if DescribeMessage(payload).Name == "" {
			t.Fatalf("payload %x has no name", payload)
		}
	})
}

func FuzzState(f *testing.F) {
	state := durableState{sequence: 1 << 41, term: 5, vote: 2, commit: 9, data: DataComplete}
	state.incarnations[1], state.minLogPositions[2] = incarnation{3, 1 << 63}, minLogPosition{2, position{4, 8}}
	state.exclusion, state.progress[1] = makeExclusionState(7, phaseConfirmed), progress{5, 10}
	f.Add(state.appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeState(data)
		if err != nil {
			return
		}
		if reencoded, err := decodeState(decoded.appendTo(nil)); err != nil || reencoded != decoded {
			t.Fatalf("round trip gave %+v and error %v, expected %+v", reencoded, err, decoded)
		}
	})
}

func TestCorruptMarkerDecodesAsZero(t *testing.T) {
	marker := restartMarker{incarnation: incarnation{7, 99}, sequence: 1234, startCount: 2}
	data := marker.appendTo(nil)
	if actual := decodeMarker(data); actual != marker {
		t.Fatalf("decoded %+v, expected %+v", actual, marker)
	}
	for index := range data {
		data[index] ^= 1
		if decodeMarker(data) != (restartMarker{}) || decodeMarker(data[:index]) != (restartMarker{}) {
			t.Errorf("a marker that is corrupt at byte %d was accepted", index)
		}
		data[index] ^= 1
	}
}

func TestLargestStateRecordFitsTheLog(t *testing.T) {
	const largest = math.MaxUint64
	state := durableState{sequence: largest, term: largest, vote: largest, commit: largest, exclusion: largest, partnerIncarnationNumber: largest}
	for replica := range state.incarnations {
		state.incarnations[replica], state.progress[replica] = incarnation{largest, largest}, progress{largest, largest}
		state.minLogPositions[replica] = minLogPosition{largest, position{largest, largest}}
	}
	state.formerProgress = state.progress
	last := position{largest, largest}
	state.logBase, state.nextLogBase, state.lossBound, state.acceptedEpoch = last, last, lossBound{true, last}, format.MaxRecoveryEpoch
	state.minGenerations = GenerationSet{MaxGeneration, MaxGeneration, MaxGeneration}
	if size := len(state.appendTo(nil)); size >= 512 {
		t.Errorf("the record has %d bytes, expected fewer than 512", size)
	}
}
