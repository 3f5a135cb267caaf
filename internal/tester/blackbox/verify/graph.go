package verify

import (
	"fmt"
	"slices"

	"github.com/gammazero/deque"
)

// graph is a directed graph. A vertex without a label only connects others.
type graph struct {
	labels     []fmt.Stringer
	successors [][]int
}

func (g *graph) addVertex(label fmt.Stringer) int {
	g.labels, g.successors = append(g.labels, label), append(g.successors, nil)
	return len(g.labels) - 1
}

func (g *graph) addEdge(from, to int) { g.successors[from] = append(g.successors[from], to) }

// findCycle returns the labels of a cycle, or nil.
func (g *graph) findCycle() (cycle []fmt.Stringer) {
	isVisited, isOnPath := make([]bool, len(g.labels)), make([]bool, len(g.labels))
	var reachesCycle func(vertex int) bool
	reachesCycle = func(vertex int) bool {
		if isOnPath[vertex] {
			cycle = g.findShortestCycle(vertex)
		} else if !isVisited[vertex] {
			isVisited[vertex], isOnPath[vertex] = true, true
			isOnPath[vertex] = slices.ContainsFunc(g.successors[vertex], reachesCycle)
		}
		return cycle != nil
	}
	for vertex := range g.labels {
		if reachesCycle(vertex) {
			break
		}
	}
	return cycle
}

// findShortestCycle returns the cycle through origin that has the fewest labels. One must exist.
func (g *graph) findShortestCycle(origin int) (cycle []fmt.Stringer) {
	predecessors := map[int]int{}
	var queue deque.Deque[int]
	for queue.PushBack(origin); queue.Len() > 0; {
		vertex := queue.PopFront()
		for _, next := range g.successors[vertex] {
			if _, isReached := predecessors[next]; isReached {
				continue
			}
			if predecessors[next] = vertex; g.labels[next] == nil {
				queue.PushFront(next)
			} else {
				queue.PushBack(next)
			}
		}
	}
	for vertex := predecessors[origin]; ; vertex = predecessors[vertex] {
		if g.labels[vertex] != nil {
			cycle = append(cycle, g.labels[vertex])
		}
		if vertex == origin {
			slices.Reverse(cycle)
			return cycle
		}
	}
}
