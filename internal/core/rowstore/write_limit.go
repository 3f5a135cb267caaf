package rowstore

// WriteLimit is the rate of writes at which a store's background work ends before the store is full.
type WriteLimit struct {
	// BytesPerSecond is 0 if there is no limit.
	BytesPerSecond float64
	// WrittenBytes counts all writes, in the same bytes.
	WrittenBytes int64
}

// WritePressure compares a store's recent writes with its WriteLimit.
type WritePressure uint8

// The pressures.
const (
	PressureNone WritePressure = iota
	// PressureLatent means that the compactions are so slow that a larger debt would have put the recent writes near the limit.
	// The replicas of a shard reach their largest debt at different times.
	PressureLatent
	// PressureRecent means that the writes have been near the limit within the last few checkpoints or compactions.
	PressureRecent
	// PressureAtLimit means that the writes are at the limit, or above it.
	PressureAtLimit
)
