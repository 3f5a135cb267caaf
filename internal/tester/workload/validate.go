package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// Limits that keep row numbers, amounts and times far from overflow.
const (
	maxCount        = math.MaxInt32
	maxBalance      = 1 << 60
	maxPrice        = 1 << 36
	maxSeatCount    = 1 << 16
	maxLegCount     = 512
	maxHotRowCount  = 1 << 24
	maxListCount    = 1 << 20
	maxArrivalCount = 1_000_000_000
	maxStreamCount  = 256
	maxZipfExponent = 100
	maxDuration     = 1000 * time.Hour
	maxTimeout      = time.Hour
)

func checkRange[T cmp.Ordered](field string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", field, value, minimum, maximum)
}

func checkChoice[T ~string](field string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %q", field, value, choices)
}

func (w *Workload) validateFields() error {
	if w.Name == "" {
		return errors.New("name is required")
	}
	if err := w.validateSettings(); err != nil {
		return err
	}
	for index := range w.Streams {
		stream := &w.Streams[index]
		if slices.ContainsFunc(w.Streams[:index], func(other Stream) bool { return other.Name == stream.Name }) {
			return fmt.Errorf("streams[%d]: name %q is used twice", index, stream.Name)
		}
		if err := stream.validateFields(&w.Dataset); err != nil {
			return fmt.Errorf("streams[%d] (%s): %w", index, stream.Name, err)
		}
	}
	for index := range w.Faults {
		err := w.Faults[index].validateFields()
		if err == nil && w.NeedsAgents() {
			err = w.Faults[index].validateWithAgents(w.Faults[:index])
		}
		if err != nil {
			return fmt.Errorf("faults[%d] (%s): %w", index, w.Faults[index].Kind, err)
		}
	}
	return nil
}

func (w *Workload) validateSettings() error {
	d := &w.Dataset
	return cmp.Or(
		checkRange("the number of streams", len(w.Streams), 1, maxStreamCount),
		checkRange("dataset.trains", d.TrainCount, 1, maxCount),
		checkRange("dataset.rows_per_train", d.RowsPerTrain, 1, maxCount),
		checkRange("dataset.trains x dataset.rows_per_train", d.GetStockRowCount(), 1, maxCount),
		checkRange("dataset.seats_per_row", d.SeatsPerRow, 0, maxBalance),
		checkRange("dataset.routes", d.RouteCount, 1, maxCount),
		checkRange("dataset.wallets", d.WalletCount, 1, maxCount),
		checkRange("dataset.wallet_balance", d.WalletBalance, 0, maxBalance),
		d.Price.validateFields("dataset.price", 0),
		checkRange("dataset.hot_trains", d.HotTrainCount, 0, d.TrainCount),
		checkRange("dataset.hot_rows_per_train", d.HotRowsPerTrain, 0, d.RowsPerTrain),
		checkRange("dataset.hot_trains x dataset.hot_rows_per_train", d.HotTrainCount*d.HotRowsPerTrain, 0, maxHotRowCount),
		checkRange("dataset.hot_seats_per_row", d.HotSeatsPerRow, 0, maxBalance),
		checkRange("dataset.order_bytes", d.OrderBytes, 0, kv.MaxValueBytes),
		d.Seating.validateFields(),
		checkRange("dataset.past_orders", d.PastOrderCount, 0, maxPastOrderCount),
		checkRange("network.round_trip", w.Network.RoundTrip, 0, time.Minute),
		checkRange("network.zone_round_trip", cmp.Or(w.Network.ZoneRoundTrip, w.Network.RoundTrip), w.Network.RoundTrip, time.Minute),
		checkRange("clients.zone", w.Clients.Zone, 0, keyspace.ReplicaCount-1),
		checkRange("network.jitter", w.Network.Jitter, 0, time.Minute),
		checkRange("clients.timeout", w.Clients.Timeout, time.Millisecond, maxTimeout),
		checkRange("clients.duplicate_fraction", w.Clients.DuplicateFraction, 0, 1),
		checkRange("clients.duplicate_delay", w.Clients.DuplicateDelay, 0, maxTimeout),
	)
}

func (r Range) validateFields(field string, minimum int64) error {
	return cmp.Or(checkRange(field+".min", r.Min, minimum, maxPrice), checkRange(field+".max", r.Max, r.Min, maxPrice))
}

func (w Weights) validateFields(field string, maxValue int64) error {
	for _, value := range slices.Sorted(maps.Keys(w)) {
		err := cmp.Or(
			checkRange("a key of "+field, value, 1, maxValue),
			checkRange(fmt.Sprintf("%s[%d]", field, value), w[value], 0, maxCount),
		)
		if err != nil {
			return err
		}
	}
	if w.getMax() == 0 {
		return fmt.Errorf("%s has no positive weight", field)
	}
	return nil
}

func (s *Stream) validateFields(dataset *Dataset) error {
	if s.Name == "" {
		return errors.New("name is required")
	}
	return cmp.Or(
		checkChoice("kind", s.Kind, KindPurchase, KindSeatPurchase, KindCheckout, KindRefund, KindTopUp, KindTransfer, KindRestock,
			KindAvailability, KindStrictRead, KindListAppend, KindAudit, KindWatch),
		s.validateArrivals(),
		checkRange("hot_fraction", s.HotFraction, 0, 1),
		checkRange("hot_zipf", s.HotZipf, 0, maxZipfExponent),
		checkRange("hot_row_limit", s.HotRowLimit, 0, maxCount),
		s.Legs.validateFields("legs", maxLegCount),
		s.Seats.validateFields("seats", maxSeatCount),
		s.Amount.validateFields("amount", 0),
		checkRange("keys", s.ListCount, 1, maxListCount),
		s.validateWallets(dataset),
		s.validateCheckout(),
		s.validateSeats(&dataset.Seating),
		s.validateShardSpan(),
		s.validateLegs(dataset),
	)
}

func (s *Stream) validateArrivals() error {
	switch {
	case (s.Rate == 0) == (s.Count == 0):
		return fmt.Errorf("rate is %v and count is %d, expected exactly one of them to be positive", s.Rate, s.Count)
	case s.Rate > 0 && s.Duration == 0:
		return fmt.Errorf("rate is %v and duration is 0s, expected a positive duration or a count", s.Rate)
	}
	return cmp.Or(
		checkRange("start", s.Start, 0, maxDuration),
		checkRange("duration", s.Duration, 0, maxDuration),
		checkRange("count", s.Count, 0, maxArrivalCount),
		checkRange("rate", s.Rate, 0, math.MaxFloat32),
		checkRange("rate x duration", s.GetExpectedCount(), 0, maxArrivalCount),
	)
}

func (s *Stream) validateWallets(dataset *Dataset) error {
	hot := s.HotWallets
	switch {
	case hot.Fraction > 0 && hot.Count == 0:
		return fmt.Errorf("hot_wallets.fraction is %v, but hot_wallets.count is 0", hot.Fraction)
	case s.Kind == KindTransfer && dataset.WalletCount < 2:
		return fmt.Errorf("a transfer needs two wallets, but dataset.wallets is %d", dataset.WalletCount)
	}
	return cmp.Or(
		checkRange("hot_wallets.count", hot.Count, 0, dataset.WalletCount),
		checkRange("hot_wallets.fraction", hot.Fraction, 0, 1),
	)
}

func (s *Stream) validateShardSpan() error {
	switch {
	case s.ShardCount != 0 && s.ShardCount != singleShardSpan && s.ShardCount != groupShardSpan:
		return fmt.Errorf("shards is %d, expected 0, %d or %d", s.ShardCount, singleShardSpan, groupShardSpan)
	case s.ShardCount == groupShardSpan && s.Kind != KindPurchase:
		return fmt.Errorf("shards is %d, but kind %s has too few keys: only a purchase can span them", s.ShardCount, s.Kind)
	case s.ShardCount != 0 && s.Kind == KindAudit:
		return fmt.Errorf("shards is %d, but kind %s reads all shards", s.ShardCount, s.Kind)
	case s.ShardCount != 0 && s.Kind == KindRefund:
		return fmt.Errorf("shards is %d, but the keys of kind %s are those of its order", s.ShardCount, s.Kind)
	}
	return nil
}

// validateLegs checks that the dataset has enough trains or rows for the longest request.
func (s *Stream) validateLegs(dataset *Dataset) error {
	if !s.Kind.hasLegs() {
		return nil
	}
	legCount := s.Legs.getMax()
	checkSupply := func(field string, supply, demand int64) error {
		if supply >= demand {
			return nil
		}
		return fmt.Errorf("legs allows %d legs (same_train: %t, hot_fraction: %v, shards: %d), but %s is %d",
			legCount, s.IsSameTrain, s.HotFraction, s.ShardCount, field, supply)
	}
	trainCount, rowCount := legCount, int64(1)
	if s.IsSameTrain {
		trainCount, rowCount = 1, legCount
	}
	err := cmp.Or(
		checkSupply("dataset.trains", dataset.TrainCount, trainCount),
		checkSupply("dataset.rows_per_train", dataset.RowsPerTrain, rowCount),
	)
	if err != nil || s.HotFraction == 0 {
		return err
	}
	return cmp.Or(
		checkSupply("dataset.hot_trains", dataset.HotTrainCount, trainCount),
		checkSupply("dataset.hot_rows_per_train", dataset.HotRowsPerTrain, rowCount),
		checkSupply("hot_row_limit", cmp.Or(int64(s.HotRowLimit), legCount), legCount),
	)
}

func (f *Fault) validateFields() error {
	if f.Kind.IsResharding() {
		return f.validateResharding()
	}
	if f.Target.Kind == "" {
		return errors.New("target is required")
	}
	return cmp.Or(
		checkChoice("kind", f.Kind, FaultKill, FaultPause, FaultPowerLoss, FaultWipeDisk, FaultRestoreOldDisk,
			FaultCorruptDisk, FaultDestroyHost, FaultSlowDisk, FaultSlowCPU, FaultFullDisk, FaultPartition, FaultDelay, FaultPacketLoss, FaultBandwidth,
			FaultResetConnections, FaultClockSkew, FaultReshard, FaultMigrate),
		checkRange("start", f.Start, 0, maxDuration),
		checkRange("duration", f.Duration, 0, maxDuration),
		checkRange("every", cmp.Or(f.Every, time.Second), time.Millisecond, maxDuration),
		checkRange("age", f.Age, 0, maxDuration),
		checkRange("delay", f.Delay, 0, maxDuration),
		checkRange("jitter", f.Jitter, 0, maxDuration),
		checkChoice("direction", cmp.Or(f.Direction, DirectionBoth), DirectionBoth, DirectionInbound, DirectionOutbound),
		checkChoice("scope", cmp.Or(f.Scope, ScopeAll), ScopeAll, ScopeOwnShard, ScopeOtherShards),
		f.validateParameters(),
	)
}

// validateParameters checks that the fault has the parameters of its kind, and no others.
func (f *Fault) validateParameters() error {
	parameters := []struct {
		field            string
		isSet, isAllowed bool
	}{
		{"age", f.Age != 0, f.Kind == FaultRestoreOldDisk},
		{"delay", f.Delay != 0, f.Kind == FaultSlowDisk || f.Kind == FaultDelay},
		{"jitter", f.Jitter != 0, f.Kind == FaultDelay},
		{"cpu_fraction", f.CPUFraction != 0, f.Kind == FaultSlowCPU},
		{"fraction", f.LossFraction != 0, f.Kind == FaultPacketLoss},
		{"bytes_per_second", f.BytesPerSecond != 0, f.Kind == FaultBandwidth},
		{"offset", f.Offset != 0, f.Kind == FaultClockSkew},
		{"direction", f.Direction != "", f.Kind == FaultPartition},
		{"scope", f.Scope != "", f.Kind == FaultPartition},
		{"clients", f.IncludesClients, f.Kind == FaultPartition},
		{"shards", f.ShardCount != 0, f.Kind == FaultReshard},
		{"slots", f.SlotCount != 0, f.Kind == FaultMigrate},
	}
	for _, parameter := range parameters {
		if parameter.isSet && !parameter.isAllowed {
			return fmt.Errorf("%s does not apply to kind %s", parameter.field, f.Kind)
		}
	}
	isWholeShard := f.Target.Kind == TargetShard || f.Target.Kind == TargetRandomShards || f.Target.Kind == TargetAll
	switch {
	case f.Kind.IsDataLoss() && isWholeShard:
		return fmt.Errorf("target %q would destroy all replicas of a shard; kind %s allows one per shard", f.Target, f.Kind)
	case f.Kind == FaultRestoreOldDisk && f.Age == 0:
		return errors.New("age is required")
	case f.Kind == FaultSlowDisk && f.Delay == 0, f.Kind == FaultDelay && f.Delay == 0 && f.Jitter == 0:
		return errors.New("delay is required")
	case f.Kind == FaultClockSkew && f.Offset == 0:
		return errors.New("offset is required")
	case f.Kind == FaultSlowCPU && f.CPUFraction == 0:
		return errors.New("cpu_fraction is required")
	case f.Kind == FaultSlowCPU:
		return checkRange("cpu_fraction", f.CPUFraction, 0.01, 0.99)
	case f.Kind == FaultPacketLoss:
		return checkRange("fraction", f.LossFraction, 0.0001, 0.4)
	case f.Kind == FaultBandwidth:
		return checkRange("bytes_per_second", f.BytesPerSecond, 1000, 1<<40)
	}
	return nil
}

// validateShardCount checks that the workload can run on a cluster of shardCount shards.
func (w *Workload) validateShardCount(shardCount int) error {
	if err := checkRange("the shard count", shardCount, 1, keyspace.SlotCount); err != nil {
		return err
	}
	for index := range w.Streams {
		if stream := &w.Streams[index]; stream.ShardCount > shardCount {
			return fmt.Errorf("streams[%d] (%s): shards is %d, but the cluster has %d shards",
				index, stream.Name, stream.ShardCount, shardCount)
		}
	}
	shardCount = w.GetMaxShardCount(shardCount)
	for index := range w.Faults {
		if fault := &w.Faults[index]; int(fault.Target.Shard) >= shardCount {
			return fmt.Errorf("faults[%d] (%s): target is %q, but the cluster has shards 0 to %d",
				index, fault.Kind, fault.Target, shardCount-1)
		}
	}
	return nil
}
