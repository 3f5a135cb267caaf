package logfile

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// BurstEntryCount is the number of entries of one source that a Limiter allows at once. It then allows one in each entryInterval.
	BurstEntryCount = 100
	entryInterval   = time.Minute
)

// Limiter keeps the entries of one source from rotating the others out of a log. The zero value is ready, and it is safe for concurrent use.
type Limiter struct {
	// limiters has a *rate.Limiter for each source.
	limiters sync.Map
}

// AllowEntry reports whether source may write an entry now.
func (l *Limiter) AllowEntry(source string) bool {
	limiter, _ := l.limiters.LoadOrStore(source, rate.NewLimiter(rate.Every(entryInterval), BurstEntryCount))
	return limiter.(*rate.Limiter).Allow()
}
