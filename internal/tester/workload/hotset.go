package workload

import (
	"cmp"
	"math"
	"slices"
)

// hotSet is the subset of the hot rows that one stream uses. A row's weight is the product of the
// Zipf weights of its train's rank and of its index in the train, so the rows in use are always the
// first rows of their trains.
type hotSet struct {
	// rows lists the stock rows in use, hottest first.
	rows []int64
	// rowCounts has the number of rows in use of each train.
	rowCounts map[int64]int64
	// trainShares has the share of the draws that each train gets.
	trainShares  map[int64]float64
	distribution distribution
}

// rankedRow is a hot row, identified by its train's rank and its index in that train.
type rankedRow struct{ trainRank, rowIndex int64 }

// getRankProduct returns the value whose negative power is the row's weight.
func (r rankedRow) getRankProduct() int64 { return (r.trainRank + 1) * (r.rowIndex + 1) }

func newHotSet(layout *Layout, stream *Stream) *hotSet {
	set := &hotSet{rowCounts: map[int64]int64{}, trainShares: map[int64]float64{}}
	var weights []float64
	for _, ranked := range selectHotRows(&layout.Dataset, stream) {
		train := layout.getHotTrain(ranked.trainRank + stream.HotOffset%layout.HotTrainCount)
		set.rows = append(set.rows, train*layout.RowsPerTrain+ranked.rowIndex)
		set.rowCounts[train]++
		weights = append(weights, math.Pow(float64(ranked.getRankProduct()), -stream.HotZipf))
	}
	var totalWeight float64
	for _, weight := range weights {
		totalWeight += weight
	}
	for index, row := range set.rows {
		set.trainShares[layout.getTrain(row)] += weights[index] / totalWeight
	}
	set.distribution = newDistribution(set.rows, weights)
	return set
}

// selectHotRows returns the hottest stream.HotRowLimit rows, or all. The hottest rows that can form
// the stream's longest request come first, so that any limit of at least that many is feasible.
func selectHotRows(dataset *Dataset, stream *Stream) []rankedRow {
	legCount := stream.Legs.getMax()
	getSortKey := func(row rankedRow) int64 {
		isRequired := row.rowIndex == 0 && row.trainRank < legCount
		if stream.IsSameTrain {
			isRequired = row.trainRank == 0 && row.rowIndex < legCount
		}
		if isRequired {
			return 0
		}
		return row.getRankProduct()
	}
	var rows []rankedRow
	for rowIndex := range dataset.HotRowsPerTrain {
		for trainRank := range dataset.HotTrainCount {
			rows = append(rows, rankedRow{trainRank: trainRank, rowIndex: rowIndex})
		}
	}
	slices.SortStableFunc(rows, func(a, b rankedRow) int { return cmp.Compare(getSortKey(a), getSortKey(b)) })
	if stream.HotRowLimit > 0 {
		rows = rows[:min(len(rows), stream.HotRowLimit)]
	}
	return rows
}
