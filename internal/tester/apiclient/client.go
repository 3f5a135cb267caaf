// Package apiclient sends transactions through the public API, one call each, as an application in
// another language would. The tester uses it in place of the Go SDK to measure and check that path.
//
// It writes HTTP/1.1 requests and HTTP/2 frames itself, because it shares the machine with the
// cluster and net/http's client costs more CPU time than the server. See journal/http-api.md.
package apiclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/kv"
)

// Protocol selects the encoding of the calls.
type Protocol string

// The protocols.
const (
	// ProtocolHTTP is JSON over HTTP/1.1, with one connection for each call in progress.
	ProtocolHTTP Protocol = "http"
	// ProtocolGRPC is protobuf over HTTP/2, with one connection for each node.
	ProtocolGRPC Protocol = "grpc"
)

// MarshalText implements encoding.TextMarshaler.
func (p Protocol) MarshalText() ([]byte, error) { return []byte(p), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Protocol) UnmarshalText(text []byte) error {
	if *p = Protocol(text); *p != ProtocolHTTP && *p != ProtocolGRPC {
		return fmt.Errorf("expected %s or %s", ProtocolHTTP, ProtocolGRPC)
	}
	return nil
}

const (
	// maxCallCount limits the calls in progress. Further ones are refused as overloaded.
	maxCallCount = 1 << 16
	// maxClusterCallCount and maxNodeCallCount limit the calls in flight to all nodes and to one
	// node, as an application's connection pool does. Further ones wait.
	maxClusterCallCount, maxNodeCallCount = 4096, 1000
	retryDelay                            = 10 * time.Millisecond
)

// errPermanent is wrapped by an error that a retry cannot change.
var errPermanent = errors.New("the node refused the call")

// endpoint calls Commit on one node. Its methods are safe for concurrent use.
type endpoint interface {
	// sendCommit sends an encoded request. ctx has a deadline.
	sendCommit(ctx context.Context, request []byte) (*puckettv1.Outcome, error)
	closeConnections()
}

// target is the address of a node, with the credentials for it.
type target struct {
	address     string
	credentials *clusterfile.Credentials
}

// openConnection dials the node. With TLS, it negotiates applicationProtocol over the result of wrapSocket.
func (t target) openConnection(ctx context.Context, applicationProtocol string, wrapSocket func(net.Conn) net.Conn) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", t.address)
	if err != nil {
		return nil, err
	}
	if socket = wrapSocket(socket); t.credentials.DialTLS == nil {
		return socket, nil
	}
	config := t.credentials.DialTLS.Clone()
	config.NextProtos = []string{applicationProtocol}
	tlsConnection := tls.Client(socket, config)
	if err := tlsConnection.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return tlsConnection, nil
}

// limitedEndpoint is an endpoint with a limit on its concurrent calls.
type limitedEndpoint struct {
	endpoint
	callLimit *semaphore.Weighted
}

// Client spreads calls round-robin over some nodes, and retries on the next after a failure. It is
// safe for concurrent use.
type Client struct {
	encodeRequest func(transactionID string, operations []kv.Operation) ([]byte, error)
	endpoints     []limitedEndpoint
	nextIndex     atomic.Uint64
	callLimit     *semaphore.Weighted
	calls         sync.WaitGroup
}

// New returns a client that calls nodeCount nodes, spread evenly over the hosts.
func New(config *clusterfile.Config, protocol Protocol, nodeCount int) (*Client, error) {
	if nodeCount < 1 {
		return nil, fmt.Errorf("API node count is %d, expected at least 1", nodeCount)
	}
	credentials, err := config.LoadClientCredentials()
	if err != nil {
		return nil, err
	}
	c := &Client{encodeRequest: encodeJSONRequest, callLimit: semaphore.NewWeighted(maxCallCount)}
	newEndpoint := newHTTPEndpoint
	if protocol == ProtocolGRPC {
		c.encodeRequest, newEndpoint = encodeGRPCRequest, newGRPCEndpoint
	}
	nodes := selectNodes(config, nodeCount)
	nodeCallCount := int64(min(1+maxClusterCallCount/len(nodes), maxNodeCallCount))
	for _, node := range nodes {
		endpoint := newEndpoint(target{config.Nodes[node].HTTPAddress, credentials})
		c.endpoints = append(c.endpoints, limitedEndpoint{endpoint, semaphore.NewWeighted(nodeCallCount)})
	}
	return c, nil
}

// selectNodes selects nodeCount nodes round-robin by host, with the preferred leaders last.
func selectNodes(config *clusterfile.Config, nodeCount int) []wire.Address {
	nodes := config.GetAllNodes()
	ranks, hostCounts := make([]int, len(nodes)), map[string]int{}
	for _, node := range nodes {
		if host := config.Nodes[node].Host; keyspace.GetPreferredLeader(node.GetShard()) == node.GetReplica() {
			ranks[node] = len(nodes)
		} else {
			ranks[node] = hostCounts[host]
			hostCounts[host]++
		}
	}
	slices.SortStableFunc(nodes, func(a, b wire.Address) int { return cmp.Compare(ranks[a], ranks[b]) })
	return nodes[:min(nodeCount, len(nodes))]
}

// CommitAsync has the contract of client.Client.CommitAsync, except that its errors have no type.
func (c *Client) CommitAsync(options client.CallOptions, transactionID string, operations []kv.Operation, done func(kv.Outcome, error)) {
	request, err := c.encodeRequest(transactionID, operations)
	if err != nil {
		done(kv.Outcome{}, fmt.Errorf("encode transaction %q: %w", transactionID, err))
		return
	}
	if !c.callLimit.TryAcquire(1) {
		done(session.NewRefusedOutcome(*session.ErrOverloaded, options.WasUnknown), nil)
		return
	}
	deadline := time.Now().Add(cmp.Or(options.Timeout, client.DefaultTimeout))
	c.calls.Go(func() {
		defer c.callLimit.Release(1)
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		done(c.commitWithRetries(ctx, request, options.WasUnknown))
	})
}

// commitWithRetries repeats request until a node answers with a status or a permanent error.
func (c *Client) commitWithRetries(ctx context.Context, request []byte, wasUnknown bool) (kv.Outcome, error) {
	var response *puckettv1.Outcome
	err := retry.RunUntilSuccess(ctx, retryDelay, func() error {
		node := c.endpoints[c.nextIndex.Add(1)%uint64(len(c.endpoints))]
		err := node.callLimit.Acquire(ctx, 1)
		if err != nil {
			return err
		}
		defer node.callLimit.Release(1)
		if response, err = node.sendCommit(ctx, request); errors.Is(err, errPermanent) {
			return retry.MarkPermanent(err)
		}
		wasUnknown = wasUnknown || err != nil
		return err
	})
	switch {
	case errors.Is(err, errPermanent):
		return kv.Outcome{}, err
	case err != nil:
		return session.NewRefusedOutcome(session.RefusedError{Reason: kv.RefusalTimeout}, wasUnknown), nil //nolint:nilerr // A timeout is a status.
	case response.Status == puckettv1.Status_refused && wasUnknown:
		return kv.Outcome{Status: kv.StatusUnknown, RetryAfter: response.RetryAfter.AsDuration()}, nil
	default:
		return decodeOutcome(response), nil
	}
}

// Close waits for the calls in progress, and closes the connections.
func (c *Client) Close() {
	c.calls.Wait()
	for _, node := range c.endpoints {
		node.closeConnections()
	}
}

// getRemainingMillis returns the positive time to the deadline of ctx.
func getRemainingMillis(ctx context.Context) int64 {
	deadline, _ := ctx.Deadline()
	return max(1, time.Until(deadline).Milliseconds())
}
