package rail

import (
	"context"
	"math/bits"
	"strings"
	"sync/atomic"

	"github.com/puckett-rail/puckett/kv"
)

// Totals are the two sums of the package comment, at one point of the serial order.
type Totals struct {
	SeatCount, Money int64
	// Timestamp is above those of the commits that the sums include, and below those of all others.
	Timestamp uint64
}

// ComputeTotals sums all rows and active holds in a snapshot, while sales continue.
func (s Service) ComputeTotals(ctx context.Context) (Totals, error) {
	snapshot, err := s.Client.OpenSnapshot(ctx)
	if err != nil {
		return Totals{}, err
	}
	defer snapshot.Close()
	var totalSeatCount, totalMoney atomic.Int64
	addTotals := func(seatCount, money int64) {
		totalSeatCount.Add(seatCount)
		totalMoney.Add(money)
	}
	err = snapshot.VisitRows(ctx, "", func(_ int, entries []kv.Entry) error {
		addTotals(SumRowTotals(entries))
		return nil
	})
	if err == nil {
		err = snapshot.VisitHolds(ctx, func(hold *kv.ActiveHold) error {
			addTotals(getHoldTotals(hold))
			return nil
		})
	}
	if err != nil {
		return Totals{}, err
	}
	return Totals{SeatCount: totalSeatCount.Load(), Money: totalMoney.Load(), Timestamp: snapshot.GetTimestamp()}, nil
}

// SumRowTotals sums GetRowTotals over entries.
func SumRowTotals(entries []kv.Entry) (seatCount, money int64) {
	for index := range entries {
		rowSeatCount, rowMoney := GetRowTotals(entries[index].Key, entries[index].Row)
		seatCount, money = seatCount+rowSeatCount, money+rowMoney
	}
	return seatCount, money
}

// getHoldTotals returns the seats and money that an active hold has taken from the rows.
func getHoldTotals(hold *kv.ActiveHold) (seatCount, money int64) {
	for _, operation := range hold.Reversal {
		if operation.Kind == kv.OperationReleaseBits && strings.HasPrefix(operation.Key, CoachPrefix) {
			released := operation.GetBits()
			seatCount += int64(len(released.GetUnits()) * bits.OnesCount64(released.Mask))
		}
		rowSeatCount, rowMoney := GetRowTotals(operation.Key, kv.Row{Kind: kv.RowCounter, Counter: operation.Number})
		seatCount, money = seatCount+rowSeatCount, money+rowMoney
	}
	return seatCount, money
}
