package rail

import (
	"context"
	"sync/atomic"

	"github.com/puckett-rail/puckett/kv"
)

// Totals are the two sums of the package comment, at one point of the serial order.
type Totals struct {
	SeatCount, Money int64
	// Timestamp is above those of the commits that the sums include, and below those of all others.
	Timestamp uint64
}

// ComputeTotals sums all rows in a snapshot, while sales continue.
func (s Service) ComputeTotals(ctx context.Context) (Totals, error) {
	snapshot, err := s.Client.OpenSnapshot(ctx)
	if err != nil {
		return Totals{}, err
	}
	defer snapshot.Close()
	var totalSeatCount, totalMoney atomic.Int64
	err = snapshot.VisitRows(ctx, "", func(_ int, entries []kv.Entry) error {
		seatCount, money := SumRowTotals(entries)
		totalSeatCount.Add(seatCount)
		totalMoney.Add(money)
		return nil
	})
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
