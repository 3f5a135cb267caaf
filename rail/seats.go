package rail

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/puckett-rail/puckett/kv"
)

// MaxSegmentCount limits the segments of a train. Segment N leads from stop N to stop N+1.
const MaxSegmentCount = 64

// SeatLeg is assigned seats on one train. A coach is a bytes row from NewCoach, with one bit for each seat and segment.
type SeatLeg struct {
	// CoachKeys are in order of preference. Several must have the same {tag}. A stored order has only the first, or the assigned one.
	CoachKeys []string
	// SegmentCount is that of NewCoach.
	SegmentCount int
	// The riders board at FromStop and leave at ToStop. The first stop is 0.
	FromStop, ToStop int
	// SeatCount is the number of seats. Unless Seats lists them, the store chooses adjacent ones.
	SeatCount int
	// GroupSize, unless it is 0, keeps that choice within one compartment of so many seats. An order does not store it.
	GroupSize int
	// Seats are exact seats of the only coach, counted from 0.
	Seats []int
	// Fares may be empty. The leg takes SeatCount from the first that has as many left. Several must have the same {tag}.
	Fares []Fare
}

// Fare is a counter of the seats that remain at one price.
type Fare struct {
	Key string
	// Price is added to the order's Amount for each seat, once the fare is assigned. The assigned fare then has the price 0.
	Price int64
}

func getUnitBits(segmentCount int) int { return max(8, 1<<bits.Len(uint(max(segmentCount, 1)-1))) }

// NewCoach returns the value of a coach whose seats are all free.
func NewCoach(seatCount, segmentCount int) []byte {
	return make([]byte, seatCount*getUnitBits(segmentCount)/8)
}

// getMask returns the bits of the leg's segments.
func (l *SeatLeg) getMask() uint64 { return (1<<(l.ToStop-l.FromStop) - 1) << l.FromStop }

// ListFreeSeats returns the seats of a coach's value that are free from FromStop to ToStop. Those and SegmentCount must be valid.
func (l *SeatLeg) ListFreeSeats(coach []byte) (seats []int) {
	layout := kv.Bits{UnitBits: getUnitBits(l.SegmentCount), Mask: l.getMask()}
	for seat := range layout.CountUnits(coach) {
		if layout.GetMaskedUnit(coach, seat) == 0 {
			seats = append(seats, seat)
		}
	}
	return seats
}

// getInventoryCount returns the bits that the leg sets, plus the seats of its fare.
func (l *SeatLeg) getInventoryCount() int64 {
	return int64(l.SeatCount) * int64(l.ToStop-l.FromStop+min(len(l.Fares), 1))
}

func (l *SeatLeg) hasPricedFare() bool {
	return slices.ContainsFunc(l.Fares, func(fare Fare) bool { return fare.Price != 0 })
}

// IsAssigned reports whether the order names the seats and the fare of each of its SeatLegs, and has their prices in Amount.
func (o *Order) IsAssigned() bool {
	return !slices.ContainsFunc(o.SeatLegs, func(leg SeatLeg) bool { return len(leg.Seats) == 0 || len(leg.Fares) > 1 || leg.hasPricedFare() })
}

// Assign returns the order with the coaches, seats and fares of selections, which are those of its committed purchase or hold.
func (o *Order) Assign(selections []kv.Selection) (Order, error) {
	assigned := *o
	assigned.SeatLegs = slices.Clone(o.SeatLegs)
	for index := range assigned.SeatLegs {
		leg := &assigned.SeatLegs[index]
		if len(selections) == 0 || len(selections[0].Units) != leg.SeatCount {
			return Order{}, fmt.Errorf("seat_legs[%d]: the outcome has no selection of %d seats", index, leg.SeatCount)
		}
		leg.CoachKeys, leg.Seats, leg.GroupSize, selections = []string{selections[0].Key}, selections[0].Units, 0, selections[1:]
		if len(leg.Fares) == 0 {
			continue
		}
		tier := 0
		if len(leg.Fares) > 1 {
			if tier = slices.IndexFunc(leg.Fares, func(fare Fare) bool { return len(selections) > 0 && fare.Key == selections[0].Key }); tier < 0 {
				return Order{}, fmt.Errorf("seat_legs[%d]: the outcome has no selection among its fares", index)
			}
			selections = selections[1:]
		}
		assigned.Amount += leg.Fares[tier].Price * int64(leg.SeatCount)
		leg.Fares = []Fare{{Key: leg.Fares[tier].Key}}
	}
	return assigned, nil
}

// OpenCoach creates a coach whose seats are all free. It is rejected if the row exists.
func (s Service) OpenCoach(ctx context.Context, transactionID, coachKey string, seatCount, segmentCount int) (kv.Outcome, error) {
	err := cmp.Or(validateKey(coachKey, CoachPrefix), validateRange("segment count", segmentCount, 1, MaxSegmentCount))
	if err = cmp.Or(err, validateRange("seat count", seatCount, 1, kv.MaxBitRowBytes*8/getUnitBits(min(segmentCount, MaxSegmentCount)))); err != nil {
		return kv.Outcome{}, err
	}
	return s.Client.Commit(ctx, transactionID, kv.CheckAbsent(coachKey), kv.Put(coachKey, NewCoach(seatCount, segmentCount)))
}

func validateRange[T int | int64](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%w: %s is %d, expected %d to %d", kv.ErrInvalid, name, value, minimum, maximum)
	}
	return nil
}

// validateFields takes the most that the leg's fare may add to the order's amount, and returns what remains of that.
func (l *SeatLeg) validateFields(maxSurcharge int64) (int64, error) {
	err := cmp.Or(
		validateRange("the number of coach keys", len(l.CoachKeys), 1, kv.MaxCandidateCount),
		validateRange("segment count", l.SegmentCount, 1, MaxSegmentCount),
		validateRange("from stop", l.FromStop, 0, l.SegmentCount-1),
		validateRange("to stop", l.ToStop, l.FromStop+1, l.SegmentCount),
		validateRange("seat count", l.SeatCount, 1, kv.MaxUnitCount),
	)
	if err != nil {
		return 0, err
	}
	if len(l.Seats) > 0 && (len(l.Seats) != l.SeatCount || len(l.CoachKeys) != 1) {
		return 0, fmt.Errorf("%w: %d exact seats of %d coaches, expected the seat count %d of 1 coach", kv.ErrInvalid, len(l.Seats), len(l.CoachKeys), l.SeatCount)
	}
	for _, key := range l.CoachKeys {
		err = cmp.Or(err, validateKey(key, CoachPrefix))
	}
	var highestPrice int64
	for _, fare := range l.Fares {
		err = cmp.Or(err, validateKey(fare.Key, FarePrefix), validateRange("fare price", fare.Price, 0, maxSurcharge/int64(l.SeatCount)))
		highestPrice = max(highestPrice, fare.Price)
	}
	return maxSurcharge - highestPrice*int64(l.SeatCount), err
}

// validateSeatLegs leaves the limits of the operations to package kv.
func (o *Order) validateSeatLegs() (err error) {
	maxSurcharge := math.MaxInt64 - o.Amount
	for index := range o.SeatLegs {
		if maxSurcharge, err = o.SeatLegs[index].validateFields(maxSurcharge); err != nil {
			return fmt.Errorf("seat_legs[%d]: %w", index, err)
		}
	}
	if o.GetInventoryCount() < 0 {
		return fmt.Errorf("%w: the sum of the seat counts exceeds %d", kv.ErrInvalid, int64(math.MaxInt64))
	}
	return nil
}

// appendSeatLeg appends " COACH SEGMENTS,FROM,TO,COUNT[,SEAT...]", and " FARE PRICE" for each fare.
func appendSeatLeg(buffer []byte, leg *SeatLeg) []byte {
	buffer = appendKeyAndNumber(append(buffer, ' '), leg.CoachKeys[0], int64(leg.SegmentCount))
	for _, numbers := range [][]int{{leg.FromStop, leg.ToStop, leg.SeatCount}, leg.Seats} {
		for _, number := range numbers {
			buffer = strconv.AppendInt(append(buffer, ','), int64(number), 10)
		}
	}
	for _, fare := range leg.Fares {
		buffer = appendKeyAndNumber(append(buffer, ' '), fare.Key, fare.Price)
	}
	return buffer
}

func parseSeatLeg(coachKey, text string) (SeatLeg, error) {
	const fixedCount = 4
	numbers := make([]int, 0, fixedCount)
	for field := range strings.SplitSeq(text, ",") {
		number, err := strconv.Atoi(field)
		if err != nil {
			return SeatLeg{}, fmt.Errorf("parse order seats: %w", err)
		}
		numbers = append(numbers, number)
	}
	if len(numbers) < fixedCount {
		return SeatLeg{}, fmt.Errorf("parse order seats: %q, expected SEGMENTS,FROM,TO,COUNT and any seats", text)
	}
	leg := SeatLeg{CoachKeys: []string{coachKey}, SegmentCount: numbers[0], FromStop: numbers[1], ToStop: numbers[2], SeatCount: numbers[3]}
	if len(numbers) > fixedCount {
		leg.Seats = numbers[fixedCount:]
	}
	return leg, nil
}

func countClearBits(value []byte) (bitCount int64) {
	for _, part := range value {
		bitCount += int64(bits.OnesCount8(^part))
	}
	return bitCount
}

// addClaims takes the seats and the fare of each leg.
func (b *Builder) addClaims(legs []SeatLeg) {
	for index := range legs {
		leg, claim := &legs[index], kv.Operation{Kind: kv.OperationClaimBits, Key: legs[index].CoachKeys[0]}
		if unitBits := getUnitBits(leg.SegmentCount); len(leg.Seats) > 0 {
			claim.Value = b.takeAppendedBytes(kv.AppendExactBits(b.buffer, unitBits, leg.getMask(), leg.Seats))
		} else {
			claim.Value = b.takeAppendedBytes(kv.AppendClaimBits(b.buffer, leg.CoachKeys, unitBits, leg.getMask(), leg.SeatCount, leg.GroupSize))
		}
		if b.addOperations(claim); len(leg.Fares) == 0 {
			continue
		}
		addition := kv.Add(leg.Fares[0].Key, -int64(leg.SeatCount))
		if len(leg.Fares) > 1 {
			keys := make([]string, 0, 8)
			for _, fare := range leg.Fares {
				keys = append(keys, fare.Key)
			}
			addition.Kind, addition.Value = kv.OperationAddFirst, b.takeAppendedBytes(kv.AppendLaterKeys(b.buffer, keys))
		}
		b.addOperations(addition)
	}
}

// addReleases returns the seats and the fare of each assigned leg.
func (b *Builder) addReleases(legs []SeatLeg) {
	for index := range legs {
		leg := &legs[index]
		arguments := b.takeAppendedBytes(kv.AppendExactBits(b.buffer, getUnitBits(leg.SegmentCount), leg.getMask(), leg.Seats))
		if b.addOperations(kv.Operation{Kind: kv.OperationReleaseBits, Key: leg.CoachKeys[0], Value: arguments}); len(leg.Fares) > 0 {
			b.addOperations(kv.Add(leg.Fares[0].Key, int64(leg.SeatCount)))
		}
	}
}
