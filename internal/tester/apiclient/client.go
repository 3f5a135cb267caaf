package apiclient

import (
	"context"
	"errors"
	"sync"
	"time"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// Client spreads requests over its addresses, and resends them to another after a failure. It is
// safe for concurrent use.
type Client struct {
	protocol Protocol
	commits  *pipeline[commitCall]
	// bounds is nil unless the protocol is ProtocolGRPCStream.
	bounds  *pipeline[boundsCall]
	stop    context.CancelFunc
	senders sync.WaitGroup
}

// New returns a client that has connected to the addresses which are reachable.
func New(config Config) (*Client, error) {
	targets, err := config.buildTargets()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{protocol: config.Protocol, stop: stop}
	runCommitLink := runHTTPLink
	switch config.Protocol {
	case ProtocolGRPC:
		runCommitLink = runGRPCLink
	case ProtocolGRPCStream:
		runCommitLink = runCommitStream
		c.bounds = startPipeline(ctx, &c.senders, config.Network, targets, runBoundsStream)
	}
	c.commits = startPipeline(ctx, &c.senders, config.Network, targets, runCommitLink)
	return c, nil
}

// CommitAsync has the contract of client.Client.CommitAsync, except that its errors have no type.
func (c *Client) CommitAsync(options client.CallOptions, transactionID string, operations []kv.Operation, done func(kv.Outcome, error)) {
	var buffer [typicalRequestBytes]byte
	var request []byte
	if c.protocol == ProtocolHTTP {
		request = encodeJSONRequest(transactionID, operations)
	} else {
		request = apiwire.AppendCommitRequest(buffer[:0], transactionID, operations)
	}
	c.commits.addCall(time.Now(), options.Timeout, request, commitCall{done, options.WasUnknown})
}

// GetBoundsAsync requires ProtocolGRPCStream. It has the contract of client.Client.GetBoundsAsync,
// except that only a *client.RefusedError has a type.
func (c *Client) GetBoundsAsync(options client.CallOptions, keys []string, done func([]kv.Bounds, error)) {
	var buffer [typicalRequestBytes]byte
	c.bounds.addCall(time.Now(), options.Timeout, apiwire.AppendBoundsRequest(buffer[:0], keys), done)
}

// Close waits for the calls in progress, and closes the connections.
func (c *Client) Close() {
	if c.commits.calls.Wait(); c.bounds != nil {
		c.bounds.calls.Wait()
	}
	c.stop()
	c.senders.Wait()
}

type commitCall struct {
	done       func(kv.Outcome, error)
	wasUnknown bool
}

func (c commitCall) failCall(err error, wasSent bool) {
	if refusal, isRefused := errors.AsType[*session.RefusedError](err); isRefused {
		c.done(session.NewRefusedOutcome(*refusal, c.wasUnknown || wasSent), nil)
	} else {
		c.done(kv.Outcome{}, err)
	}
}

// finishCall ends the call with err, or else with outcome.
func (c commitCall) finishCall(outcome *puckettv1.Outcome, err error, wasResent bool) {
	if err != nil {
		c.failCall(err, true)
	} else {
		c.done(decodeOutcome(outcome, c.wasUnknown || wasResent), nil)
	}
}

type boundsCall func([]kv.Bounds, error)

func (c boundsCall) failCall(err error, _ bool) { c(nil, err) }
