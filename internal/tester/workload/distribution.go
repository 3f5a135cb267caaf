package workload

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// distribution draws values with given weights in constant time, by the alias method. It is
// immutable, so partitions share it.
type distribution struct{ cells []aliasCell }

// aliasCell yields value with probability threshold, and otherwise alias.
type aliasCell struct {
	threshold    float64
	value, alias int64
}

// newDistribution returns the distribution in which values[i] has weights[i]. The sum of the
// weights must be positive.
func newDistribution(values []int64, weights []float64) distribution {
	var total float64
	for _, weight := range weights {
		total += weight
	}
	cells := make([]aliasCell, len(values))
	var underfull, overfull []int
	classifyCell := func(index int) {
		if cells[index].threshold < 1 {
			underfull = append(underfull, index)
		} else {
			overfull = append(overfull, index)
		}
	}
	for index, value := range values {
		cells[index] = aliasCell{threshold: weights[index] / total * float64(len(values)), value: value, alias: value}
		classifyCell(index)
	}
	for len(underfull) > 0 && len(overfull) > 0 {
		small, large := underfull[len(underfull)-1], overfull[len(overfull)-1]
		underfull, overfull = underfull[:len(underfull)-1], overfull[:len(overfull)-1]
		cells[small].alias = cells[large].value
		cells[large].threshold -= 1 - cells[small].threshold
		classifyCell(large)
	}
	return distribution{cells: cells}
}

func (w Weights) toDistribution() distribution {
	var values []int64
	var weights []float64
	for _, value := range slices.Sorted(maps.Keys(w)) {
		if w[value] > 0 {
			values, weights = append(values, value), append(weights, w[value])
		}
	}
	return newDistribution(values, weights)
}

func (d distribution) drawValue(random *rand.Rand) int64 {
	position := random.Float64() * float64(len(d.cells))
	index := int(position)
	cell := &d.cells[index]
	if position-float64(index) < cell.threshold {
		return cell.value
	}
	return cell.alias
}

func (r Range) drawValue(random *rand.Rand) int64 { return r.Min + random.Int64N(r.Max-r.Min+1) }
