// Package apiclient sends transactions through the public API, one call each, as an application in
// another language would. The tester uses it in place of the Go SDK to measure and check that path.
package apiclient

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/clusterfile"
	"github.com/puckett-rail/puckett/internal/keyspace"
	"github.com/puckett-rail/puckett/internal/session"
	"github.com/puckett-rail/puckett/internal/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Protocol selects the encoding of the calls.
type Protocol string

// The protocols.
const (
	// ProtocolHTTP is JSON over HTTP/1.1, with one connection for each call in progress.
	ProtocolHTTP Protocol = "http"
	// ProtocolGRPC is protobuf over HTTP/2.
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
	// maxConnectionCount limits the connections to one node. Further HTTP/1.1 calls wait for one.
	maxConnectionCount = 1024
	retryDelay         = 10 * time.Millisecond
)

// Client spreads calls round-robin over some nodes, and retries on the next after a failure. It is
// safe for concurrent use.
type Client struct {
	transport *http.Transport
	services  []puckettv1connect.StoreServiceClient
	nextIndex atomic.Uint64
	slots     *semaphore.Weighted
	calls     sync.WaitGroup
}

// New returns a client that calls nodeCount nodes, spread evenly over the cluster file.
func New(config *clusterfile.Config, protocol Protocol, nodeCount int) (*Client, error) {
	credentials, err := config.LoadClientCredentials()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSClientConfig: credentials.DialTLS, Protocols: new(http.Protocols), DisableCompression: true,
		MaxConnsPerHost: maxConnectionCount, MaxIdleConnsPerHost: maxConnectionCount,
	}
	options := []connect.ClientOption{connect.WithAcceptCompression("gzip", nil, nil), withToken(credentials.Token)}
	if protocol == ProtocolHTTP {
		transport.Protocols.SetHTTP1(true)
		options = append(options, connect.WithProtoJSON())
	} else {
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
		options = append(options, connect.WithGRPC())
	}
	if nodeCount < 1 {
		return nil, fmt.Errorf("API node count is %d, expected at least 1", nodeCount)
	}
	c := &Client{transport: transport, slots: semaphore.NewWeighted(maxCallCount)}
	for _, node := range selectNodes(config, nodeCount) {
		c.services = append(c.services, puckettv1connect.NewStoreServiceClient(&http.Client{Transport: transport}, config.GetURL(node), options...))
	}
	return c, nil
}

// selectNodes takes nodes from all hosts in turn, and the preferred leaders last.
func selectNodes(config *clusterfile.Config, nodeCount int) []wire.Address {
	nodes := config.GetAllNodes()
	ranks, hostCounts := make([]int, len(nodes)), map[string]int{}
	for _, node := range nodes {
		if host := config.Nodes[node].Host; isPreferredLeader(node) {
			ranks[node] = len(nodes)
		} else {
			ranks[node] = hostCounts[host]
			hostCounts[host]++
		}
	}
	slices.SortStableFunc(nodes, func(a, b wire.Address) int { return cmp.Compare(ranks[a], ranks[b]) })
	return nodes[:min(nodeCount, len(nodes))]
}

func isPreferredLeader(node wire.Address) bool {
	return keyspace.GetPreferredLeader(node.GetShard()) == node.GetReplica()
}

// withToken makes a Connect client send token, unless it is empty.
func withToken(token string) connect.ClientOption {
	if token == "" {
		return connect.WithClientOptions()
	}
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", "Bearer "+token)
			return next(ctx, request)
		}
	}))
}

// CommitAsync has the contract of client.Client.CommitAsync, except that done may block.
func (c *Client) CommitAsync(options client.CallOptions, transactionID string, operations []kv.Operation, done func(kv.Outcome, error)) {
	if !c.slots.TryAcquire(1) {
		done(session.NewRefusedOutcome(kv.RefusalOverloaded, options.WasUnknown), nil)
		return
	}
	request := encodeRequest(transactionID, operations, options.MinTimestamp)
	deadline := time.Now().Add(cmp.Or(options.Timeout, client.DefaultTimeout))
	c.calls.Go(func() {
		defer c.slots.Release(1)
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		done(c.commit(ctx, request, options.WasUnknown))
	})
}

// commit repeats request until a node answers with a status or an error that a retry cannot change.
func (c *Client) commit(ctx context.Context, request *puckettv1.CommitRequest, wasUnknown bool) (kv.Outcome, error) {
	for ctx.Err() == nil {
		response, err := c.services[c.nextIndex.Add(1)%uint64(len(c.services))].Commit(ctx, request)
		if err == nil {
			if outcome := decodeOutcome(response); outcome.Status != kv.StatusRefused || !wasUnknown {
				return outcome, nil
			}
			break
		}
		if err := getPermanentError(err); err != nil {
			return kv.Outcome{}, err
		}
		wasUnknown = true
		time.Sleep(retryDelay)
	}
	return session.NewRefusedOutcome(kv.RefusalTimeout, wasUnknown), nil
}

// Close waits for the calls in progress, and closes the connections.
func (c *Client) Close() {
	c.calls.Wait()
	c.transport.CloseIdleConnections()
}
