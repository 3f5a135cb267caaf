package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// Every value of a list is unique, and its writer read the previous value. That determines the order
// of each list's values without timestamps, and so the dependencies between transactions. The history
// is strictly serializable on those keys only if the dependencies and real time form no cycle.

// listValue is one state of a list.
type listValue struct {
	key   string
	kind  kv.RowKind
	value history.Value
}

// listAccess is what one step read from and wrote to lists.
type listAccess struct {
	history.Interval
	position      history.Position
	generator     int
	reads, writes []listValue
}

func (c *check) checkListAppends() {
	accesses := collectRecords(c, history.TransactionKinds|1<<history.KindRead, (*worker).appendListAccess)
	if len(accesses) == 0 {
		return
	}
	w, dependencies := c.workers[0], newGraph(len(accesses))
	w.checkedCounts[PropertyListAppend] += int64(len(accesses))
	w.addListDependencies(dependencies, accesses)
	for generator := range c.metadata.GeneratorCount {
		addRealTimeEdges(dependencies, accesses, generator)
	}
	if cycle := dependencies.findCycle(); cycle != nil {
		w.reportListCycle(cycle, accesses)
	}
}

func (c *check) isListKey(key string) bool { return strings.HasPrefix(key, c.metadata.ListPrefix) }

func (w *worker) appendListAccess(accesses []listAccess) []listAccess {
	s, isStep := w.getStep(&w.record)
	if !isStep {
		return accesses
	}
	access, reads := listAccess{Interval: s.Interval, position: s.Position, generator: s.Generator}, s.Entries
	if s.request != nil {
		reads = s.request.Reads
		for index := range s.request.Operations {
			if operation := &s.request.Operations[index]; operation.Kind == kv.OperationPut && s.Outcome.Status == kv.StatusCommitted && w.isListKey(operation.Key) {
				access.writes = slices.DeleteFunc(access.writes, func(earlier listValue) bool { return earlier.key == operation.Key })
				access.writes = append(access.writes, listValue{key: operation.Key, kind: kv.RowBytes, value: operation.Value})
			}
		}
	}
	for index := range reads {
		if read := &reads[index]; w.isListKey(read.Key) {
			access.reads = append(access.reads, listValue{key: read.Key, kind: read.Row.Kind, value: read.Row.Value})
		}
	}
	if len(access.reads)+len(access.writes) == 0 {
		return accesses
	}
	return append(accesses, access)
}

// addListDependencies orders each reader of a value after its writer and before its overwriter.
func (w *worker) addListDependencies(dependencies *graph, accesses []listAccess) {
	writers, overwriters := make(map[listValue]int), make(map[listValue][]int)
	for node, access := range accesses {
		for _, written := range access.writes {
			writers[written] = node
			// Two overwriters of one value already form a cycle.
			if index := slices.IndexFunc(access.reads, func(read listValue) bool { return read.key == written.key }); index >= 0 && len(overwriters[access.reads[index]]) < 2 {
				overwriters[access.reads[index]] = append(overwriters[access.reads[index]], node)
			}
		}
	}
	initialRows := w.loadListedRows(history.KindInitialRow, w.isListKey)
	for node, access := range accesses {
		for _, read := range access.reads {
			if writer, found := writers[read]; found {
				dependencies.addEdge(writer, node, "wrote a value read by")
			} else if initial := w.getInitialRow(initialRows, read.key); initial.Kind != read.kind || initial.Value != read.value {
				summary := fmt.Sprintf("key %q: a read returned a value that no committed transaction wrote", read.key)
				w.reportViolation(PropertyListAppend, access.Interval, summary, func() []string { return []string{describeCall(w.readStep(access.position).Record)} })
			}
			for _, overwriter := range overwriters[read] {
				dependencies.addEdge(node, overwriter, "read a value overwritten by")
			}
		}
	}
}

// addRealTimeEdges links the accesses of generator through a chain of one auxiliary node per
// completion, which needs a linear number of edges.
func addRealTimeEdges(dependencies *graph, accesses []listAccess, generator int) {
	var nodes []int
	for node := range accesses {
		if accesses[node].generator == generator {
			nodes = append(nodes, node)
		}
	}
	slices.SortStableFunc(nodes, func(a, b int) int { return cmp.Compare(accesses[a].Completed, accesses[b].Completed) })
	chainStart := dependencies.addNodes(len(nodes))
	for index, node := range nodes {
		dependencies.addEdge(node, chainStart+index, realTimeRelation)
		if index > 0 {
			dependencies.addEdge(chainStart+index-1, chainStart+index, realTimeRelation)
		}
		if earlierCount := sort.Search(len(nodes), func(other int) bool { return accesses[nodes[other]].Completed >= accesses[node].Invoked }); earlierCount > 0 {
			dependencies.addEdge(chainStart+earlierCount-1, node, realTimeRelation)
		}
	}
}

func (w *worker) reportListCycle(cycle []edge, accesses []listAccess) {
	cycle = slices.DeleteFunc(cycle, func(e edge) bool { return e.from >= len(accesses) })
	interval := accesses[cycle[0].from].Interval
	var descriptions, relations []string
	for _, e := range cycle {
		access := accesses[e.from]
		interval = history.Interval{Invoked: min(interval.Invoked, access.Invoked), Completed: max(interval.Completed, access.Completed)}
		descriptions, relations = append(descriptions, describeCall(w.readStep(access.position).Record)), append(relations, e.label)
	}
	w.reportCycle(PropertyListAppend, interval, descriptions, relations)
}
