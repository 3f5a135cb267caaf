package client

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/cut"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

// ErrSnapshotExpired reports a read of a snapshot that was closed, has expired, or was lost by all
// replicas of a shard. Rows that were read from it must not be combined with those of another.
var ErrSnapshotExpired = session.ErrSnapshotExpired

// Snapshot is the rows of all shards after a prefix of the serial order. Its reads take no lock. It expires
// when it has not been read for kv.SnapshotIdleTimeout, and at kv.MaxSnapshotAge. It is safe for concurrent use.
type Snapshot struct {
	// client has options that select the snapshot.
	client    *Client
	timestamp uint64
}

// OpenSnapshot returns a snapshot with every commit acknowledged before the call, and none that began
// after it returned. It needs all shards, and waits while four snapshots are open.
func (c *Client) OpenSnapshot(ctx context.Context) (*Snapshot, error) {
	timestamp, err := driver.CallWithOptions(ctx, c.pool.GetLoop(0), c.getOptions(ctx), func(s *session.Session, options CallOptions, done func(uint64, error)) {
		s.OpenSnapshot(options, func(timestamp uint64, err error) {
			if err == nil && driver.IsCanceled(ctx) {
				s.CloseSnapshot(CallOptions{Timeout: cut.CloseTimeout}, timestamp, func(error) {})
			}
			done(timestamp, err)
		})
	})
	if err != nil {
		return nil, err
	}
	return c.newSnapshot(timestamp), nil
}

func (c *Client) newSnapshot(timestamp uint64) *Snapshot {
	return &Snapshot{client: c.WithOptions(session.AtSnapshot(c.options, timestamp)), timestamp: timestamp}
}

// AttachSnapshot returns the snapshot with an ID from any client of the cluster. It sends nothing.
func (c *Client) AttachSnapshot(snapshotID string) (*Snapshot, error) {
	const fieldBytes = 8
	data, err := hex.DecodeString(snapshotID)
	if err != nil || len(data) != 2*fieldBytes || !wire.IsReaderCut(binary.BigEndian.Uint64(data[fieldBytes:])) {
		return nil, fmt.Errorf("%w: snapshot %.40q is malformed, expected the ID of an opened snapshot", kv.ErrInvalid, snapshotID)
	}
	if clusterID := binary.BigEndian.Uint64(data); clusterID != c.clusterID {
		return nil, fmt.Errorf("%w: snapshot is from another cluster (%016x, expected %016x)", kv.ErrInvalid, clusterID, c.clusterID)
	}
	return c.newSnapshot(binary.BigEndian.Uint64(data[fieldBytes:])), nil
}

// GetID returns the ID for AttachSnapshot, the API and the commands.
func (s *Snapshot) GetID() string { return fmt.Sprintf("%016x%016x", s.client.clusterID, s.timestamp) }

// GetTimestamp returns the snapshot's timestamp. It has exactly the commits with a lower one.
func (s *Snapshot) GetTimestamp() uint64 { return s.timestamp }

// GetShardCount is Client.GetShardCount.
func (s *Snapshot) GetShardCount() int { return s.client.GetShardCount() }

// Read is Client.Read in the snapshot.
func (s *Snapshot) Read(ctx context.Context, keys ...string) (ReadResult, error) {
	return s.client.Read(ctx, keys...)
}

// Scan is Client.Scan in the snapshot.
func (s *Snapshot) Scan(ctx context.Context, request ScanRequest) (ScanPage, error) {
	return s.client.Scan(ctx, request)
}

// ScanShard is Client.ScanShard in the snapshot.
func (s *Snapshot) ScanShard(ctx context.Context, shard int, request ScanRequest) (ScanPage, error) {
	return s.client.ScanShard(ctx, shard, request)
}

// VisitRows passes visit all rows with prefix, a page at a time. It calls visit concurrently for different
// shards, and reads few shards at once, so that transactions keep their latency. The client's timeout limits each page.
func (s *Snapshot) VisitRows(ctx context.Context, prefix string, visit func(shard int, entries []kv.Entry) error) error {
	const concurrentShardCount, pageRowCount = 3, 2000
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentShardCount)
	for shard := range s.GetShardCount() {
		group.Go(func() error {
			for request := (ScanRequest{Prefix: prefix, Limit: pageRowCount}); ; {
				page, err := s.ScanShard(ctx, shard, request)
				if err != nil {
					return fmt.Errorf("scan shard %d: %w", shard, err)
				}
				if err := visit(shard, page.Entries); err != nil || page.NextStartAfter == "" {
					return err
				}
				request.StartAfter = page.NextStartAfter
			}
		})
	}
	return group.Wait()
}

// HoldPage has Holds in the order of their IDs, and the NextStartAfter that continues the scan, which is
// empty on the last page.
type HoldPage = session.HoldPage

// ScanHolds returns up to 1,000 of the holds that are active in the snapshot, with an ID above startAfter.
// The rows lack what these holds have taken, so a reconciliation adds their reversals.
func (s *Snapshot) ScanHolds(ctx context.Context, startAfter string) (HoldPage, error) {
	if err := (ScanRequest{StartAfter: startAfter}).Validate(); err != nil {
		return HoldPage{}, err
	}
	return driver.CallWithOptions(ctx, s.client.pool.GetLoop(0), s.client.getOptions(ctx), func(current *session.Session, options CallOptions, done func(HoldPage, error)) {
		current.ScanHolds(options, startAfter, done)
	})
}

// VisitHolds calls visit with each result of ScanHolds, in order.
func (s *Snapshot) VisitHolds(ctx context.Context, visit func(*kv.ActiveHold) error) error {
	for startAfter := ""; ; {
		page, err := s.ScanHolds(ctx, startAfter)
		for index := 0; index < len(page.Holds) && err == nil; index++ {
			err = visit(&page.Holds[index])
		}
		if startAfter = page.NextStartAfter; err != nil || startAfter == "" {
			return err
		}
	}
}

// CloseContext ends the snapshot for all its readers, and may be repeated. It returns an error unless every
// shard has confirmed the close. The snapshot may then stay readable until it expires.
func (s *Snapshot) CloseContext(ctx context.Context) error {
	return s.closeWithOptions(ctx, s.client.getOptions(ctx))
}

// Close is CloseContext for a deferred call. It waits for at most 1.2 s, and discards the error.
func (s *Snapshot) Close() {
	_ = s.closeWithOptions(context.Background(), CallOptions{Timeout: cut.CloseTimeout})
}

func (s *Snapshot) closeWithOptions(ctx context.Context, options CallOptions) error {
	_, err := driver.CallWithOptions(ctx, s.client.pool.GetLoop(0), options, func(current *session.Session, options CallOptions, done func(struct{}, error)) {
		current.CloseSnapshot(options, s.timestamp, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// Reader is a Client or a Snapshot.
type Reader interface {
	Read(ctx context.Context, keys ...string) (ReadResult, error)
	Scan(ctx context.Context, request ScanRequest) (ScanPage, error)
	ScanShard(ctx context.Context, shard int, request ScanRequest) (ScanPage, error)
	GetShardCount() int
}

// SelectReader returns the result of AttachSnapshot, or the client if snapshotID is empty.
func (c *Client) SelectReader(snapshotID string) (Reader, error) {
	if snapshotID == "" {
		return c, nil
	}
	return c.AttachSnapshot(snapshotID)
}
