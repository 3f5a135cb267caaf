package exchange

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	redirectCacheSize = 4096
	// A redirect applies to later commits for redirectLifetime, and to at most maxRedirectUseCount of them. Without that
	// limit, one returned seat would make a single leader coordinate all the buyers of a sold-out row.
	redirectLifetime    = 500 * time.Millisecond
	maxRedirectUseCount = 1024
)

// redirectCache has the additions that recently had to wait for units. The next commit with such an addition would probably be
// redirected too, after prepares on all its shards, so it goes to the counter's shard at once. See journal/scarce-units.md.
type redirectCache struct {
	// entries is indexed by the high bits of the hash, and nil until the first redirect.
	entries    []cachedRedirect
	lastExpiry time.Duration
}

type cachedRedirect struct {
	additionHash uint64
	expiry       time.Duration
	useCount     int
}

// getEntry does not use the low bits of the hash, which select the shard.
func (c *redirectCache) getEntry(additionHash uint64) *cachedRedirect {
	return &c.entries[additionHash>>32%redirectCacheSize]
}

func (c *redirectCache) addRedirect(additionHash uint64, now time.Duration) {
	if c.entries == nil {
		c.entries = make([]cachedRedirect, redirectCacheSize)
	}
	c.lastExpiry = now + redirectLifetime
	*c.getEntry(additionHash) = cachedRedirect{additionHash: additionHash, expiry: c.lastExpiry}
}

// MayPredictRedirect is false if PredictRedirect would find nothing for any operations.
func (r *Router) MayPredictRedirect() bool { return r.redirects.entries != nil }

// PredictRedirect returns the shard of the addition in operations that was redirected last, if that was recent.
func (r *Router) PredictRedirect(operations []kv.Operation) (shard keyspace.ShardID, found bool) {
	cache := &r.redirects
	if cache.entries == nil {
		return 0, false
	}
	now := r.config.Clock()
	if now >= cache.lastExpiry {
		cache.entries = nil
		return 0, false
	}
	var latest *cachedRedirect
	for index := range operations {
		if operation := &operations[index]; operation.Kind.GetAccess() == kv.AccessDelta {
			additionHash := wire.HashAddition(operation.Key, operation.Number < 0 || operation.Kind == kv.OperationClaimBits)
			entry := cache.getEntry(additionHash)
			if entry.additionHash == additionHash && entry.useCount < maxRedirectUseCount && entry.expiry > now && (latest == nil || entry.expiry > latest.expiry) {
				latest, shard = entry, r.config.Keyspace.GetShard(operation.Key)
			}
		}
	}
	if latest != nil {
		latest.useCount++
	}
	return shard, latest != nil
}
