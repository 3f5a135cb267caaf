package checker

import "slices"

type edge struct {
	from, to int
	label    string
}

// graph is a directed graph without self-loops, whose nodes are numbered from 0.
type graph struct{ outgoing [][]edge }

func newGraph(nodeCount int) *graph { return &graph{outgoing: make([][]edge, nodeCount)} }

// addNodes adds nodeCount nodes and returns the first.
func (g *graph) addNodes(nodeCount int) int {
	g.outgoing = append(g.outgoing, make([][]edge, nodeCount)...)
	return len(g.outgoing) - nodeCount
}

func (g *graph) addEdge(from, to int, label string) {
	if from != to {
		g.outgoing[from] = append(g.outgoing[from], edge{from: from, to: to, label: label})
	}
}

// findCycle returns the edges of a short cycle in order, or nil if there is none.
func (g *graph) findCycle() []edge {
	if node, found := g.findNodeOnCycle(); found {
		return g.findShortestCycle(node)
	}
	return nil
}

// findNodeOnCycle searches depth first for an edge to a node on the current path.
func (g *graph) findNodeOnCycle() (node int, found bool) {
	isOnPath, visitedEdgeCounts := make([]bool, len(g.outgoing)), make([]int, len(g.outgoing))
	var path []int
	for root := range g.outgoing {
		for path = append(path, root); len(path) > 0; {
			current := path[len(path)-1]
			isOnPath[current] = visitedEdgeCounts[current] < len(g.outgoing[current])
			if !isOnPath[current] {
				path = path[:len(path)-1]
				continue
			}
			next := g.outgoing[current][visitedEdgeCounts[current]].to
			visitedEdgeCounts[current]++
			if isOnPath[next] {
				return next, true
			}
			path = append(path, next)
		}
	}
	return 0, false
}

// findShortestCycle searches breadth first for a path from start back to itself.
func (g *graph) findShortestCycle(start int) []edge {
	incoming := make(map[int]edge)
	for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
		for _, e := range g.outgoing[queue[0]] {
			if _, isReached := incoming[e.to]; !isReached {
				incoming[e.to] = e
				queue = append(queue, e.to)
			}
		}
	}
	cycle := []edge{incoming[start]}
	for cycle[len(cycle)-1].from != start {
		cycle = append(cycle, incoming[cycle[len(cycle)-1].from])
	}
	slices.Reverse(cycle)
	return cycle
}
