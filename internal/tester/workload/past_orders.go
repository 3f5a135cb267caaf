package workload

import (
	"fmt"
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

// ParsePastOrderKey returns the index for which BuildPastOrder writes key, if there is one.
func ParsePastOrderKey(key string) (index int64, isPastOrder bool) {
	if !strings.HasPrefix(key, rail.OrderPrefix) {
		return 0, false
	}
	tag, _ := keyspace.GetTag(key)
	id, isID := ParseTransactionID(tag)
	return int64(scrambleBits(id.randomBits, idInverse) >> variantBits % maxPastOrderCount), isID && id.IsPast()
}

// IsPastOrderKey reports whether BuildPastOrder writes key.
func IsPastOrderKey(key string) bool {
	_, isPastOrder := ParsePastOrderKey(key)
	return isPastOrder
}

// PastOrderParameters are the fields of a workload that determine its past orders.
type PastOrderParameters struct {
	Seed         int64 `json:"seed"`
	WalletCount  int64 `json:"wallets"`
	TrainCount   int64 `json:"trains"`
	RowsPerTrain int64 `json:"rows_per_train"`
	MaxPrice     int64 `json:"max_price"`
	OrderBytes   int   `json:"order_bytes"`
	HasRandomIDs bool  `json:"random_ids"`
}

// GetPastOrderParameters returns those of w.
func (w *Workload) GetPastOrderParameters() PastOrderParameters {
	d := &w.Dataset
	return PastOrderParameters{w.Seed, d.WalletCount, d.TrainCount, d.RowsPerTrain, d.Price.Max, d.OrderBytes, w.Clients.HasRandomIDs}
}

// NewPastOrderPlan returns a plan whose generators support only BuildPastOrder.
func NewPastOrderPlan(p PastOrderParameters) (*Plan, error) {
	if min(p.WalletCount, p.TrainCount, p.RowsPerTrain) < 1 || min(p.MaxPrice, int64(p.OrderBytes)) < 0 {
		return nil, fmt.Errorf("the parameters of the past orders are %+v, expected positive counts and no negative price or size", p)
	}
	w := &Workload{Seed: p.Seed, Dataset: Dataset{WalletCount: p.WalletCount, TrainCount: p.TrainCount, RowsPerTrain: p.RowsPerTrain, OrderBytes: p.OrderBytes}}
	w.Dataset.Price.Max, w.Clients.HasRandomIDs = p.MaxPrice, p.HasRandomIDs
	return &Plan{Workload: w}, nil
}

// BuildPastOrder returns the transaction that stores the past order with index: a purchase's put, without its additions.
// It depends only on index and the PastOrderParameters, so a later run can repeat it.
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
