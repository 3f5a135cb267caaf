package rowstore

// WarmupPace is the speed at which a store loads its caches. A lookup that reads the disk raises it to WarmupUrgent.
type WarmupPace int32

// WarmupBackground leaves most CPU time to other work, and WarmupUrgent never pauses.
const (
	WarmupBackground WarmupPace = iota
	WarmupPaused
	WarmupUrgent
)
