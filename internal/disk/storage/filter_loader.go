package storage

import (
	"context"
	"errors"
	"regexp"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// A filter answers for absent keys, and an absent key seldom has an old UUIDv7. So a filter that is loaded from the tables omits
// the long runs of such keys, and leaves their lookups to the tables. Neither its size nor the time to load it then
// grows with the years of orders. The wall clock affects only that cost. A run of client keys with other UUIDs is omitted
// if it would fill the filter by itself. See journal/large-stores.md.
const (
	// recentIDAge is the age up to which a UUIDv7 is never omitted.
	recentIDAge = 5 * time.Minute
	// A run is omitted once two keys, minOmittedRowCount rows apart, have old IDs after the same prefix.
	minOmittedRowCount   = 4096
	maxOmittedRangeCount = 256
	// idleScanPauseRatio limits a scan that no reader waits for to an eighth of a core, which
	// leaves the CPUs to log replay and to the other nodes of the machine.
	idleScanPauseRatio = 7
)

var uuidPattern = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)

// keyRange includes both of its keys.
type keyRange struct{ firstKey, lastKey string }

// keyRanges are disjoint and ascending.
type keyRanges []keyRange

func (r keyRanges) containsKey(key string) bool {
	index := sort.Search(len(r), func(index int) bool { return r[index].lastKey >= key })
	return index < len(r) && r[index].firstKey <= key
}

// filterLoader adds the keys of the tables to filters, on a background goroutine.
type filterLoader struct {
	database *pebble.DB
	// minIDTime, in Unix milliseconds, is the time from which a UUIDv7 is recent.
	minIDTime uint64
	// minPause follows each chunk of rows.
	minPause time.Duration
	// isUrgent ends all pauses.
	isUrgent atomic.Bool
	// pace is the rowstore.WarmupPace while isUrgent is false. Each element of pauseEnds ends one pause.
	pace      atomic.Int32
	pauseEnds chan struct{}
}

func (s *DiskStore) newFilterLoader(maxIDAge time.Duration) *filterLoader {
	return &filterLoader{database: s.database, minIDTime: uint64(max(time.Now().Add(-maxIDAge).UnixMilli(), 0)), pauseEnds: make(chan struct{}, 1)}
}

// startLoaderJob ends the pauses of loader in time for the erasure, because its iterators keep the tables that a rewrite has replaced.
func (s *DiskStore) startLoaderJob(action string, loader *filterLoader, work func(ctx context.Context) error) *job {
	return s.startOptionalJob(action, func(ctx context.Context) error {
		if interval := s.config.Options.RewriteInterval; interval > 0 {
			defer time.AfterFunc(interval, func() { loader.isUrgent.Store(true) }).Stop()
		}
		return work(ctx)
	})
}

func (l *filterLoader) getPace() rowstore.WarmupPace {
	if l.isUrgent.Load() {
		return rowstore.WarmupUrgent
	}
	return rowstore.WarmupPace(l.pace.Load())
}

func (l *filterLoader) getPause(chunkTime time.Duration) time.Duration {
	if l.getPace() == rowstore.WarmupUrgent {
		return 0
	}
	return max(min(idleScanPauseRatio*chunkTime, maxReadDelay), l.minPause)
}

// loadFilter closes stored. It leaves filter incomplete below minBitsPerKey of its bound, which bounds the work for data of any size.
// No run of rows is omitted while visit returns true for any of them.
func (l *filterLoader) loadFilter(ctx context.Context, stored *pebble.Iterator, filter *keyFilter, minBitsPerKey int, visit func(hash uint64, key string, value []byte) (isNeeded bool)) error {
	pacer := newReadPacer(ctx, l.getPause)
	pacer.pauseEnds = l.pauseEnds
	// A hash is added one row late, when its block has been prefetched.
	var previousHash uint64
	// runEnd is the result of findRunEnd for the last sampled key, unless a needed row has followed that.
	var runEnd string
	isValid := stored.First()
	for keyCount := 1; isValid && keyCount <= filter.getKeyCount(minBitsPerKey); keyCount, isValid = keyCount+1, stored.Next() {
		value, err := stored.ValueAndErr()
		key := viewString(stored.Key())
		if err != nil || !pacer.paceRow(key, value) {
			break
		}
		hash := xxhash.Sum64String(key)
		prefetch.LoadObject(filter.getLastSegment().getBlock(hash))
		filter.addHash(previousHash)
		if previousHash = hash; visit(hash, key, value) {
			runEnd = ""
		}
		if keyCount%minOmittedRowCount != 0 || len(filter.omittedRanges) == maxOmittedRangeCount {
			continue
		}
		previousEnd := runEnd
		maxRunBytes := filter.getKeyCount(refreshedCapacityDivisor*segmentBitsPerKey) * (len(key) + len(value))
		if runEnd = l.findRunEnd(key, maxRunBytes); runEnd != "" && runEnd == previousEnd {
			// The range ends with a stored key, so that it has no new ID even if the clock is ahead.
			firstKey := strings.Clone(key)
			if !stored.SeekLT([]byte(runEnd)) {
				break
			}
			filter.omittedRanges = append(filter.omittedRanges, keyRange{firstKey, string(stored.Key())})
		}
	}
	filter.addHash(previousHash)
	err := errors.Join(stored.Error(), stored.Close())
	filter.isComplete = !isValid && err == nil
	return err
}

// findRunEnd returns the end of the keys that may be omitted together with key, or "". After an old UUIDv7, that is the lowest key
// with the same prefix and a recent one. After another UUID, it is the end of all UUIDs, if their rows exceed maxRunBytes.
func (l *filterLoader) findRunEnd(key string, maxRunBytes int) string {
	match := uuidPattern.FindStringIndex(key)
	if match == nil {
		return ""
	}
	prefix := key[:match[0]]
	if idTime, isUUIDv7 := format.GetIDTime(key[match[0]:match[1]]); isUUIDv7 {
		if runEnd := prefix + format.FormatIDTime(l.minIDTime); idTime < l.minIDTime && runEnd > key {
			return runEnd
		}
		return ""
	}
	// Every new transaction looks up its outcome row.
	if isOutcomeKey(key) {
		return ""
	}
	runEnd := prefix + "g"
	if byteCount, err := l.database.EstimateDiskUsage([]byte(key), []byte(runEnd)); err != nil || byteCount <= uint64(maxRunBytes) {
		return ""
	}
	return runEnd
}
