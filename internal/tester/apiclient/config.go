// Package apiclient sends requests through the public API, as an application in another language
// would. The tester uses it in place of the Go SDK to measure and check that path.
//
// For one call a transaction it writes HTTP/1.1 requests and HTTP/2 frames itself, because it shares
// the machine with the cluster and net/http's client costs more CPU time than the server. See
// journal/http-api.md.
package apiclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// Protocol selects the encoding of the calls.
type Protocol string

// The protocols.
const (
	// ProtocolHTTP is JSON over HTTP/1.1, with one connection for each call in progress.
	ProtocolHTTP Protocol = "http"
	// ProtocolGRPC is protobuf over HTTP/2, with one connection for each address.
	ProtocolGRPC Protocol = "grpc"
	// ProtocolGRPCStream is many requests in each message of a gRPC stream.
	ProtocolGRPCStream Protocol = "grpc-stream"
)

// MarshalText implements encoding.TextMarshaler.
func (p Protocol) MarshalText() ([]byte, error) { return []byte(p), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Protocol) UnmarshalText(text []byte) error {
	if *p = Protocol(text); *p != ProtocolHTTP && *p != ProtocolGRPC && *p != ProtocolGRPCStream {
		return fmt.Errorf("expected %s, %s or %s", ProtocolHTTP, ProtocolGRPC, ProtocolGRPCStream)
	}
	return nil
}

// maxClientCallCount and maxLinkCallCount limit the unary calls in flight to all addresses and to one, as
// an application's connection pool does. Further ones wait.
const maxClientCallCount, maxLinkCallCount = 7000, 1000

// Config describes a client.
type Config struct {
	Cluster  *clusterfile.Config
	Protocol Protocol
	// Addresses are the HOST:PORT of the nodes or gateways that receive the requests. Each has its own link.
	Addresses []string
	// Network is the latency to inject between the client and Addresses.
	Network workload.Network
}

func (c Config) buildTargets() ([]target, error) {
	if len(c.Addresses) == 0 {
		return nil, errors.New("the API client has no addresses, expected at least 1")
	}
	credentials, err := c.Cluster.LoadClientCredentials()
	targets := make([]target, len(c.Addresses))
	for index, address := range c.Addresses {
		targets[index] = target{address, credentials, min(1+maxClientCallCount/len(targets), maxLinkCallCount)}
	}
	return targets, err
}

// drawRoundTrip returns the injected latency of a request and its response. All of it precedes the
// request, which needs one timer instead of two and delivers nothing early.
func drawRoundTrip(network workload.Network) time.Duration {
	return network.RoundTrip + time.Duration((rand.Float64()+rand.Float64())*float64(network.Jitter/2))
}

// target is the address of a node or gateway, with the credentials for it.
type target struct {
	address     string
	credentials *pki.Credentials
	// maxCallCount limits the unary calls in flight on one link.
	maxCallCount int
}

func (t target) getScheme() string {
	if t.credentials.DialTLS != nil {
		return "https"
	}
	return "http"
}

// openConnection dials the server, and with TLS negotiates applicationProtocol. The connection ends with ctx.
func (t target) openConnection(ctx context.Context, applicationProtocol string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", t.address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() }) // Its calls are resent.
	if t.credentials.DialTLS == nil {
		return socket, nil
	}
	config := t.credentials.DialTLS.Clone()
	config.NextProtos = []string{applicationProtocol}
	tlsConnection := tls.Client(socket, config)
	return tlsConnection, tlsConnection.HandshakeContext(ctx)
}

// SelectNodeAddresses returns the API addresses of the result of SelectNodes.
func SelectNodeAddresses(config *clusterfile.Config, nodeCount int) (addresses []string) {
	for _, node := range SelectNodes(config, nodeCount) {
		addresses = append(addresses, config.Nodes[node].HTTPAddress)
	}
	return addresses
}

// SelectNodes returns nodeCount nodes, round-robin by host, with the preferred leaders last.
func SelectNodes(config *clusterfile.Config, nodeCount int) []wire.Address {
	nodes := config.GetAllNodes()
	ranks, hostCounts := make([]int, len(nodes)), map[string]int{}
	for _, node := range nodes {
		if host := config.Nodes[node].Host; config.GetPreferredLeader(node.GetShard()) == node {
			ranks[node] = len(nodes)
		} else {
			ranks[node] = hostCounts[host]
			hostCounts[host]++
		}
	}
	slices.SortStableFunc(nodes, func(a, b wire.Address) int { return cmp.Compare(ranks[a], ranks[b]) })
	return nodes[:min(nodeCount, len(nodes))]
}
