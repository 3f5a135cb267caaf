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
	if err := client.GetRefusal(0); !errors.Is(err, ErrWrongProtocol) || !strings.Contains(err.Error(), "the peer supports client protocol version 0") {
		t.Errorf("refusal is %v, expected one that names the version", err)
	}
}

func TestLaterPreambleMayAppendFields(t *testing.T) {
	expected := preamble{versions: GetBuildVersions(), clusterID: "cluster", nodeCount: 3, isClient: true}
	if actual, err := decodePreamble(expected.versions.Node.Min, append(expected.encodeBlock(), "appended field"...)); err != nil || actual != expected {
		t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
}

// Each protocol is negotiated by itself, so a change between nodes does not exclude a client.
func TestConnectionUsesTheHighestCommonVersionOfItsProtocol(t *testing.T) {
	nodeVersions := Versions{Node: VersionRange{7, 8}, Client: VersionRange{2, 3}}
	for _, testCase := range []struct {
		client          VersionRange
		expectedVersion uint8
	}{{VersionRange{1, 1}, 0}, {VersionRange{1, 2}, 2}, {VersionRange{2, 3}, 3}, {VersionRange{3, 4}, 3}, {VersionRange{4, 5}, 0}} {
		c := newTestCluster(t, 3, Config{versions: nodeVersions})
		client := c.startMember(func(config *Config) { config.versions = Versions{Node: VersionRange{1, 1}, Client: testCase.client} })
		c.waitUntil("the dial ends", func() bool { return client.IsConnected(0) || client.GetRefusal(0) != nil })
		err := client.GetRefusal(0)
		if version := client.GetVersion(0); version != testCase.expectedVersion || errors.Is(err, ErrWrongProtocol) != (version == 0) {
			t.Errorf("a client with %v has version %d and error %v, expected version %d", testCase.client, version, err, testCase.expectedVersion)
		}
		if err != nil && !strings.Contains(err.Error(), testCase.client.String()) {
			t.Errorf("error %q does not name %v", err, testCase.client)
		}
	}
}

func TestNodesOfAdjacentReleasesUseTheEarlierVersion(t *testing.T) {
	c := newTestCluster(t, 3, Config{versions: Versions{Node: VersionRange{7, 8}, Client: VersionRange{2, 2}}})
	c.stopMember(c.nodes[1])
	c.config.versions = Versions{Node: VersionRange{8, 9}, Client: VersionRange{3, 3}}
	c.nodes[1] = c.startNode(1, openListener(t, c.addresses[1]))
	c.waitUntil("the nodes connect", func() bool { return c.nodes[0].IsConnected(1) && c.nodes[1].IsConnected(0) })
	if dialed, accepted := c.nodes[0].GetVersion(1), c.nodes[1].GetVersion(0); dialed != 8 || accepted != 8 {
		t.Errorf("the two ends have versions %d and %d, expected 8", dialed, accepted)
	}
}

func FuzzDecodePreamble(f *testing.F) {
	f.Add(uint8(2), (&preamble{versions: Versions{VersionRange{2, 3}, VersionRange{4, 5}}, clusterID: "cluster", nodeCount: 6, usesTLS: true}).encodeBlock())
	f.Fuzz(func(t *testing.T, minVersion uint8, block []byte) {
		if expected, err := decodePreamble(minVersion, block); err == nil {
			if actual, err := decodePreamble(minVersion, expected.encodeBlock()); err != nil || actual != expected {
				t.Errorf("preamble %+v (%v) after a round trip, expected %+v", actual, err, expected)
			}
		}
	})
}
