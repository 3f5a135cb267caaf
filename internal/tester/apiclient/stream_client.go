package apiclient

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// StreamClient sends commits through CommitStream and bounds reads through GetBoundsStream, with
// Connect's gRPC client. It is safe for concurrent use.
type StreamClient struct {
	commits *pipeline[commitCall]
	bounds  *pipeline[boundsCall]
	stop    context.CancelFunc
	streams sync.WaitGroup
}

// NewStreamClient returns a client with one stream of each method for each address, on a connection of its own.
func NewStreamClient(config Config) (*StreamClient, error) {
	targets, err := config.buildTargets()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &StreamClient{stop: stop}
	c.commits = startPipeline(ctx, &c.streams, config.Network, targets, puckettv1connect.StoreServiceCommitStreamProcedure, newCommitDecoder)
	c.bounds = startPipeline(ctx, &c.streams, config.Network, targets, puckettv1connect.StoreServiceGetBoundsStreamProcedure, newBoundsDecoder)
	return c, nil
}

// CommitAsync has the contract of client.Client.CommitAsync, except that its errors have no type.
func (c *StreamClient) CommitAsync(options client.CallOptions, transactionID string, operations []kv.Operation, done func(kv.Outcome, error)) {
	var buffer [typicalRequestBytes]byte
	c.commits.addCall(options.Timeout, apiwire.AppendCommitRequest(buffer[:0], transactionID, operations), commitCall{done, options.WasUnknown})
}

// GetBoundsAsync has the contract of client.Client.GetBoundsAsync. Only a *client.RefusedError has a type.
func (c *StreamClient) GetBoundsAsync(options client.CallOptions, keys []string, done func([]kv.Bounds, error)) {
	var buffer [typicalRequestBytes]byte
	c.bounds.addCall(options.Timeout, apiwire.AppendBoundsRequest(buffer[:0], keys), done)
}

// Close waits for the calls in progress, and closes the connections.
func (c *StreamClient) Close() {
	c.commits.calls.Wait()
	c.bounds.calls.Wait()
	c.stop()
	c.streams.Wait()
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

// commitDecoder reuses its messages, so that a result allocates only its transaction ID.
type commitDecoder struct {
	result  puckettv1.CommitResult
	outcome puckettv1.Outcome
}

func newCommitDecoder() resultDecoder[commitCall] { return new(commitDecoder) }

func (d *commitDecoder) decodeResult(encoded []byte) (index uint64, err error) {
	d.result, d.outcome = puckettv1.CommitResult{Outcome: &d.outcome}, puckettv1.Outcome{}
	err = proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, &d.result)
	return d.result.Index, err
}

func (d *commitDecoder) finishCall(call commitCall, wasResent bool) {
	if d.result.Error != nil {
		call.failCall(decodeError(d.result.Error), true)
	} else {
		call.done(decodeOutcome(&d.outcome, call.wasUnknown || wasResent), nil)
	}
}

func decodeError(message *puckettv1.Error) error {
	if message.Code == connect.CodeUnavailable.String() {
		refusal := &session.RefusedError{Reason: kv.RefusalUnavailable, RetryAfter: message.RetryAfter.AsDuration()}
		if refusal.RetryAfter > 0 {
			refusal.Reason = kv.RefusalOverloaded
		}
		return refusal
	}
	return fmt.Errorf("%w with the code %s: %s", errPermanent, message.Code, message.Message)
}

type boundsCall func([]kv.Bounds, error)

func (c boundsCall) failCall(err error, _ bool) { c(nil, err) }

type boundsDecoder struct {
	result puckettv1.GetBoundsResult
	bounds []kv.Bounds
}

func newBoundsDecoder() resultDecoder[boundsCall] { return new(boundsDecoder) }

func (d *boundsDecoder) decodeResult(encoded []byte) (index uint64, err error) {
	err = proto.Unmarshal(encoded, &d.result)
	return d.result.Index, err
}

func (d *boundsDecoder) finishCall(call boundsCall, _ bool) {
	if d.result.Error != nil {
		call(nil, decodeError(d.result.Error))
		return
	}
	d.bounds = d.bounds[:0]
	for _, bounds := range d.result.Bounds {
		d.bounds = append(d.bounds, kv.Bounds{
			MayBeCounter: bounds.Lowest != nil, MayBeMissing: bounds.MayBeMissing, Lowest: bounds.GetLowest(), Highest: bounds.GetHighest(), Timestamp: bounds.Timestamp,
		})
	}
	call(d.bounds, nil)
}
