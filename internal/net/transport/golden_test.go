package transport

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/tester/golden"
	"github.com/puckett-rail/puckett/kv"
)

// newConnectionSuite has the encodings that both protocols share.
func newConnectionSuite() *golden.Suite {
	suite := new(golden.Suite)
	addPreamble := suite.AddDecoder("preamble", func(encoded []byte) (any, []byte, error) {
		message, err := decodePreamble(6, encoded)
		return message, message.encodeBlock(), err
	})
	addPreamble(0, (&preamble{versions: Versions{VersionRange{6, 7}, VersionRange{1, 2}}, clusterID: "cluster", nodeCount: 3, isClient: true}).encodeBlock())
	entries := []placement.Entry{{Node: 1, Location: placement.Location{Generation: 2, Host: "host", HTTPPort: 3, BinaryPort: 4}}}
	suite.AddDecoder("hello", func(encoded []byte) (any, []byte, error) {
		message, err := decodeHello(encoded)
		return message, encodeHello(message), err
	})(0, encodeHello(hello{from: 1, to: 2, token: "token", clockID: "clock", entries: entries, digest: 5}))
	suite.AddDecoder("welcome", func(encoded []byte) (any, []byte, error) {
		message, err := decodeWelcome(encoded)
		return message, encodeWelcome(message), err
	})(0, encodeWelcome(welcome{code: codeUnauthenticated, reason: "reason", clockID: "clock", entries: entries, digest: 5}))

	encodeFrame := func(header frameHeader, body []byte) []byte {
		var output buffer
		appendFrame(&output, &header, body)
		return output.data
	}
	addFrame := suite.AddDecoder("frame", func(encoded []byte) (any, []byte, error) {
		var header frameHeader
		body, _, err := decodeFrame(encoded, &header)
		return []any{header, body}, encodeFrame(header, body), err
	})
	for index, flags := range []frameFlags{
		flagRelayed, flagSequenced, flagOldest, flagAcknowledgement, flagGoodbye, flagPlacement, flagExitLost, flagPace, flagClient,
		flagRelayOffer, flagRelayProbe, flagRelayAnswer, flagReceipt, flagReceiptRequest,
	} {
		addFrame(index, encodeFrame(frameHeader{flags, 1, 2, 3, 4, 5, 6, 7 * time.Microsecond}, []byte("body")))
	}
	return suite
}

func TestClientConnectionMatchesItsGoldenFiles(t *testing.T) {
	newConnectionSuite().CheckFiles(t, golden.ClientProtocol, int(GetBuildVersions().Client.Max))
}

func TestNodeConnectionMatchesItsGoldenFiles(t *testing.T) {
	suite := newConnectionSuite()
	failure := kv.Failure{Reason: kv.FailureBelowMinimum, OperationIndex: 1, Key: "k"}
	golden.AddType(suite, "vote", func(buffer []byte, vote *protocol.Vote) []byte { return vote.AppendTo(buffer) },
		func(r *codec.Reader, vote *protocol.Vote) { vote.ReadFrom(r) },
		protocol.Vote{Kind: protocol.VotePrepared, Timestamp: 1},
		protocol.Vote{Kind: protocol.VoteFailed, Timestamp: 1, Failure: failure, Failures: []kv.Failure{failure}},
		protocol.Vote{Kind: protocol.VoteDuplicate, Timestamp: 1, Outcome: kv.Outcome{Status: kv.StatusCommitted, Timestamp: 2}},
		protocol.Vote{Kind: protocol.VoteRefused, Refusal: kv.RefusalInDoubt}, protocol.Vote{Kind: protocol.VoteRedirect, AdditionHash: 3},
		protocol.Vote{Kind: protocol.VoteAbsent}, protocol.Vote{Kind: protocol.VoteExpiredID}, protocol.Vote{Kind: protocol.VoteBlocked, BlockingKey: "k"},
		protocol.Vote{Kind: protocol.VoteLoading}, protocol.Vote{Kind: protocol.VoteDeferred})
	addKind := suite.AddDecoder("shard-message-kind", func(encoded []byte) (any, []byte, error) { return protocol.GetMessageName(encoded), encoded, nil })
	// Later kinds belong to a format, and not to a node protocol. The golden files of package txn have them.
	for kind := wire.FirstShardKind; kind <= protocol.KindGroupAborts; kind++ {
		if name := protocol.GetMessageName([]byte{byte(kind)}); name != "" {
			addKind(name, []byte{byte(kind)})
		}
	}
	suite.CheckFiles(t, golden.NodeProtocol, int(GetBuildVersions().Node.Max))
}
