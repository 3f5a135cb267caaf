package storage

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// The recent IDs of a refresh are at most those of the last 1/recentAgeDivisor of the filter's lifetime.
	recentAgeDivisor = 4
	// A refresh fails if the keys that it cannot omit take more than 1/refreshedCapacityDivisor of the filter's capacity.
	// The next one follows after refreshRetryFactor times that capacity of further writes.
	refreshedCapacityDivisor, refreshRetryFactor = 2, 8
)

// filterRefresh replaces a full filter by one without the keys of old IDs. Until then the full one answers the lookups, and
// passes each new hash to its field replacement. An oversized filter is replaced in any case, by what a warm-up would load.
type filterRefresh struct {
	job         *job
	filterIndex int
	isOversized bool
	// loaded belongs to the job until that ends.
	loaded *keyFilter
}

// beginRefresh requires an empty active buffer. The tables then have every key that is not written later, once any checkpoint in progress has ended.
func (s *DiskStore) beginRefresh() {
	for index, filter := range s.filters {
		isOversized := filter.isOversized()
		if s.refresh != nil || s.warmup != nil || !isOversized && (!filter.isComplete || !filter.isFull() || filter.addCount < filter.minRefreshAddCount) {
			continue
		}
		loader, checkpoint := s.newFilterLoader(min(recentIDAge, time.Since(filter.creationTime)/recentAgeDivisor)), s.checkpointJob
		loaded, keys := newKeyFilter(filter.maxBytes), filterRanges[index]
		filter.replacement, s.refresh = newKeyFilter(filter.maxBytes), &filterRefresh{filterIndex: index, isOversized: isOversized, loaded: loaded}
		minBitsPerKey := refreshedCapacityDivisor * segmentBitsPerKey
		if isOversized {
			if minBitsPerKey = saturatedBitsPerKey; index == outcomeFilter {
				loaded.permitReserve(s.cache.reserve)
			}
		}
		s.refresh.job = s.startLoaderJob("refresh key filter", loader, func(ctx context.Context) error {
			if checkpoint != nil && !checkpoint.waitForSuccess(ctx) {
				return nil
			}
			stored, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte(keys.startKey), UpperBound: []byte(keys.endKey)})
			if err != nil {
				return err
			}
			return loader.loadFilter(ctx, stored, loaded, minBitsPerKey, func(uint64, string, []byte) bool { return false })
		})
	}
}

func (s *DiskStore) pollRefresh() {
	refresh := s.refresh
	if !refresh.job.hasSucceeded.Load() {
		return
	}
	filter := s.filters[refresh.filterIndex]
	switch {
	case !refresh.loaded.isComplete && !refresh.isOversized:
		filter.minRefreshAddCount = filter.addCount + refreshRetryFactor*filter.getKeyCount(segmentBitsPerKey)
		if refresh.filterIndex == outcomeFilter {
			filter.permitReserve(s.cache.reserve)
		}
	case !refresh.loaded.isComplete || filter.replacement.moveBlocks(refresh.loaded):
		// endRefresh releases the full filter.
		replacement := filter.replacement
		s.filters[refresh.filterIndex], replacement.replacement, filter.replacement = replacement, filter, nil
	default:
		s.config.Wake()
		return
	}
	s.endRefresh()
}

func (s *DiskStore) endRefresh() {
	if s.refresh == nil {
		return
	}
	s.refresh.job.stopJob()
	filter := s.filters[s.refresh.filterIndex]
	s.refresh.loaded.releaseMemory()
	filter.replacement.releaseMemory()
	filter.replacement, s.refresh = nil, nil
}
