package transport

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// encodeEarlierPreamble returns what a node or client of an unsupported release sends first.
func encodeEarlierPreamble(clusterID string) []byte {
	var output buffer
	output.appendBytes([]byte(protocolMagic + "\x05"))
	appendFrame(&output, &frameHeader{}, codec.AppendFlags(codec.AppendUint(codec.AppendBytes([]byte{5}, clusterID), 3), false))
	return output.data
}

func TestDialerOfEarlierReleaseReceivesTheVersion(t *testing.T) {
	c := newTestCluster(t, 3, Config{})
	conn, err := net.Dial("tcp", c.addresses[0])
	requireNoError(t, err)
	defer conn.Close()
	_, err = conn.Write(encodeEarlierPreamble(c.config.ClusterID))
	requireNoError(t, err)
	// ReadAll would fail after a reset, which can discard the reply.
	if reply, err := io.ReadAll(conn); err != nil || !strings.HasPrefix(string(reply), protocolMagic+"\x06") {
		t.Errorf("reply is %q with error %v, expected the magic and version 6", reply, err)
	}
	c.waitUntil("the node counts the refusal", func() bool { return c.nodes[0].GetStatistics().RefusedConnections == 1 })
}

func TestListenerOfEarlierReleaseIsRefusedByName(t *testing.T) {
	c := newTestCluster(t, 3, Config{})
	listener := openListener(t, "127.0.0.1:0")
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_, _ = conn.Write(encodeEarlierPreamble(c.config.ClusterID)) // The client's result decides.
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	client := c.startMember(func(config *Config) {
		config.Placement = makeTable(listener.Addr().String(), c.addresses[1], c.addresses[2])
	})
	client.Send(0, makeMessage(wire.KindRequest, 1))
	c.waitForDisconnect(client, 0)
	if err := client.GetRefusal(0); !errors.Is(err, ErrWrongProtocol) || !strings.Contains(err.Error(), "the peer supports protocol version 5") {
		t.Errorf("refusal is %v, expected one that names the version", err)
	}
}

func TestLaterPreambleIsAcceptedIfVersionsOverlap(t *testing.T) {
	supported := GetSupportedVersions()
	own := preamble{versions: supported, clusterID: "cluster", nodeCount: 3}
	for versions, isExpected := range map[VersionRange]bool{
		{supported.Max, supported.Max + 1}: true, {supported.Max + 1, supported.Max + 2}: false,
	} {
		later := own
		later.versions = versions
		peer, err := decodePreamble(versions.Min, append(later.encodeBlock(), "appended field"...))
		requireNoError(t, err)
		if err := own.checkPeer(&peer); (err == nil) != isExpected || err != nil && !strings.Contains(err.Error(), versions.String()) {
			t.Errorf("protocol %v: error is %v, expected acceptance: %t", versions, err, isExpected)
		}
	}
}

func FuzzDecodePreamble(f *testing.F) {
	f.Add(uint8(2), (&preamble{versions: VersionRange{2, 3}, clusterID: "cluster", nodeCount: 6, usesTLS: true}).encodeBlock())
	f.Fuzz(func(t *testing.T, minVersion uint8, block []byte) {
		if expected, err := decodePreamble(minVersion, block); err == nil {
			if actual, err := decodePreamble(minVersion, expected.encodeBlock()); err != nil || actual != expected {
				t.Errorf("preamble %+v (%v) after a round trip, expected %+v", actual, err, expected)
			}
		}
	})
}
