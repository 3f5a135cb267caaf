package replica

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/golden"
)

// addDecodedType is golden.AddType for a decoder that returns an error.
func addDecodedType[T any](suite *golden.Suite, name string, encodeValue func(*T) []byte, decodeValue func(*codec.Reader) (T, error), samples ...T) {
	addSample := suite.AddDecoder(name, func(encoded []byte) (any, []byte, error) {
		reader := codec.NewReader(encoded)
		value, err := decodeValue(&reader)
		return value, encodeValue(&value), err
	})
	for index := range samples {
		addSample(index, encodeValue(&samples[index]))
	}
}

var (
	sampleIncarnations = [keyspace.ReplicaCount]incarnation{{21, 22}, {23, 24}, {25, 26}}
	sampleProgress     = [keyspace.ReplicaCount]progress{{31, 32}, {33, 34}, {35, 36}}
)

// Each flag has a sample of its own, so that an exchange of two shows.
func addHeaders(suite *golden.Suite) {
	golden.AddType(suite, "header", func(buffer []byte, h *header) []byte { return h.appendTo(buffer) }, func(reader *codec.Reader, h *header) { *h = readHeader(reader) },
		header{
			incarnationNumbers: [keyspace.ReplicaCount]uint64{1, 2, 3}, progress: sampleProgress, activeFormat: format.Version5, retainIndex: 6,
			syncLatency: 7 * time.Millisecond, schedulingDelay: 8 * time.Millisecond, timeoutExtension: 9 * time.Millisecond, writeRate: 10,
			standing: health.Standing{HasHostLoad: true, SparePercent: 11, PeakStolenPercent: 13, LeaderLatency: 12 * time.Millisecond},
		},
		header{canLead: true}, header{prefersToLead: true}, header{hasContactWithThird: true}, header{hasContactWithReceiver: true},
		header{hasApplyBacklog: true}, header{isWarm: true}, header{isOutOfSpace: true}, header{standing: health.Standing{IsBackingOff: true}})
}

func addHandshakes(suite *golden.Suite) {
	addDecodedType(suite, "handshake", (*handshakeMessage).encodePayload, func(reader *codec.Reader) (handshakeMessage, error) {
		reader.ReadUint8()
		return decodeHandshake(reader)
	},
		handshakeMessage{
			isRequest: true, data: dataReport{lossBound: lossBound{isKnown: true, position: position{1, 2}}}, minGenerations: GenerationSet{3, 4, 5},
			incarnations: sampleIncarnations, term: 6, last: position{7, 8}, exclusion: makeExclusionState(9, phaseConfirmed),
			diskIncarnationNumber: 10, partnerIncarnationNumber: 11,
		},
		handshakeMessage{isReply: true}, handshakeMessage{data: dataReport{isInitialized: true}}, handshakeMessage{data: dataReport{hasLostData: true}},
		handshakeMessage{data: dataReport{hasEveryCommit: true}}, handshakeMessage{data: dataReport{hasConsent: true}},
		handshakeMessage{acceptsWitness: true}, handshakeMessage{peers: witnessReport{1: {progress: progress{1, 2}}, 2: {progress: progress{3, 4}, isFormer: true}}})
}

func addRaftMessages(suite *golden.Suite) {
	addSample := suite.AddDecoder("raft", func(encoded []byte) (any, []byte, error) {
		message, err := decodeRaftMessage(encoded, 0, 1)
		meaning := fmt.Sprintf("%v term %d log-term %d index %d commit %d reject %t hint %d context %s", message.GetType(), message.GetTerm(),
			message.GetLogTerm(), message.GetIndex(), message.GetCommit(), message.GetReject(), message.GetRejectHint(), message.GetContext())
		for _, entry := range message.GetEntries() {
			meaning += fmt.Sprintf(", entry %d of term %d: %s", entry.GetIndex(), entry.GetTerm(), entry.GetData())
		}
		return meaning, appendRaftMessage(nil, message), err
	})
	for _, message := range []*raftpb.Message{
		{
			Type: raftpb.MsgApp.Enum(), Term: new(uint64(4)), LogTerm: new(uint64(1)), Index: new(uint64(7)), Commit: new(uint64(6)),
			Entries: []*raftpb.Entry{{Term: new(uint64(2))}, {Term: new(uint64(3)), Data: []byte("batch")}},
		},
		{Type: raftpb.MsgAppResp.Enum(), Term: new(uint64(1)), Reject: new(true), RejectHint: new(uint64(2))},
		{Type: raftpb.MsgVote.Enum(), Term: new(uint64(1)), Context: []byte(transferContext)},
	} {
		addSample(message.GetType(), appendRaftMessage(nil, message))
	}
}

func TestReplicaMessagesMatchTheirGoldenFiles(t *testing.T) {
	var suite golden.Suite
	addKind := suite.AddDecoder("kind", func(encoded []byte) (any, []byte, error) { return DescribeMessage(encoded).Name, encoded, nil })
	for kind := wire.FirstGroupKind; kind < wire.FirstShardKind; kind++ {
		if name, isKnown := kindNames[kind]; isKnown {
			addKind(name, []byte{byte(kind)})
		}
	}
	addKind("raft", appendRaftMessage(new(header).appendTo([]byte{byte(kindRaft)}), &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(1))}))
	addHeaders(&suite)
	addHandshakes(&suite)
	addRaftMessages(&suite)
	addDecodedType(&suite, "latency-probe", func(probe *latencyProbe) []byte { return probe.appendTo(nil) }, decodeLatencyProbe,
		latencyProbe{isPreferred: true}, latencyProbe{sendTime: 1, observed: observations{1: {IsKnown: true, Floor: 2 * time.Microsecond, RecentFloor: 5 * time.Microsecond, Jitter: 3 * time.Microsecond, PastJitter: 4 * time.Microsecond}}})
	addDecodedType(&suite, "chunk", func(c *chunk) []byte { return c.appendTo(nil) }, decodeChunk,
		chunk{id: streamID{1, 2}, sequence: 3, isLast: true, data: []byte("data")})
	addDecodedType(&suite, "exclusion-report", (*exclusionReport).encodeBody, decodeExclusionReport,
		exclusionReport{state: makeExclusionState(1, phaseConfirmed), term: 2, last: position{3, 4}})
	addDecodedType(&suite, "scrub-digest", func(digest *rangeDigest) []byte { return digest.appendTo(nil) },
		func(reader *codec.Reader) (rangeDigest, error) { return readRangeDigest(reader), reader.Finish() },
		rangeDigest{scrubRange{1, "start", 3}, 4, rangeContent{"next", 5, 6}, replicaSet{1: true}})
	suite.CheckFiles(t, golden.ReplicaMessages, int(format.CurrentVersion))
}

func TestReplicaStateMatchesItsGoldenFiles(t *testing.T) {
	var suite golden.Suite
	addDecodedType(&suite, "state", func(state *durableState) []byte { return state.appendTo(nil) },
		func(reader *codec.Reader) (durableState, error) { return decodeState(reader.ReadRest()) },
		durableState{
			sequence: 1, term: 4, vote: 2, commit: 3, data: DataComplete, incarnations: sampleIncarnations, progress: sampleProgress,
			minLogPositions: [keyspace.ReplicaCount]minLogPosition{1: {5, position{6, 7}}}, exclusion: makeExclusionState(8, phaseConfirmed),
			partnerIncarnationNumber: 9, logBase: position{10, 11}, nextLogBase: position{12, 13}, hasLogBase: true, minGenerations: GenerationSet{14, 15, 16},
		},
		durableState{data: DataAbsent}, durableState{data: DataDiverged},
		durableState{data: DataOutdated, lossBound: lossBound{isKnown: true, position: position{1, 2}}, acceptedEpoch: 3},
		durableState{data: DataComplete, formerProgress: sampleProgress})
	addDecodedType(&suite, "restart-marker", func(marker *restartMarker) []byte { return marker.appendTo(nil) },
		func(reader *codec.Reader) (restartMarker, error) { return decodeMarker(reader.ReadRest()), nil },
		restartMarker{incarnation: incarnation{1, 2}, sequence: 3, startCount: 4})
	suite.CheckFiles(t, golden.Format, int(format.CurrentVersion))
}
