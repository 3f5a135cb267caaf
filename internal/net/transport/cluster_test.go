package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

const testTimeout = 20 * time.Second

type receivedMessage struct {
	from        wire.Address
	payload     []byte
	receiveTime time.Time
}

// testMember is a Transport and a Handler that records its events.
type testMember struct {
	*Transport
	messages    []receivedMessage
	disconnects []wire.Address
	isPaused    bool
}

func (m *testMember) HandleMessage(from wire.Address, payload []byte) {
	m.messages = append(m.messages, receivedMessage{from, slices.Clone(payload), time.Now()})
}

func (m *testMember) HandleDisconnect(peer wire.Address) { m.disconnects = append(m.disconnects, peer) }

// getNumbers returns the numbers of the messages from makeMessage, in order of arrival.
func (m *testMember) getNumbers() (numbers []int) {
	for _, message := range m.messages {
		numbers = append(numbers, int(binary.LittleEndian.Uint32(message.payload[1:])))
	}
	return numbers
}

func makeMessage(kind wire.Kind, number int) []byte {
	return binary.LittleEndian.AppendUint32([]byte{byte(kind)}, uint32(number))
}

func makeRange(count int) (numbers []int) {
	for number := range count {
		numbers = append(numbers, number)
	}
	return numbers
}

// testCluster drives all its members from the test's goroutine.
type testCluster struct {
	t      *testing.T
	config Config
	// addresses has the binary address of each node.
	addresses []string
	nodes     []*testMember
	members   []*testMember
}

// newTestCluster starts nodeCount nodes, which it assigns in turn to hosts, aliases of 127.0.0.1.
func newTestCluster(t *testing.T, nodeCount int, config Config, hosts ...string) *testCluster {
	t.Helper()
	if len(hosts) == 0 {
		hosts = []string{"127.0.0.1"}
	}
	config.ClusterID = "test-cluster"
	var listeners []net.Listener
	var addresses []string
	for node := range nodeCount {
		listeners = append(listeners, openListener(t, "127.0.0.1:0"))
		hostPort := strings.Replace(listeners[node].Addr().String(), "127.0.0.1", hosts[node%len(hosts)], 1)
		addresses = append(addresses, hostPort)
	}
	c := &testCluster{t: t, config: config, addresses: addresses}
	for node, listener := range listeners {
		c.nodes = append(c.nodes, c.startNode(wire.Address(node), listener))
	}
	return c
}

// parseLocations returns a location of generation 0 for each HOST:PORT. The port serves as both ports.
func parseLocations(addresses []string) (locations []placement.Location) {
	for _, address := range addresses {
		host, portText, splitErr := net.SplitHostPort(address)
		port, portErr := strconv.Atoi(portText)
		if err := errors.Join(splitErr, portErr); err != nil {
			panic(err)
		}
		locations = append(locations, placement.Location{Host: host, HTTPPort: port, BinaryPort: port})
	}
	return locations
}

func makeTable(addresses ...string) *placement.Table {
	return placement.NewTable(parseLocations(addresses))
}

func openListener(t *testing.T, hostPort string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", hostPort)
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *testCluster) startNode(self wire.Address, listener net.Listener) *testMember {
	return c.startMember(func(config *Config) { config.Self, config.Listener = self, listener })
}

func (c *testCluster) startClient() *testMember { return c.startMember(func(*Config) {}) }

func (c *testCluster) startMember(modify func(*Config)) *testMember {
	c.t.Helper()
	config := c.config
	config.Placement = makeTable(c.addresses...)
	modify(&config)
	transport, err := New(config)
	requireNoError(c.t, err)
	c.t.Cleanup(transport.Close)
	member := &testMember{Transport: transport}
	c.members = append(c.members, member)
	return member
}

func (c *testCluster) stopMember(member *testMember) {
	member.Close()
	member.isPaused = true
}

func (c *testCluster) pollMembers() {
	for _, member := range c.members {
		if !member.isPaused {
			member.Flush()
			member.Poll(20*time.Microsecond, member)
		}
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); c.pollMembers() {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout of %v while waiting until %s", testTimeout, description)
		}
	}
}

func (c *testCluster) waitForMessages(member *testMember, messageCount int) {
	c.t.Helper()
	c.waitUntil("the messages arrive", func() bool { return len(member.messages) >= messageCount })
}

func (c *testCluster) waitForDisconnect(member *testMember, peer wire.Address) {
	c.t.Helper()
	c.waitUntil("the disconnection is reported", func() bool { return slices.Contains(member.disconnects, peer) })
}

// connectMember returns the address under which node knows member.
func (c *testCluster) connectMember(member *testMember, node wire.Address) wire.Address {
	c.t.Helper()
	member.Send(node, makeMessage(wire.KindRequest, 0))
	c.waitForMessages(c.nodes[node], 1)
	address := c.nodes[node].messages[0].from
	c.nodes[node].messages = nil
	return address
}

func requireNumbers(t *testing.T, member *testMember, expected ...int) {
	t.Helper()
	if actual := member.getNumbers(); !slices.Equal(actual, expected) {
		t.Fatalf("received messages %v, expected %v", actual, expected)
	}
}

// makeTLSConfig returns a configuration that presents and trusts one new self-signed certificate.
func makeTLSConfig(t *testing.T) *tls.Config {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	requireNoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	requireNoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	requireNoError(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return &tls.Config{
		RootCAs: pool, ClientCAs: pool,
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}},
	}
}

// runWithEachConfig runs test with both pollers, with and without TLS.
func runWithEachConfig(t *testing.T, test func(t *testing.T, config Config)) {
	tlsConfig, goroutines := makeTLSConfig(t), Options{UseGoroutinePoller: true}
	for name, config := range map[string]Config{
		"system":         {},
		"system_tls":     {DialTLS: tlsConfig, ListenTLS: tlsConfig},
		"tcp_tls":        {Options: Options{UseOnlyTCP: true}, DialTLS: tlsConfig, ListenTLS: tlsConfig},
		"goroutines":     {Options: goroutines},
		"goroutines_tls": {Options: goroutines, DialTLS: tlsConfig, ListenTLS: tlsConfig},
	} {
		t.Run(name, func(t *testing.T) { test(t, config) })
	}
}
