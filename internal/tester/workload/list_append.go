package workload

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/kv"
)

const (
	maxListStepCount = 4
	// requestsPerList times the number of active lists is the number of requests after which a
	// stream moves to new lists. That keeps a list to about 40 elements.
	requestsPerList = 32
)

// GetListPrefix returns the text that starts the key of every list of the run.
func (r RunNumber) GetListPrefix() string { return fmt.Sprintf("%s%d/", ListPrefix, r) }

// ListPrefix starts the key of every list.
const ListPrefix = "list/"

// drawListSteps draws reads and appends on different lists. With Stream.ShardCount set, it omits
// those that are not on the shard of the first.
func (g *Generator) drawListSteps() {
	request, listCount := g.request, g.stream.ListCount
	generation := request.Number.getSequence() / uint64(listCount*requestsPerList)
	for index := range 1 + g.random.IntN(maxListStepCount) {
		key := fmt.Sprintf("%s%d/%d/%d", g.run.GetListPrefix(), request.Number.GetStreamIndex(), generation, g.random.IntN(listCount))
		step := ListStep{Key: key}
		if g.random.IntN(2) == 0 {
			step.Element = fmt.Sprintf("%d.%d", request.Number.getSequence(), index)
		}
		isRepeated := slices.ContainsFunc(request.ListSteps, func(other ListStep) bool { return other.Key == key })
		if !isRepeated && (g.stream.ShardCount == 0 || g.claimKey(key)) {
			request.ListSteps = append(request.ListSteps, step)
		}
	}
}

// BuildListAppends returns the writes of steps, given the rows of their keys.
func BuildListAppends(steps []ListStep, rows []kv.Row) []kv.Operation {
	var operations []kv.Operation
	for index, step := range steps {
		if step.Element != "" {
			operations = append(operations, kv.Put(step.Key, slices.Concat(rows[index].Value, []byte(step.Element+" "))))
		}
	}
	return operations
}
