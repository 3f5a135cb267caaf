package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// maxRequestDraws limits the attempts to satisfy Stream.ShardCount.
	maxRequestDraws = 2000
	// maxLegDraws limits the weighted draws of a hot row on another train. A steep hot_zipf would
	// need more, so the hottest eligible row is used instead.
	maxLegDraws = 32
	// walletDrawsPerShard times the shard count limits the draws of a wallet on a given shard.
	walletDrawsPerShard = 16
)

// Generator computes the content of requests. A request depends only on the plan, the run number
// and its RequestKey, so any generator can compute it again. A Generator is not safe for concurrent
// use, and allocates only for list_append.
type Generator struct {
	plan    *Plan
	run     RunNumber
	source  rand.PCG
	random  *rand.Rand
	builder *Builder

	// These belong to the request in progress.
	stream  *streamPlan
	request *Request
	// usedShards has the shards of its keys so far, if the stream constrains them.
	usedShards []keyspace.ShardID
}

// NewGenerator returns a generator for one run of the plan.
func (p *Plan) NewGenerator(run RunNumber) *Generator {
	generator := &Generator{plan: p, run: run, builder: p.NewBuilder()}
	generator.random = rand.New(&generator.source)
	return generator
}

// GenerateRequest overwrites request, reusing the capacity of its legs. A refund has only its ID until
// AttachOrder. The error reports a `shards` value that the dataset cannot satisfy.
func (g *Generator) GenerateRequest(key RequestKey, request *Request) error {
	g.source.Seed(g.plan.deriveSeeds(PurposeRequests, uint64(key.Number)))
	g.stream, g.request = &g.plan.streams[key.Number.GetStreamIndex()], request
	isHot := g.random.Float64() < g.stream.HotFraction
	for range maxRequestDraws {
		*request = Request{Stream: g.stream.Stream, RequestKey: key, Route: noRoute, Legs: request.Legs[:0]}
		g.usedShards = g.usedShards[:0]
		if g.drawContent(isHot) && (g.stream.Kind.IsRead() || g.drawID()) {
			if g.stream.HasInsufficientFunds && (g.stream.Kind.isPurchase() || g.stream.Kind == KindCheckout) {
				request.Amount += g.plan.Layout.WalletBalance + 1
			}
			if g.stream.Kind == KindCheckout {
				g.drawCheckout()
				request.Amount += g.plan.Layout.getSurcharge(request.Legs, key.Assignments)
			}
			return nil
		}
	}
	return fmt.Errorf("stream %s: shards is %d, but %d draws found no keys that span exactly that many of %d shards; "+
		"raise hot_row_limit, dataset.hot_trains, dataset.routes or dataset.wallets",
		g.stream.Name, g.stream.ShardCount, maxRequestDraws, g.plan.Keyspace.GetShardCount())
}

// PredictCommitID returns the ID of a one-request transaction without generating it. It returns false
// for other requests, and if the ID depends on the request's keys.
func (g *Generator) PredictCommitID(key RequestKey) (TransactionID, bool) {
	stream := g.plan.streams[key.Number.GetStreamIndex()].Stream
	request := Request{Stream: stream}
	return g.plan.newID(key.ArrivalTime, g.run, key.Number, 0), stream.ShardCount == 0 && stream.Kind != KindCheckout && !stream.Kind.IsRead() && !request.IsInteractive()
}

// AttachOrder makes refund reverse the purchase with the given key.
func (g *Generator) AttachOrder(refund *Request, purchase RequestKey) error {
	order := Request{Legs: refund.Legs}
	err := g.GenerateRequest(purchase, &order)
	refund.Assignments = purchase.Assignments
	if order.Stream.Kind == KindCheckout {
		order.BeginHoldEnd()
	}
	refund.OrderID, refund.Legs, refund.Wallet, refund.Route, refund.Amount = order.ID, order.Legs, order.Wallet, order.Route, order.Amount
	return err
}

// drawContent returns false if the keys that it drew do not satisfy Stream.ShardCount.
func (g *Generator) drawContent(isHot bool) bool {
	request := g.request
	switch g.stream.Kind {
	case KindPurchase, KindSeatPurchase, KindCheckout, KindStrictRead:
		return g.drawLegs(isHot) && g.selectRoute() && g.drawWallet(&request.Wallet)
	case KindRestock, KindAvailability, KindWatch:
		return g.drawLegs(isHot)
	case KindTopUp:
		request.Amount = g.stream.Amount.drawValue(g.random)
		return g.drawWallet(&request.Wallet)
	case KindTransfer:
		request.Amount = g.stream.Amount.drawValue(g.random)
		return g.drawTransferWallets()
	case KindListAppend:
		g.drawListSteps()
	case KindRefund, KindAudit:
	}
	return true
}

// claimShard reports whether the request may have a key on shard, and if so records that it has.
func (g *Generator) claimShard(shard keyspace.ShardID) bool {
	isUsed := slices.Contains(g.usedShards, shard)
	if len(g.usedShards) > 0 && isUsed != (g.stream.ShardCount == singleShardSpan) {
		return false
	}
	if !isUsed {
		g.usedShards = append(g.usedShards, shard)
	}
	return true
}

// claimKey is claimShard for a key from g.builder.
func (g *Generator) claimKey(key string) bool {
	shard := g.plan.Keyspace.GetShard(key)
	g.builder.rail.Reset()
	return g.claimShard(shard)
}

func (g *Generator) drawLegs(isHot bool) bool {
	layout, request := g.plan.Layout, g.request
	legCount := g.stream.legCounts.drawValue(g.random)
	for index := range legCount {
		var row int64
		switch {
		case g.stream.IsSameTrain && index > 0:
			row = request.Legs[0].Row + index
		case g.stream.IsSameTrain:
			row = g.drawSegmentStart(isHot, legCount)
		default:
			row = g.drawRow(isHot, g.isOnNewTrain)
		}
		if g.stream.ShardCount != 0 && !g.claimKey(layout.formatStockKey(&g.builder.rail, row)) {
			return false
		}
		leg := Leg{Row: row, SeatCount: g.stream.seatCounts.drawValue(g.random)}
		if g.stream.HasAssignedSeats {
			g.drawJourney(&leg)
		}
		request.Legs = append(request.Legs, leg)
		request.Amount += leg.SeatCount * layout.getPrice(row)
	}
	return true
}

func (g *Generator) isOnNewTrain(row int64) bool {
	layout := g.plan.Layout
	return !slices.ContainsFunc(g.request.Legs, func(leg Leg) bool { return layout.getTrain(leg.Row) == layout.getTrain(row) })
}

// drawRow returns a stock row for which isEligible is true. Validation ensures that one exists.
func (g *Generator) drawRow(isHot bool, isEligible func(row int64) bool) int64 {
	for drawCount := 0; !isHot || drawCount < maxLegDraws; drawCount++ {
		var row int64
		if isHot {
			row = g.stream.hotRows.distribution.drawValue(g.random)
		} else {
			row = g.random.Int64N(g.plan.Layout.GetStockRowCount())
		}
		if isEligible(row) {
			return row
		}
	}
	rows := g.stream.hotRows.rows
	return rows[slices.IndexFunc(rows, isEligible)]
}

// drawSegmentStart returns the first of legCount consecutive rows of one train.
func (g *Generator) drawSegmentStart(isHot bool, legCount int64) int64 {
	layout := g.plan.Layout
	if !isHot {
		return g.random.Int64N(layout.TrainCount)*layout.RowsPerTrain + g.random.Int64N(layout.RowsPerTrain-legCount+1)
	}
	rowCounts := g.stream.hotRows.rowCounts
	row := g.drawRow(true, func(row int64) bool { return rowCounts[layout.getTrain(row)] >= legCount })
	train := layout.getTrain(row)
	return min(row, train*layout.RowsPerTrain+rowCounts[train]-legCount)
}

func (g *Generator) selectRoute() bool {
	if g.stream.ShardCount == singleShardSpan {
		return true
	}
	g.request.Route = g.plan.Layout.getRoute(g.request.Legs[0].Row)
	return g.stream.ShardCount == 0 || g.claimKey(g.builder.rail.FormatRouteKey(int(g.request.Route)))
}

func (g *Generator) drawWallet(wallet *int64) bool {
	walletCount := g.plan.Layout.WalletCount
	if hot := g.stream.HotWallets; hot.Fraction > 0 && g.random.Float64() < hot.Fraction {
		walletCount = hot.Count
	}
	return g.drawWalletBelow(wallet, walletCount)
}

func (g *Generator) drawWalletBelow(wallet *int64, walletCount int64) bool {
	for range walletDrawsPerShard * min(walletCount, int64(g.plan.Keyspace.GetShardCount())) {
		*wallet = g.random.Int64N(walletCount)
		if g.stream.ShardCount == 0 || g.claimKey(g.builder.rail.FormatWalletKey(int(*wallet))) {
			return true
		}
	}
	return false
}

// drawTransferWallets draws two different wallets. If both draws give the same hot wallet, the
// destination is drawn again among all wallets.
func (g *Generator) drawTransferWallets() bool {
	request := g.request
	isDrawn := g.drawWallet(&request.Wallet) && g.drawWallet(&request.DestinationWallet)
	if isDrawn && request.Wallet == request.DestinationWallet {
		isDrawn = g.drawWalletBelow(&request.DestinationWallet, g.plan.Layout.WalletCount)
	}
	return isDrawn && request.Wallet != request.DestinationWallet
}

// drawID selects the transaction ID, and decides whether it is sent twice.
func (g *Generator) drawID() bool {
	request, clients := g.request, &g.plan.Clients
	if request.IsDuplicated = g.random.Float64() < clients.DuplicateFraction; request.IsDuplicated {
		request.DuplicateDelay = time.Duration(g.random.Int64N(int64(clients.DuplicateDelay) + 1))
	}
	for variant := range uint64(1 << variantBits) {
		request.ID = g.plan.newID(request.ArrivalTime, g.run, request.Number, variant)
		g.builder.ids = g.builder.ids[:0]
		if g.stream.ShardCount == 0 || g.claimShard(g.plan.Keyspace.GetTransactionShard(g.builder.formatID(request.ID))) {
			return true
		}
	}
	return false
}
