package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// Cancellation is the result of the end of all moves in a cluster without agents.
type Cancellation struct {
	// CancelledCount counts the moves of which one end has confirmed that they cannot continue.
	CancelledCount int
	// Sealed has the destinations to which a source has given its replica.
	Sealed []placement.Entry
	// UnconfirmedNodes have a move of which neither end has confirmed anything.
	UnconfirmedNodes []wire.Address
	// UnreachedHosts have a process that may still be part of a move. They are sorted.
	UnreachedHosts []string
	// Err means that the plan must be kept.
	Err error
}

// PlanCancellation returns the next step that ends the moves of document, and those that another copy of the cluster file has
// reserved. The result is final once the decision has neither a document nor a call. Each instance is called once.
func PlanCancellation(document *catalog.Document, observations *Observations) (Decision, Cancellation) {
	p := &planner{Document: document.Clone(), original: document, Observations: observations}
	var result Cancellation
	for _, id := range p.ListReplicas() {
		if err := p.NodeErrors[p.GetInstanceID(id)]; IsRefusal(err) {
			return Decision{}, Cancellation{Err: fmt.Errorf("node %v: %w", id, err)}
		} else if p.getStatus(id) == nil {
			// It may be reserved by a plan that this copy of the file lacks.
			result.UnreachedHosts = append(result.UnreachedHosts, p.GetLocation(p.GetReplica(id).Instance).Host)
		}
	}
	if len(result.UnreachedHosts) == len(p.Data.Replicas) {
		return Decision{}, Cancellation{Err: fmt.Errorf("no node answers: %w", p.NodeErrors[p.GetInstanceID(getDataID(0))])}
	}
	for _, id := range p.ListReplicas() {
		if p.adoptReservation(id); p.GetReplica(id).Operation.Phase.IsMove() {
			p.endMove(id, &result)
		}
	}
	slices.Sort(result.UnreachedHosts)
	result.UnreachedHosts = slices.Compact(result.UnreachedHosts)
	return p.finishDecision(), result
}

// adoptReservation gives id the move of which its instance is the source. The document may then be invalid, because two plans can conflict.
func (p *planner) adoptReservation(id catalog.ReplicaID) {
	source := p.getStatus(id)
	if source == nil || !source.Move.Phase.IsSource() {
		return
	}
	location, operation := source.Move.Destination, &p.GetReplica(id).Operation
	if operation.Phase.IsMove() && p.GetLocation(operation.Destination) == location {
		return
	}
	hostID := catalog.HostID(location.Host)
	if p.FindHost(hostID) == nil {
		p.Hosts = append(p.Hosts, catalog.Host{ID: hostID, Address: location.Host})
	}
	*operation = catalog.Operation{Phase: catalog.PhasePlanned, Destination: catalog.Instance{
		HostID: hostID, Generation: location.Generation, HTTPPort: location.HTTPPort, BinaryPort: location.BinaryPort,
	}}
}

// endMove calls the source first, because it decides between the seal and the cancellation. No agent stops the destination, so it is called too.
func (p *planner) endMove(id catalog.ReplicaID, result *Cancellation) {
	sourceID, destinationID := p.GetInstanceID(id), getDestinationID(p.Document, id)
	source, destination, location := p.Nodes[sourceID], p.Nodes[destinationID], p.GetLocation(p.GetReplica(id).Operation.Destination)
	sourceErr, isSourceCalled := p.cancellationErrors[sourceID]
	destinationErr, isDestinationCalled := p.cancellationErrors[destinationID]
	isSourceReleased := isSourceCalled && sourceErr == nil || source != nil && !source.Move.Phase.IsSource()
	isDestinationCancelled := isDestinationCalled && destinationErr == nil
	switch {
	case !isDestinationCancelled && (p.isSealed(id) || source == nil && destination != nil && !destination.Move.Phase.IsDestination()):
		result.Sealed = append(result.Sealed, placement.Entry{Node: id.Address, Location: location})
	case source != nil && !isSourceReleased && !isSourceCalled:
		p.addCall(Call{Kind: CallCancelMove, Target: sourceID})
	case source != nil && !isSourceReleased:
		result.Err = errors.Join(result.Err, fmt.Errorf("node %v: %w", id, sourceErr))
	case destination != nil && !isDestinationCalled:
		p.addCall(Call{Kind: CallCancelMove, Target: destinationID})
	case isDestinationCancelled || isSourceReleased && errors.Is(errors.Join(destinationErr, p.NodeErrors[destinationID]), syscall.ECONNREFUSED):
		result.CancelledCount++
	case isSourceReleased:
		result.CancelledCount, result.UnreachedHosts = result.CancelledCount+1, append(result.UnreachedHosts, location.Host)
	default:
		// A destination that does not run continues the move at its next start if the source is sealed, which only the source can rule out.
		result.UnconfirmedNodes, result.UnreachedHosts = append(result.UnconfirmedNodes, id.Address), append(result.UnreachedHosts, location.Host)
	}
}

// CancelMoves runs PlanCancellation on the nodes of document. It stores nothing.
func CancelMoves(ctx context.Context, document *catalog.Document, credentials *pki.Credentials) (result Cancellation, _ error) {
	c := New(&transientStore{current: document}, credentials, nil)
	defer c.Close()
	c.Planner = func(document *catalog.Document, observations *Observations, _ time.Duration) (decision Decision) {
		decision, result = PlanCancellation(document, observations)
		return decision
	}
	for {
		// There are only about three rounds, so each gives a silent node the whole timeout.
		c.fullPollTime = time.Time{}
		if round, err := c.RunRound(ctx); err != nil || !round.IsBusy {
			return result, errors.Join(err, result.Err)
		}
	}
}

// transientStore is the catalog.Store of one goroutine. It accepts any document.
type transientStore struct{ current *catalog.Document }

func (s *transientStore) Load(context.Context) (*catalog.Document, error) {
	return s.current.Clone(), nil
}

func (s *transientStore) CompareAndSwap(_ context.Context, next *catalog.Document) error {
	s.current = next.Clone()
	return nil
}
