package apiclient

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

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

// limitedEndpoint is an endpoint with a limit on its concurrent calls.
type limitedEndpoint struct {
	endpoint
	callLimit *semaphore.Weighted
}

// Client spreads calls round-robin over some nodes, and retries on the next after a failure. It is
// safe for concurrent use.
type Client struct {
	encodeRequest func(transactionID string, operations []kv.Operation) []byte
	network       workload.Network
	endpoints     []limitedEndpoint
	nextIndex     atomic.Uint64
	callLimit     *semaphore.Weighted
	calls         sync.WaitGroup
}

// New returns a client for ProtocolHTTP or ProtocolGRPC.
func New(config Config, protocol Protocol) (*Client, error) {
	targets, err := config.buildTargets()
	if err != nil {
		return nil, err
	}
	c := &Client{encodeRequest: encodeJSONRequest, network: config.Network, callLimit: semaphore.NewWeighted(maxCallCount)}
	newEndpoint := newHTTPEndpoint
	if protocol == ProtocolGRPC {
		c.encodeRequest, newEndpoint = encodeGRPCRequest, newGRPCEndpoint
	}
	nodeCallCount := int64(min(1+maxClusterCallCount/len(targets), maxNodeCallCount))
	for _, server := range targets {
		c.endpoints = append(c.endpoints, limitedEndpoint{newEndpoint(server), semaphore.NewWeighted(nodeCallCount)})
	}
	return c, nil
}

// CommitAsync has the contract of client.Client.CommitAsync, except that its errors have no type.
func (c *Client) CommitAsync(options client.CallOptions, transactionID string, operations []kv.Operation, done func(kv.Outcome, error)) {
	request := c.encodeRequest(transactionID, operations)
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
		time.Sleep(drawRoundTrip(c.network))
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
	default:
		return decodeOutcome(response, wasUnknown), nil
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
