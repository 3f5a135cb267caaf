package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sort"
	"strconv"
	"strings"

	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

const (
	// maxSeatLegCount limits the legs of a request for assigned seats.
	maxSeatLegCount = 3
	// With these, maxSeatLegCount legs stay within kv.MaxCandidateCount.
	maxCoachCount, maxFareTierCount = 64, 16
	maxSeatRowCount                 = 1 << 26
)

// Seating describes the trains of the streams with assigned seats. Each departure of a train has its own coaches and fares.
type Seating struct {
	CoachCount    int `yaml:"coaches"`
	SeatsPerCoach int `yaml:"seats_per_coach"`
	SegmentCount  int `yaml:"segments"`
	// GroupSize, unless it is 0, is the number of seats in a compartment, which a party does not leave.
	GroupSize int `yaml:"group_size"`
	// FareTierCount may be 0. The last tier never sells out, and each other has SeatsPerFare.
	FareTierCount int   `yaml:"fare_tiers"`
	SeatsPerFare  int64 `yaml:"seats_per_fare"`
	// Occupancy is the expected share of a departure's bits that is sold when the next one goes on sale. With 0 there is only one.
	Occupancy float64 `yaml:"occupancy"`
}

// Journey is the part of a Leg that only assigned seats have.
type Journey struct {
	Departure        int32
	FromStop, ToStop uint8
	// IsExact is true if the buyer asks for the seats of ExactSeats.
	IsExact    bool
	ExactSeats Assignment
}

// Assignment is the store's choice for one leg. A party's seats are adjacent.
type Assignment struct {
	FirstSeat   uint16
	Coach, Tier uint8
}

// Assignments are the choices of a committed purchase or hold. A request that has them names exact seats and fares.
type Assignments struct {
	IsSet bool
	legs  [maxSeatLegCount]Assignment
}

// HasAssignedSeats reports whether the legs of the request have a Journey.
func (r *Request) HasAssignedSeats() bool { return len(r.Legs) > 0 && r.Legs[0].ToStop > 0 }

// ParseAssignments converts the selections of a committed purchase or hold. The checker reports those that are invalid.
func ParseAssignments(selections []kv.Selection) (assignments Assignments) {
	legIndex := -1
	for _, selection := range selections {
		number, _ := strconv.Atoi(selection.Key[strings.LastIndexByte(selection.Key, '/')+1:])
		if len(selection.Units) > 0 {
			legIndex = min(legIndex+1, maxSeatLegCount-1)
			assignments.IsSet, assignments.legs[legIndex] = true, Assignment{FirstSeat: uint16(selection.Units[0]), Coach: uint8(number)}
		} else {
			assignments.legs[max(legIndex, 0)].Tier = uint8(number)
		}
	}
	return assignments
}

func (s *Seating) getBitCount() int64 { return int64(s.CoachCount * s.SeatsPerCoach * s.SegmentCount) }

func (s *Seating) getRowsPerDeparture() int64 { return int64(s.CoachCount + s.FareTierCount) }

func (s *Seating) validateFields() error {
	if err := checkRange("dataset.seating.segments", s.SegmentCount, 1, rail.MaxSegmentCount); err != nil {
		return err
	}
	return cmp.Or(
		checkRange("dataset.seating.coaches", s.CoachCount, 1, maxCoachCount),
		checkRange("dataset.seating.seats_per_coach", s.SeatsPerCoach, 1, kv.MaxBitRowBytes/len(rail.NewCoach(1, s.SegmentCount))),
		checkRange("dataset.seating.group_size", s.GroupSize, 0, s.SeatsPerCoach),
		checkRange("dataset.seating.fare_tiers", s.FareTierCount, 0, maxFareTierCount),
		checkRange("dataset.seating.seats_per_fare", s.SeatsPerFare, 0, maxCount),
		checkRange("dataset.seating.occupancy", s.Occupancy, 0, 100),
	)
}

func (s *Stream) validateSeats(seating *Seating) error {
	switch {
	case !s.HasAssignedSeats && (s.Segments != nil || s.ExactFraction != 0):
		return errors.New("segments and exact_fraction need kind seat_purchase, or assigned_seats: true")
	case !s.HasAssignedSeats:
		return nil
	case !s.Kind.hasLegs() || s.Kind == KindPurchase || s.Kind == KindRestock:
		return fmt.Errorf("assigned_seats does not apply to kind %s; a purchase of assigned seats has kind %s", s.Kind, KindSeatPurchase)
	case s.Kind == KindAvailability && seating.FareTierCount == 0:
		return errors.New("the availability of assigned seats is that of their fares, but dataset.seating.fare_tiers is 0")
	case s.IsSameTrain || s.ShardCount != 0:
		return errors.New("same_train and shards do not apply to assigned seats; segments gives the length of a leg")
	}
	return cmp.Or(
		s.Legs.validateFields("legs", maxSeatLegCount),
		s.Seats.validateFields("seats", int64(min(cmp.Or(seating.GroupSize, seating.SeatsPerCoach), kv.MaxUnitCount))),
		s.getSegments(seating).validateFields("segments", int64(seating.SegmentCount)),
		checkRange("exact_fraction", s.ExactFraction, 0, 1),
	)
}

// getSegments returns the weights of the length of a leg. By default all lengths are equally frequent.
func (s *Stream) getSegments(seating *Seating) Weights {
	if s.Segments != nil {
		return s.Segments
	}
	weights := Weights{}
	for length := range int64(seating.SegmentCount) {
		weights[length+1] = 1
	}
	return weights
}

// planDepartures gives each train enough departures for the sum of the streams' rates.
func (p *Plan) planDepartures() error {
	layout, seating := p.Layout, &p.Layout.Seating
	// These are bits a second.
	coldDemand, hotDemands, hasAssignedSeats := 0.0, map[int64]float64{}, false
	for _, stream := range p.streams {
		hasAssignedSeats = hasAssignedSeats || stream.HasAssignedSeats
		if !stream.HasAssignedSeats || stream.Kind.IsRead() || stream.HasInsufficientFunds && stream.Kind != KindCheckout || stream.Duration == 0 {
			continue
		}
		demand := stream.GetExpectedCount() / stream.Duration.Seconds() * stream.Legs.getMean() * stream.Seats.getMean() * stream.getSegments(seating).getMean()
		if coldDemand += demand * (1 - stream.HotFraction) / float64(layout.TrainCount); stream.hotRows != nil {
			for train, share := range stream.hotRows.trainShares {
				hotDemands[train] += demand * stream.HotFraction * share
			}
		}
	}
	if !hasAssignedSeats {
		return nil
	}
	layout.departureStarts = []int64{0}
	for train := range layout.TrainCount {
		departureCount := 1.0
		if seating.Occupancy > 0 {
			departureCount = max(1, math.Ceil((coldDemand+hotDemands[train])*p.GetDuration().Seconds()/seating.Occupancy/float64(seating.getBitCount())))
		}
		end := float64(layout.departureStarts[train]) + departureCount
		if end*float64(seating.getRowsPerDeparture()) > maxSeatRowCount {
			return fmt.Errorf("the departures need more than %d coaches and fares; raise dataset.seating.occupancy, or lower dataset.trains or the rates", maxSeatRowCount)
		}
		if err := p.validateWatchedRows(int(departureCount) * seating.CoachCount); err != nil {
			return err
		}
		layout.departureStarts = append(layout.departureStarts, int64(end))
	}
	return nil
}

// validateWatchedRows checks that a watch can have the coachCount coaches of one train.
func (p *Plan) validateWatchedRows(coachCount int) error {
	const maxOverheadBytes = 48
	if limit := min(kv.MaxWatchRowCount, kv.MaxWatchBytes/(len(p.Layout.emptyCoach)+maxOverheadBytes)); coachCount > limit && p.HasStreamKind(KindWatch) {
		return fmt.Errorf("a train has %d coaches in all its departures, and a watch at most %d; raise dataset.seating.occupancy, or lower hot_zipf", coachCount, limit)
	}
	return nil
}

// FormatWatchPrefix returns the prefix of a watch request.
func (l *Layout) FormatWatchPrefix(request *Request) string {
	return rail.FormatTrainPrefix(int(l.getTrain(request.Legs[0].Row)))
}

// GetSeatRowCount returns the number of loaded coaches and fares.
func (l *Layout) GetSeatRowCount() int64 {
	if l.departureStarts == nil {
		return 0
	}
	return l.departureStarts[l.TrainCount] * l.Seating.getRowsPerDeparture()
}

// HasSeatRow reports whether key is that of a loaded coach or fare.
func (l *Layout) HasSeatRow(key string) bool {
	formatKey, rowCount := rail.FormatCoachKey, l.Seating.CoachCount
	if strings.HasPrefix(key, rail.FarePrefix) {
		formatKey, rowCount = rail.FormatFareKey, l.Seating.FareTierCount
	} else if !strings.HasPrefix(key, rail.CoachPrefix) {
		return false
	}
	var numbers []int
	for field := range strings.FieldsFuncSeq(key, func(character rune) bool { return character < '0' || character > '9' }) {
		number, _ := strconv.Atoi(field) // The comparison of the keys detects an error.
		numbers = append(numbers, number)
	}
	return len(numbers) == 3 && key == formatKey(numbers[0], numbers[1], numbers[2]) && numbers[0] < len(l.departureStarts)-1 &&
		int64(numbers[1]) < l.departureStarts[numbers[0]+1]-l.departureStarts[numbers[0]] && numbers[2] < rowCount
}

// getSeatRow is GetInitialRow for an index below GetSeatRowCount.
func (l *Layout) getSeatRow(builder *rail.Builder, index int64) (key string, row kv.Row) {
	seating := &l.Seating
	departure, offset := index/seating.getRowsPerDeparture(), int(index%seating.getRowsPerDeparture())
	train := sort.Search(int(l.TrainCount), func(train int) bool { return l.departureStarts[train+1] > departure })
	departure -= l.departureStarts[train]
	if offset < seating.CoachCount {
		return builder.FormatCoachKey(train, int(departure), offset), kv.Row{Kind: kv.RowBytes, Value: l.emptyCoach}
	}
	tier, seatCount := offset-seating.CoachCount, seating.SeatsPerFare
	if tier == seating.FareTierCount-1 {
		seatCount = seating.getBitCount()
	}
	return builder.FormatFareKey(train, int(departure), tier), NewCounter(seatCount)
}

// drawJourney completes a leg, for the departure that is on sale at the request's arrival.
func (g *Generator) drawJourney(leg *Leg) {
	layout, seating := g.plan.Layout, &g.plan.Layout.Seating
	if len(g.request.Legs) > 0 {
		leg.SeatCount = g.request.Legs[0].SeatCount
	}
	train, length := layout.getTrain(leg.Row), int(g.stream.segmentCounts.drawValue(g.random))
	if departureCount := layout.departureStarts[train+1] - layout.departureStarts[train]; departureCount > 1 {
		leg.Departure = int32(min(int64(float64(departureCount)*float64(g.request.Arrival)/float64(g.plan.duration)), departureCount-1))
	}
	leg.hasFare = seating.FareTierCount > 0
	leg.FromStop = uint8(g.random.IntN(seating.SegmentCount - length + 1))
	if leg.ToStop, leg.IsExact = leg.FromStop+uint8(length), g.random.Float64() < g.stream.ExactFraction; leg.IsExact {
		leg.ExactSeats = Assignment{Coach: uint8(g.random.IntN(seating.CoachCount)), FirstSeat: uint16(g.random.IntN(seating.SeatsPerCoach - int(leg.SeatCount) + 1))}
	}
}

// getSurcharge returns what the assigned fares add to the price of a checkout: a quarter for each tier above the first.
func (l *Layout) getSurcharge(legs []Leg, assignments Assignments) (amount int64) {
	for index := range min(len(legs), len(assignments.legs)) {
		amount += legs[index].SeatCount * int64(assignments.legs[index].Tier) * (l.getPrice(legs[index].Row) / 4)
	}
	return amount
}

// buildSeatLeg overwrites built with the leg at legIndex, reusing its slices.
func (b *Builder) buildSeatLeg(built *rail.SeatLeg, request *Request, legIndex int) {
	leg, seating := &request.Legs[legIndex], &b.layout.Seating
	train, departure, assignment := int(b.layout.getTrain(leg.Row)), int(leg.Departure), leg.ExactSeats
	*built = rail.SeatLeg{
		CoachKeys: built.CoachKeys[:0], Seats: built.Seats[:0], Fares: built.Fares[:0],
		SegmentCount: seating.SegmentCount, FromStop: int(leg.FromStop), ToStop: int(leg.ToStop), SeatCount: int(leg.SeatCount), GroupSize: seating.GroupSize,
	}
	if request.Assignments.IsSet {
		assignment = request.Assignments.legs[legIndex]
	}
	if request.Assignments.IsSet || leg.IsExact {
		built.CoachKeys = append(built.CoachKeys, b.rail.FormatCoachKey(train, departure, int(assignment.Coach)))
		for offset := range built.SeatCount {
			built.Seats = append(built.Seats, int(assignment.FirstSeat)+offset)
		}
	} else {
		built.CoachKeys = b.rail.AppendCoachKeys(built.CoachKeys, train, departure, seating.CoachCount)
	}
	for tier := range seating.FareTierCount {
		if !request.Assignments.IsSet || tier == int(assignment.Tier) {
			built.Fares = append(built.Fares, rail.Fare{Key: b.rail.FormatFareKey(train, departure, tier)})
		}
	}
}

// addSeatKeys adds the keys that a read of kind has for leg: its fares for KindAvailability, and otherwise its coaches.
func (b *Builder) addSeatKeys(leg *Leg, kind StreamKind) {
	train, seating := int(b.layout.getTrain(leg.Row)), &b.layout.Seating
	if kind != KindAvailability {
		b.keys = b.rail.AppendCoachKeys(b.keys, train, int(leg.Departure), seating.CoachCount)
		return
	}
	for tier := range seating.FareTierCount {
		b.keys = append(b.keys, b.rail.FormatFareKey(train, int(leg.Departure), tier))
	}
}
