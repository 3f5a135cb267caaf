package monitor

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// MoveStep is the progress of one move.
type MoveStep string

// The steps of a move, in order.
const (
	MoveWaiting MoveStep = "waiting"
	MoveCopying MoveStep = "copying"
	// MoveSwitching lasts from the seal of the source until the destination has the files.
	MoveSwitching MoveStep = "switching"
	// MoveUnknown is the step of a move whose source does not answer.
	MoveUnknown MoveStep = "unknown"
)

// Move is a move that has not finished.
type Move struct {
	Node            string   `json:"node"`
	SourceHost      string   `json:"source_host"`
	DestinationHost string   `json:"destination_host"`
	Step            MoveStep `json:"step"`
}

func (o *Overview) addMoves(config *clusterfile.Config, samples []nodeSample) {
	var silentHosts []string
	hasLiveSource := slices.ContainsFunc(samples, func(sample nodeSample) bool { return sample.status.Move.Phase.IsSource() })
	for node := range samples {
		sample, move := &samples[node], &samples[node].status.Move
		if sample.err != nil {
			o.addUnknownMove(config, wire.Address(node), &sample.lastMove, hasLiveSource || sample.hasDestination)
		}
		if !move.Phase.IsSource() {
			continue
		}
		step := MoveWaiting
		if move.Phase != admin.MoveReserved {
			step = MoveSwitching
		} else if sample.destination != nil && sample.destination.IsMoveStarted {
			step = MoveCopying
		}
		o.Moves = append(o.Moves, Move{wire.Address(node).String(), move.Source.Host, move.Destination.Host, step})
		o.PlannedMoveCount = max(o.PlannedMoveCount, move.PlannedMoveCount, 1)
		if sample.destination == nil && !slices.Contains(silentHosts, move.Destination.Host) {
			silentHosts = append(silentHosts, move.Destination.Host)
			o.Warnings = append(o.Warnings, fmt.Sprintf("moves wait for %s, whose nodes do not answer; start them, or run 'puckett cluster cancel-moves'", move.Destination.Host))
		}
	}
	if o.PlannedMoveCount > 0 {
		o.PlannedMoveCount = max(o.PlannedMoveCount, len(o.Moves))
	}
	getRank := func(move Move) int {
		return slices.Index([]MoveStep{MoveSwitching, MoveCopying, MoveUnknown, MoveWaiting}, move.Step)
	}
	slices.SortStableFunc(o.Moves, func(a, b Move) int { return cmp.Compare(getRank(a), getRank(b)) })
}

// addUnknownMove adds the move of a node that does not answer, if the cluster file has one. That node cannot learn
// of a cancellation, so lastMove, its last status, counts only while isPlanActive shows that another process takes part.
func (o *Overview) addUnknownMove(config *clusterfile.Config, node wire.Address, lastMove *admin.Move, isPlanActive bool) {
	instance, destination := &config.Nodes[node], config.FindIncoming(node)
	if lastMove.Phase.IsSource() && lastMove.Source.Generation == instance.Generation && (isPlanActive || destination != nil) {
		o.Moves = append(o.Moves, Move{node.String(), instance.Host, lastMove.Destination.Host, MoveUnknown})
		o.PlannedMoveCount = max(o.PlannedMoveCount, lastMove.PlannedMoveCount)
	} else if destination != nil {
		o.Moves = append(o.Moves, Move{node.String(), instance.Host, destination.Host, MoveUnknown})
	}
}

// isSwitching reports whether the replica is between two running instances, and so is not expected to be ready.
func (s *nodeSample) isSwitching() bool {
	return s.status.IsTakingOver || s.destination != nil && s.status.Move.Phase != admin.MoveReserved
}
