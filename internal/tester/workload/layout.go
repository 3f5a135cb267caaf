package workload

import (
	"math"

	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// Layout is a dataset with the choices that the seed makes: hot trains and prices. Stock row r is
// row r mod RowsPerTrain of train r / RowsPerTrain, and the first rows of a hot train are hot.
type Layout struct {
	Dataset
	// hotTrains is ordered by rank.
	hotTrains  []int64
	isHotTrain map[int64]bool
	priceSeed  uint64
	// departureStarts has the number of departures before each train, and then their total. It is nil without assigned seats.
	departureStarts []int64
	emptyCoach      []byte
}

func newLayout(workload *Workload) *Layout {
	random := workload.NewRandom(PurposeDataset, 0)
	layout := &Layout{Dataset: workload.Dataset, isHotTrain: map[int64]bool{}, priceSeed: random.Uint64()}
	layout.emptyCoach = rail.NewCoach(layout.Seating.SeatsPerCoach, layout.Seating.SegmentCount)
	for int64(len(layout.hotTrains)) < layout.HotTrainCount {
		if train := random.Int64N(layout.TrainCount); !layout.isHotTrain[train] {
			layout.hotTrains, layout.isHotTrain[train] = append(layout.hotTrains, train), true
		}
	}
	return layout
}

// getHotTrain returns the hot train with rank modulo the number of hot trains.
func (l *Layout) getHotTrain(rank int64) int64 {
	return l.hotTrains[(rank%l.HotTrainCount+l.HotTrainCount)%l.HotTrainCount]
}

func (l *Layout) getTrain(row int64) int64 { return row / l.RowsPerTrain }

func (l *Layout) getRoute(row int64) int64 { return l.getTrain(row) % l.RouteCount }

// getPrice returns the price of one seat of a stock row.
func (l *Layout) getPrice(row int64) int64 {
	return l.Price.Min + int64(scrambleBits(l.priceSeed+uint64(row), idMultiplier)%uint64(l.Price.Max-l.Price.Min+1))
}

func (l *Layout) formatStockKey(builder *rail.Builder, row int64) string {
	return builder.FormatStockKey(int(l.getTrain(row)), int(row%l.RowsPerTrain))
}

// GetHotKeys returns the keys of all hot rows.
func (l *Layout) GetHotKeys() []string {
	var keys []string
	for _, train := range l.hotTrains {
		for rowIndex := range l.HotRowsPerTrain {
			keys = append(keys, rail.FormatStockKey(int(train), int(rowIndex)))
		}
	}
	return keys
}

// NewCounter returns a loaded row with value. Every loaded counter has this form.
func NewCounter(value int64) kv.Row {
	return kv.Row{Kind: kv.RowCounter, Counter: value, Min: 0, Max: math.MaxInt64}
}

// GetInitialRow returns the key and value of the loaded row with an index. The GetSeatRowCount coaches and fares
// follow the other GetRowCount rows. The key is valid until builder is reset.
func (l *Layout) GetInitialRow(builder *rail.Builder, index int64) (key string, row kv.Row) {
	stockRowCount := l.GetStockRowCount()
	switch {
	case index >= l.GetRowCount():
		return l.getSeatRow(builder, index-l.GetRowCount())
	case index >= stockRowCount+l.WalletCount:
		return builder.FormatRouteKey(int(index - stockRowCount - l.WalletCount)), NewCounter(0)
	case index >= stockRowCount:
		return builder.FormatWalletKey(int(index - stockRowCount)), NewCounter(l.WalletBalance)
	case index%l.RowsPerTrain < l.HotRowsPerTrain && l.isHotTrain[l.getTrain(index)]:
		return l.formatStockKey(builder, index), NewCounter(l.HotSeatsPerRow)
	}
	return l.formatStockKey(builder, index), NewCounter(l.SeatsPerRow)
}
