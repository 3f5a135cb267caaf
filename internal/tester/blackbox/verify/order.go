package verify

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// reader is an observation with its vertex.
type reader struct {
	*Observation
	vertex int
}

// checkStrictOrder verifies that one order of all effects, reads, snapshots and backups agrees with real time
// and with what each reader includes. The vertex of an effect is its index.
func (v *verifier) checkStrictOrder() {
	var g graph
	var intervals []Interval
	for _, e := range v.effects {
		g.addVertex(e)
		intervals = append(intervals, e.Interval)
	}
	var snapshots []reader
	readersByKey := map[string][]reader{}
	for _, o := range v.Observations {
		current := reader{o, g.addVertex(o)}
		intervals = append(intervals, o.Interval)
		switch o.Kind {
		case KindRead:
			for key := range o.Counters {
				readersByKey[key] = append(readersByKey[key], current)
			}
		case KindSnapshot, KindFinal:
			snapshots = append(snapshots, current)
		case KindRestore:
			g.addRestoreEdges(v.effects, current)
		}
	}
	g.addRealTimeEdges(intervals)
	g.addReadEdges(sortByTimestamp(v.effects), snapshots)
	for key, readers := range readersByKey {
		g.addReadEdges(v.counters[key].effects, readers)
	}
	for _, e := range v.effects {
		if hold := v.effectsByID[e.EndedHoldID]; hold != nil {
			g.addEdge(hold.index, e.index)
		}
	}
	var description strings.Builder
	for _, label := range g.findCycle() {
		fmt.Fprintf(&description, "\n        %v", label)
	}
	v.assertProperty(PropertyStrictOrder, description.Len() == 0, "each of these precedes the next, and the last precedes the first:%s", &description)
}

// addRealTimeEdges connects each vertex to those that start after its end, through a chain with one link for each end.
func (g *graph) addRealTimeEdges(intervals []Interval) {
	byEnd := make([]int, len(intervals))
	for vertex := range byEnd {
		byEnd[vertex] = vertex
	}
	slices.SortFunc(byEnd, func(a, b int) int { return cmp.Compare(intervals[a].End, intervals[b].End) })
	links := make([]int, len(byEnd))
	for index, vertex := range byEnd {
		links[index] = g.addVertex(nil)
		if g.addEdge(vertex, links[index]); index > 0 {
			g.addEdge(links[index-1], links[index])
		}
	}
	for vertex, interval := range intervals {
		if count := sort.Search(len(byEnd), func(index int) bool { return intervals[byEnd[index]].End >= interval.Start }); count > 0 {
			g.addEdge(links[count-1], vertex)
		}
	}
}

// addReadEdges puts each reader after the effects below its timestamp, and before the others. effects is in timestamp order.
func (g *graph) addReadEdges(effects []*effect, readers []reader) {
	// prefixes[i] follows effects[:i], and suffixes[i] precedes effects[i:].
	prefixes, suffixes := []int{g.addVertex(nil)}, []int{g.addVertex(nil)}
	for index, e := range effects {
		prefixes, suffixes = append(prefixes, g.addVertex(nil)), append(suffixes, g.addVertex(nil))
		g.addEdge(prefixes[index], prefixes[index+1])
		g.addEdge(e.index, prefixes[index+1])
		g.addEdge(suffixes[index], suffixes[index+1])
		g.addEdge(suffixes[index], e.index)
	}
	for _, r := range readers {
		includedCount := sort.Search(len(effects), func(index int) bool { return !r.includesEffect(effects[index]) })
		g.addEdge(prefixes[includedCount], r.vertex)
		g.addEdge(r.vertex, suffixes[includedCount])
	}
}

// addRestoreEdges omits expiries, because a restored cluster expires holds by itself.
func (g *graph) addRestoreEdges(effects []*effect, restore reader) {
	for _, e := range effects {
		if restore.includesEffect(e) {
			g.addEdge(e.index, restore.vertex)
		} else if e.EndState != HoldExpired {
			g.addEdge(restore.vertex, e.index)
		}
	}
}
