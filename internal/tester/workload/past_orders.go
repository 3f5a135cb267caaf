package workload

import (
	"strings"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

const (
	maxPastOrderCount = 1 << (serialBits - variantBits)
	pastRunNumber     = MaxRunNumber + 1
	// The past orders were bought from the start of 2025, at the normal load of 40,000 a second.
	firstPastOrderTime, pastOrdersPerMillisecond = 1_735_689_600_000, 40
)

// IsPast reports whether the ID is that of a past order.
func (id TransactionID) IsPast() bool { return id.GetRun() == pastRunNumber }

// IsPastOrderKey reports whether BuildPastOrder writes key.
func IsPastOrderKey(key string) bool {
	if !strings.HasPrefix(key, rail.OrderPrefix) {
		return false
	}
	tag, _ := keyspace.GetTag(key)
	id, isID := ParseTransactionID(tag)
	return isID && id.IsPast()
}

// BuildPastOrder returns the transaction that stores the past order with index: a purchase's put, without its additions.
// It depends only on index and the workload's seed and dataset, so a later run can repeat it.
func (g *Generator) BuildPastOrder(index int64) (transactionID string, put kv.Operation) {
	g.source.Seed(g.plan.deriveSeeds(PurposeDataset, uint64(index)))
	dataset, builder := &g.plan.Dataset, g.builder
	builder.rail.Reset()
	builder.ids = builder.ids[:0]
	builder.order = rail.Order{
		WalletKey: builder.rail.FormatWalletKey(int(g.random.Int64N(dataset.WalletCount))), Amount: g.random.Int64N(dataset.Price.Max + 1), Legs: builder.order.Legs[:0],
	}
	stockKey := builder.rail.FormatStockKey(int(g.random.Int64N(dataset.TrainCount)), int(g.random.Int64N(dataset.RowsPerTrain)))
	builder.order.Legs = append(builder.order.Legs, rail.Leg{StockKey: stockKey, SeatCount: 1})
	transactionID = builder.formatID(g.plan.newID(UnixMilli(firstPastOrderTime+index/pastOrdersPerMillisecond), pastRunNumber, RequestNumber(index), 0))
	// Without a route, the put is the last operation.
	operations := builder.rail.BuildPurchase(transactionID, &builder.order, dataset.OrderBytes)
	operations = operations[len(operations)-1:]
	builder.randomizePadding(operations, RequestNumber(index))
	return transactionID, operations[0]
}
