package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/net/tokens"
)

func newSecureCluster(t *testing.T) *testCluster {
	tlsConfig := makeTLSConfig(t)
	clients := map[string]*tokens.Identity{
		"read-token": {Role: wire.RoleRead, Validity: t.Context()}, "write-token": {Role: wire.RoleWrite, Validity: t.Context()},
	}
	return newTestCluster(t, 3, Config{
		DialTLS: tlsConfig, ListenTLS: tlsConfig, GetToken: func() string { return "read-token" },
		Authenticate: func(token string) *tokens.Identity { return clients[token] },
	})
}

func TestTokenDeterminesRole(t *testing.T) {
	c := newSecureCluster(t)
	for token, expected := range map[string]wire.Role{"read-token": wire.RoleRead, "write-token": wire.RoleWrite} {
		client := c.startMember(func(config *Config) {
			config.GetToken, config.DialTLS = func() string { return token }, &tls.Config{RootCAs: config.DialTLS.RootCAs}
		})
		if role := c.nodes[0].GetRole(c.connectMember(client, 0)); role != expected {
			t.Errorf("token %q has role %d, expected %d", token, role, expected)
		}
	}
}

func editAddresses(config *Config, edit func(addresses []string) []string) {
	var addresses []string
	for _, location := range config.Placement.GetRevision().Locations {
		addresses = append(addresses, location.GetBinaryAddress())
	}
	config.Placement = makeTable(edit(addresses)...)
}

func TestRefusalNamesItsCause(t *testing.T) {
	otherTLS := makeTLSConfig(t)
	cases := []struct {
		name         string
		isNode       bool
		modify       func(*Config)
		expected     error
		expectedText string
	}{
		{"client of another cluster", false, func(c *Config) { c.ClusterID = "other" }, ErrWrongCluster, `"test-cluster", expected "other"`},
		{"node of another cluster", true, func(c *Config) { c.ClusterID, c.DialTLS = "other", otherTLS }, ErrWrongCluster, `"test-cluster"`},
		{"swapped addresses", true, func(c *Config) {
			editAddresses(c, func(a []string) []string { return []string{a[1], a[0], a[2]} })
		}, ErrWrongCluster, "reached node 0.1, expected node 0.0"},
		{"node with another shard count", true, func(c *Config) {
			editAddresses(c, func(a []string) []string { return slices.Repeat(a, 2) })
			c.Self = 5
		}, ErrWrongCluster, "the peer has shard_count 1, and the local cluster file has shard_count 2"},
		{"client with another shard count", false, func(c *Config) {
			editAddresses(c, func(a []string) []string { return slices.Repeat(a, 2) })
		}, ErrWrongCluster, "the peer has shard_count 1, and the local cluster file has shard_count 2"},
		{"node on a replaced host", true, func(c *Config) {
			editAddresses(c, func(a []string) []string { return []string{a[0], a[1], "127.0.0.9:7401"} })
		}, ErrWrongCluster, `node 0.2 is on host "127.0.0.9" in its own cluster file, and on host "127.0.0.1" in that of node 0.0`},
		{"wrong token", false, func(c *Config) {
			c.GetToken, c.DialTLS = func() string { return "wrong" }, &tls.Config{RootCAs: c.DialTLS.RootCAs}
		}, ErrUnauthenticated, "token"},
		{"client without TLS", false, func(c *Config) { c.DialTLS = nil }, ErrUnauthenticated, "TLS"},
		{"untrusted server", false, func(c *Config) { c.DialTLS = otherTLS }, ErrUnauthenticated, "certificate"},
		{"node without certificate", true, func(c *Config) {
			c.DialTLS = &tls.Config{RootCAs: c.DialTLS.RootCAs}
		}, ErrUnauthenticated, "no certificate"},
		{"node with untrusted certificate", true, func(c *Config) {
			c.DialTLS = &tls.Config{RootCAs: c.DialTLS.RootCAs, Certificates: otherTLS.Certificates}
		}, ErrUnauthenticated, "certificate"},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			c := newSecureCluster(t)
			member := c.startMember(func(config *Config) {
				if testCase.isNode {
					config.Self, config.Listener = 2, openListener(t, "127.0.0.1:0")
				}
				testCase.modify(config)
			})
			member.Send(0, makeMessage(wire.KindRequest, 1))
			c.waitForDisconnect(member, 0)
			if err := member.GetRefusal(0); !errors.Is(err, testCase.expected) || !strings.Contains(err.Error(), testCase.expectedText) {
				t.Errorf("refusal %v, expected %v with %q", err, testCase.expected, testCase.expectedText)
			}
			// A dialer that the Unix socket refuses also tries TCP.
			c.waitUntil("the node counts the refusal", func() bool {
				return c.nodes[0].GetStatistics().RefusedConnections+c.nodes[1].GetStatistics().RefusedConnections > 0
			})
			requireNumbers(t, c.nodes[0])
			requireNumbers(t, c.nodes[1])
		})
	}
}

func TestOtherProtocolsAreRefused(t *testing.T) {
	c := newTestCluster(t, 3, Config{})
	for index, greeting := range []string{"GET / HTTP/1.1\r\n\r\n", protocolMagic + "\x02" + strings.Repeat("\xff", frameHeaderBytes)} {
		conn, err := net.Dial("tcp", c.addresses[0])
		requireNoError(t, err)
		_, err = io.WriteString(conn, greeting)
		requireNoError(t, err)
		c.waitUntil("the node counts the refusal", func() bool { return c.nodes[0].GetStatistics().RefusedConnections == uint64(index+1) })
		requireNoError(t, conn.Close())
	}
	if connectionCount := c.nodes[0].GetStatistics().ConnectionCount; connectionCount != 0 {
		t.Errorf("%d connections, expected 0", connectionCount)
	}
}

func FuzzDecodeHandshake(f *testing.F) {
	entries := []placement.Entry{{Node: 1, Location: placement.Location{Generation: 2, Host: "host", HTTPPort: 3, BinaryPort: 4}}}
	f.Add(encodeHello(hello{from: 1, to: 2 | relayFlag, token: "token", clockID: "clock", entries: entries, digest: 7}))
	f.Add(encodeWelcome(welcome{code: codeUnauthenticated, reason: "reason", clockID: "clock", entries: entries}))
	f.Fuzz(func(t *testing.T, block []byte) {
		if expected, err := decodeHello(block); err == nil {
			if actual, err := decodeHello(encodeHello(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("hello %+v (%v) after a round trip, expected %+v", actual, err, expected)
			}
		}
		if message, err := decodeWelcome(block); err == nil && int(message.code) >= len(refusalErrors) {
			t.Errorf("accepted a welcome with code %d", message.code)
		}
	})
}
