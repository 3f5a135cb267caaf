package workload

import (
	"math"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/puckett-rail/puckett/rail"
)

// StreamKind selects the requests of a stream.
type StreamKind string

// The stream kinds.
const (
	KindPurchase     StreamKind = "purchase"
	KindSeatPurchase StreamKind = "seat_purchase"
	KindCheckout     StreamKind = "checkout"
	KindRefund       StreamKind = "refund"
	KindTopUp        StreamKind = "top_up"
	KindTransfer     StreamKind = "transfer"
	KindRestock      StreamKind = "restock"
	KindAvailability StreamKind = "availability"
	KindStrictRead   StreamKind = "strict_read"
	KindListAppend   StreamKind = "list_append"
	KindAudit        StreamKind = "audit"
	KindWatch        StreamKind = "watch"
)

// IsRead reports whether requests of this kind are read-only, and so have no transaction ID.
func (k StreamKind) IsRead() bool {
	return k == KindAvailability || k == KindStrictRead || k == KindAudit || k == KindWatch
}

// isPurchase reports whether one request of this kind takes seats and stores an order.
func (k StreamKind) isPurchase() bool { return k == KindPurchase || k == KindSeatPurchase }

// hasLegs reports whether requests of this kind name stock rows that the generator draws.
func (k StreamKind) hasLegs() bool {
	return k.isPurchase() || k == KindCheckout || k == KindRestock || k.IsRead() && k != KindAudit
}

// hasMode reports whether Stream.Mode applies to this kind.
func (k StreamKind) hasMode() bool { return k == KindPurchase || k == KindTransfer || k == KindRestock }

// The supported values of Stream.ShardCount, besides 0.
const (
	singleShardSpan = 1
	groupShardSpan  = 6
	// groupLegCount is the number of legs of a purchase that spans groupShardSpan shards. The
	// other three shards hold its wallet, route counter and order.
	groupLegCount = 3
)

// Stream is an open-loop source of requests of one kind. Exactly one of Rate and Count is set.
type Stream struct {
	Name     string        `yaml:"name"`
	Kind     StreamKind    `yaml:"kind"`
	Start    time.Duration `yaml:"start"`
	Duration time.Duration `yaml:"duration"`
	// Rate is the mean number of Poisson arrivals per second.
	Rate float64 `yaml:"rate"`
	// Count is the number of arrivals, distributed uniformly over Duration.
	Count int64     `yaml:"count"`
	Mode  rail.Mode `yaml:"mode"`

	HotFraction float64 `yaml:"hot_fraction"`
	HotZipf     float64 `yaml:"hot_zipf"`
	HotRowLimit int     `yaml:"hot_row_limit"`
	HotOffset   int64   `yaml:"hot_offset"`

	Legs        Weights    `yaml:"legs"`
	IsSameTrain bool       `yaml:"same_train"`
	Seats       Weights    `yaml:"seats"`
	HotWallets  HotWallets `yaml:"hot_wallets"`
	// ShardCount is the number of shards that each request spans, or 0 for no constraint.
	ShardCount int   `yaml:"shards"`
	Amount     Range `yaml:"amount"`
	// ListCount is the number of active lists of a list_append stream.
	ListCount int `yaml:"keys"`

	// HasAssignedSeats makes each leg a journey on the coaches of its train. KindSeatPurchase implies it.
	HasAssignedSeats bool    `yaml:"assigned_seats"`
	Segments         Weights `yaml:"segments"`
	// ExactFraction is the share of those legs that name their seats.
	ExactFraction float64 `yaml:"exact_fraction"`
	// HasInsufficientFunds makes each order cost more than a wallet's initial balance.
	HasInsufficientFunds bool `yaml:"insufficient_funds"`

	HoldTimeout     time.Duration `yaml:"hold_timeout"`
	PaymentDelay    time.Duration `yaml:"payment_delay"`
	ConfirmFraction float64       `yaml:"confirm_fraction"`
	// HoldDeadline, unless it is 0, replaces the three fields above: every hold expires at that time of the run.
	HoldDeadline time.Duration `yaml:"hold_deadline"`
}

// Weights maps each possible value to its relative frequency.
type Weights map[int64]float64

// HotWallets is a set of wallets that a fraction of the requests has in common.
type HotWallets struct {
	Count    int64   `yaml:"count"`
	Fraction float64 `yaml:"fraction"`
}

// UnmarshalYAML decodes a stream over its defaults.
func (s *Stream) UnmarshalYAML(node *yaml.Node) error {
	type stream Stream
	*s = Stream{
		HotZipf: 1, Amount: Range{Min: 500, Max: 20_000}, ListCount: 100,
		HoldTimeout: 10 * time.Second, PaymentDelay: 5 * time.Second, ConfirmFraction: 0.7,
	}
	if err := node.Load((*stream)(s), yaml.WithKnownFields()); err != nil {
		return err
	}
	switch {
	case s.ShardCount == singleShardSpan, s.Kind == KindWatch:
		s.Legs = Weights{1: 1}
	case s.ShardCount == groupShardSpan:
		s.Legs = Weights{groupLegCount: 1}
	case s.Legs == nil:
		s.Legs = Weights{1: 0.6, 2: 0.3, 3: 0.1}
	}
	if s.HasAssignedSeats = s.HasAssignedSeats || s.Kind == KindSeatPurchase || s.Kind == KindWatch; s.Seats == nil && s.HasAssignedSeats {
		s.Seats = Weights{1: 0.5, 2: 0.28, 3: 0.07, 4: 0.1, 5: 0.03, 6: 0.02}
	} else if s.Seats == nil {
		s.Seats = Weights{1: 0.7, 2: 0.2, 4: 0.1}
	}
	if !s.Kind.hasMode() {
		s.Mode = rail.ModeDelta
	}
	return nil
}

// GetEnd returns the time of the stream's latest possible arrival.
func (s *Stream) GetEnd() time.Duration { return s.Start + s.Duration }

// GetExpectedCount returns the mean number of arrivals.
func (s *Stream) GetExpectedCount() float64 { return float64(s.Count) + s.Rate*s.Duration.Seconds() }

// setDuration changes the duration of a stream and keeps its arrival rate.
func (s *Stream) setDuration(duration time.Duration) {
	if s.Count > 0 {
		s.Count = max(1, int64(math.Round(float64(s.Count)*duration.Seconds()/s.Duration.Seconds())))
	}
	s.Duration = duration
}

// GetRelativeSize returns the work of generating one call of stream, as a multiple of that for a purchase
// with the default legs and order size. It is at least 1.
func (w *Workload) GetRelativeSize(stream *Stream) float64 {
	if stream.Kind == KindAvailability {
		// The SDK sends one request for each leg.
		return stream.Legs.getMean()
	}
	// The unit is one operation. A purchase has 3 besides its legs, and is of the default size up to maxDefaultCount.
	const otherOperationCount, orderBytesPerOperation, maxDefaultCount = 3, 64, 6.5
	operationCount := otherOperationCount + stream.Legs.getMean()
	if stream.HasAssignedSeats {
		const keysPerOperation = 4
		operationCount += stream.Legs.getMean() * float64(w.Dataset.Seating.getRowsPerDeparture()) / keysPerOperation
	}
	if stream.Kind.isPurchase() || stream.Kind == KindCheckout {
		operationCount += float64(w.Dataset.OrderBytes) / orderBytesPerOperation
	}
	return max(operationCount/maxDefaultCount, 1)
}

func (w Weights) getMean() float64 {
	var sum, totalWeight float64
	for value, weight := range w {
		sum, totalWeight = sum+float64(value)*weight, totalWeight+weight
	}
	return sum / totalWeight
}

// getMax returns the highest value that has a positive weight.
func (w Weights) getMax() int64 {
	var highest int64
	for value, weight := range w {
		if weight > 0 {
			highest = max(highest, value)
		}
	}
	return highest
}
