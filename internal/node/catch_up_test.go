package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

func TestRecoveryIsPacedOnlyWhilePeersAreReady(t *testing.T) {
	const chunkCount, chunkBytes, bytesPerSecond = 41, 100_000, 1_000_000
	cases := []struct {
		name                            string
		shard                           keyspace.ShardID
		readyDuration, expectedDuration time.Duration
	}{
		{"peers stay ready", 0, time.Hour, 2 * time.Second},
		{"another shard", 3, time.Hour, 5416 * time.Millisecond},
		{"a peer fails", 0, 1200 * time.Millisecond, 3 * peerCheckInterval},
		{"peers are down", 0, 0, 0},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				pacer := recoveryPacer{bytesPerSecond: bytesPerSecond, shard: c.shard, checkPeers: func(context.Context) error {
					if time.Since(startTime) >= c.readyDuration {
						return errors.New("the shard has no leader")
					}
					return nil
				}}
				for range chunkCount {
					pacer.paceRead(t.Context(), chunkBytes)
				}
				if actual := time.Since(startTime); actual != c.expectedDuration {
					t.Errorf("the reads took %v, expected %v", actual, c.expectedDuration)
				}
			})
		})
	}
}

func TestEmptyNodeWaitsForItsSlotOnlyWhilePeersAreReady(t *testing.T) {
	for peerError, expected := range map[error]time.Duration{nil: 618 * time.Millisecond, errors.New("connection refused"): 0} {
		synctest.Test(t, func(t *testing.T) {
			startTime, pacer := time.Now(), recoveryPacer{bytesPerSecond: emptyStartBytes, shard: 1, checkPeers: func(context.Context) error { return peerError }}
			pacer.waitForStartSlot(t.Context())
			if actual := time.Since(startTime); actual != expected {
				t.Errorf("the wait took %v with the peer error %v, expected %v", actual, peerError, expected)
			}
		})
	}
}
