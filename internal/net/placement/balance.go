package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Target is a host among which BalanceZone divides the nodes of a zone.
type Target struct {
	HostIndex int
	// Nodes are those that it has now.
	Nodes []wire.Address
	// Seed, unless it is nil, is the one of Nodes that does not move.
	Seed *wire.Address
	// MaxNodeCount, unless it is 0, is the count from which it receives no node.
	MaxNodeCount int
	// CanReceive reports whether node may move to it.
	CanReceive func(node wire.Address) bool
}

// nodeRole indexes the lists of an assignment.
type nodeRole int

const (
	roleLeader nodeRole = iota
	roleFollower
)

// assignment has the nodes that a target will have, by their preferred role.
type assignment struct {
	Target
	lists [2][]wire.Address
}

func newAssignment(target Target) *assignment {
	a := &assignment{Target: target}
	for _, node := range target.Nodes {
		role := roleFollower
		if node == GetPreferredLeader(node.GetShard()) {
			role = roleLeader
		}
		a.lists[role] = append(a.lists[role], node)
	}
	return a
}

func (a *assignment) countLeaders() int { return len(a.lists[roleLeader]) }

func (a *assignment) countNodes() int { return a.countLeaders() + len(a.lists[roleFollower]) }

func (a *assignment) isFull() bool { return a.MaxNodeCount > 0 && a.countNodes() >= a.MaxNodeCount }

func (a *assignment) canMove(node wire.Address, to *assignment) bool {
	return !a.isSeed(node) && !to.isFull() && to.CanReceive(node)
}

func (a *assignment) isSeed(node wire.Address) bool { return a.Seed != nil && *a.Seed == node }

// BalanceZone assigns displaced to targets, and moves nodes among those, until their node counts are at most one
// apart, and so are their counts of preferred leaders. A node for which no target has capacity keeps its host.
func (s *Spread) BalanceZone(targets []Target, displaced []wire.Address) {
	var assignments []*assignment
	for _, target := range targets {
		assignments = append(assignments, newAssignment(target))
	}
	unassigned := newAssignment(Target{Nodes: displaced})
	s.balanceRole(assignments, unassigned, roleLeader, (*assignment).countLeaders)
	s.balanceRole(assignments, unassigned, roleFollower, (*assignment).countNodes)
}

// balanceRole moves nodes with role until no target accepts one of unassigned, and the results of getCount are at most one apart.
func (s *Spread) balanceRole(assignments []*assignment, unassigned *assignment, role nodeRole, getCount func(*assignment) int) {
	compareCounts := func(a, b *assignment) int {
		return cmp.Or(cmp.Compare(getCount(a), getCount(b)), cmp.Compare(a.countNodes(), b.countNodes()))
	}
	selectReceiver := func(from *assignment, movedRole nodeRole) *assignment {
		receivers := slices.DeleteFunc(slices.Clone(assignments), func(to *assignment) bool {
			return !slices.ContainsFunc(from.lists[movedRole], func(node wire.Address) bool { return from.canMove(node, to) })
		})
		if len(receivers) == 0 {
			return nil
		}
		return slices.MinFunc(receivers, compareCounts)
	}
	for len(assignments) > 0 {
		from, to, movedRole := unassigned, selectReceiver(unassigned, role), role
		if to == nil {
			from = slices.MaxFunc(assignments, compareCounts)
			if list := from.lists[role]; len(list) == 0 || len(list) == 1 && from.isSeed(list[0]) {
				// The host has no follower to give, so it also has more leaders than the receiver.
				movedRole = roleLeader
			}
			if to = selectReceiver(from, movedRole); to == nil || getCount(from)-getCount(to) <= 1 {
				return
			}
		}
		index := FindMinIndex(from.lists[movedRole], func(node wire.Address) int {
			if !from.canMove(node, to) {
				return math.MaxInt
			}
			return s.CountFollowers(node, to.HostIndex) - s.CountFollowers(node, s.hostIndexes[node])
		})
		node := from.lists[movedRole][index]
		to.lists[movedRole], from.lists[movedRole] = append(to.lists[movedRole], node), slices.Delete(from.lists[movedRole], index, index+1)
		s.AssignNode(node, to.HostIndex)
	}
}
