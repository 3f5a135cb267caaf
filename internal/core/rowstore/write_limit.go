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
	// PressureRecent means that the writes have been near the limit within the last few checkpoints or compactions. As a
	// leader, the replica would probably have to refuse some.
	PressureRecent
	// PressureAtLimit means that the writes are at the limit, or above it.
	PressureAtLimit
)
