package controller

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// moveEnd is a process that answers with phase, unless it has pollErr.
type moveEnd struct {
	phase            admin.MovePhase
	pollErr, callErr error
}

func TestCancellationOfOneMove(t *testing.T) {
	reserved, copying, timedOut := moveEnd{phase: admin.MoveReserved}, moveEnd{phase: admin.MoveCopying}, moveEnd{pollErr: context.DeadlineExceeded}
	stopped, callErr := moveEnd{pollErr: syscall.ECONNREFUSED}, errors.New("mock error")
	for name, test := range map[string]struct {
		source, destination moveEnd
		isForeign           bool
		// expected has the generations of the calls, and the counts of cancelled, sealed and unconfirmed moves.
		expected string
	}{
		"running":                    {reserved, copying, false, "[0 1] 1 0 0 [] <nil>"},
		"planned by another file":    {reserved, copying, true, "[0 1] 1 0 0 [] <nil>"},
		"not reserved":               {moveEnd{}, copying, false, "[1] 1 0 0 [] <nil>"},
		"stopped destination":        {reserved, stopped, false, "[0] 1 0 0 [] <nil>"},
		"paused destination":         {reserved, timedOut, false, "[0] 1 0 0 [192.0.2.9] <nil>"},
		"dead source":                {stopped, copying, false, "[1] 1 0 0 [192.0.2.1] <nil>"},
		"both stopped":               {stopped, stopped, false, "[] 0 0 1 [192.0.2.1 192.0.2.9] <nil>"},
		"possibly sealed":            {stopped, moveEnd{phase: admin.MoveFinishing, callErr: callErr}, false, "[1] 0 0 1 [192.0.2.1 192.0.2.9] <nil>"},
		"sealed":                     {moveEnd{phase: admin.MoveSealed}, stopped, false, "[] 0 1 0 [] <nil>"},
		"sealed by another file":     {moveEnd{phase: admin.MoveSealed}, stopped, true, "[] 0 1 0 [] <nil>"},
		"complete":                   {stopped, moveEnd{}, false, "[] 0 1 0 [192.0.2.1] <nil>"},
		"source fails to cancel":     {moveEnd{phase: admin.MoveReserved, callErr: callErr}, copying, false, "[0] 0 0 0 [] node 0.0: mock error"},
		"source of another protocol": {moveEnd{pollErr: monitor.ErrIncompatible}, copying, false, "[] 0 0 0 [] node 0.0: " + monitor.ErrIncompatible.Error()},
	} {
		document, id := newModel(t, 1, 3).loadDocument(), getDataID(0)
		document.Catalog = catalog.Group{}
		location := placement.Location{Generation: 1, Host: "192.0.2.9", HTTPPort: 1, BinaryPort: 2}
		if !test.isForeign {
			document.Hosts = append(document.Hosts, catalog.Host{ID: "192.0.2.9", Address: location.Host})
			document.GetReplica(id).Operation = catalog.Operation{Phase: catalog.PhasePlanned, Destination: catalog.Instance{HostID: "192.0.2.9", Generation: 1, HTTPPort: 1, BinaryPort: 2}}
		}
		ends := map[catalog.InstanceID]*moveEnd{{ReplicaID: id}: &test.source, {ReplicaID: getDataID(1)}: {}, {ReplicaID: getDataID(2)}: {}}
		var observations Observations
		var result Cancellation
		var calledGenerations []int
		for isBusy := true; isBusy; {
			if document.GetReplica(id).Operation.Phase.IsMove() {
				ends[getDestinationID(document, id)] = &test.destination
			}
			observations.RecordSnapshot(document, pollMoveEnds(ends, location), 0)
			var decision Decision
			if decision, result = PlanCancellation(document, &observations); decision.Document != nil {
				document = decision.Document
			}
			for _, call := range decision.Calls {
				end := ends[call.Target]
				if observations.RecordCancellation(call, end.callErr); end.callErr == nil {
					end.phase = ""
				}
				calledGenerations = append(calledGenerations, int(call.Target.Generation))
			}
			isBusy = decision.Document != nil || len(decision.Calls) > 0
		}
		if actual := fmt.Sprint(calledGenerations, result.CancelledCount, len(result.Sealed), len(result.UnconfirmedNodes), result.UnreachedHosts, result.Err); actual != test.expected {
			t.Errorf("%s: the result is %q, expected %q", name, actual, test.expected)
		}
		if len(result.Sealed) > 0 && result.Sealed[0].Location != location {
			t.Errorf("%s: the replica is at %+v, expected %+v", name, result.Sealed[0].Location, location)
		}
	}
}

func pollMoveEnds(ends map[catalog.InstanceID]*moveEnd, destination placement.Location) Snapshot {
	snapshot := Snapshot{Nodes: map[catalog.InstanceID]*admin.Status{}, NodeErrors: map[catalog.InstanceID]error{}}
	for id, end := range ends {
		if snapshot.NodeErrors[id] = end.pollErr; end.pollErr == nil {
			snapshot.Nodes[id] = &admin.Status{}
			snapshot.Nodes[id].Move = admin.Move{Phase: end.phase, Destination: destination}
		}
	}
	return snapshot
}
