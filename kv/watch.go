package kv

// A watch fails with ErrInvalid while its prefix has more than MaxWatchRowCount rows, or keys and rows of more than MaxWatchBytes.
const (
	MaxWatchRowCount = MaxScanRowCount
	MaxWatchBytes    = 1 << 20
)
