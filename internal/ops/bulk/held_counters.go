package bulk

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

// snapshotWaitTimeout outlasts the limit on the rate of new snapshots, but not another reader's snapshot.
const snapshotWaitTimeout = 5 * time.Second

var errNoFreeSnapshot = errors.New("the cluster has its limit of open snapshots; close one, and repeat the command")

// heldKeyCache has the keys with an active hold as of one snapshot. The zero value is ready, and it is safe for concurrent use.
type heldKeyCache struct {
	mutex sync.Mutex
	keys  map[string]bool
	// timestamp is that of the snapshot, which has the commits below it.
	timestamp uint64
	// err is kept, so that a failed listing is not repeated for each row.
	err error
}

// isHeld reports whether key has an active hold that is not later than the last put or change of bounds of row.
// A later hold is an addition in row.Version.DeltaCount, and is reported only if the snapshot has it.
func (h *heldKeyCache) isHeld(ctx context.Context, c *client.Client, key string, row *kv.Row) (bool, error) {
	// A change of bounds or an update resets DeltaCount, but keeps the holds and sets CreationTimestamp. Any bytes row may be a held put.
	if row.Kind != kv.RowBytes && row.Version.DeltaCount == 0 && row.CreationTimestamp == 0 {
		return false, nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.err == nil && row.Version.Timestamp >= h.timestamp {
		h.err = h.loadKeys(ctx, c)
	}
	return h.keys[key], h.err
}

func (h *heldKeyCache) loadKeys(ctx context.Context, c *client.Client) error {
	startTime := time.Now()
	snapshot, err := readUntilAnswered(ctx, func(ctx context.Context) (*client.Snapshot, error) {
		snapshot, err := c.OpenSnapshot(ctx)
		if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused && refused.Reason == kv.RefusalOverloaded && time.Since(startTime) >= snapshotWaitTimeout {
			err = errNoFreeSnapshot
		}
		return snapshot, err
	})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	h.keys, h.timestamp = map[string]bool{}, snapshot.GetTimestamp()
	return snapshot.VisitHolds(ctx, func(hold *kv.ActiveHold) error {
		for index := range hold.Reversal {
			h.keys[hold.Reversal[index].Key] = true
		}
		return nil
	})
}
