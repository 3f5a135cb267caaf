package backup

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// Backup is a complete backup whose checksums have been verified.
type Backup struct {
	Manifest *Manifest
	// Points are those of a continuous backup, in order.
	Points []RestorePoint
	// Point is what Restore and OpenReplay produce: at first the last of Points, or else the full copy, which has no End.
	Point RestorePoint

	directory string
	// logBytes is the durable length of the change log.
	logBytes int64
	// sortBytes replaces defaultSortBytes in tests.
	sortBytes int
}

// Open verifies the manifest and every file of the backup in directory, which Follow may be extending.
func Open(directory string) (*Backup, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	durable, err := readHead(directory)
	if err != nil {
		return nil, err
	}
	b := &Backup{Manifest: manifest, Point: RestorePoint{Timestamp: manifest.Timestamp, Start: manifest.CreatedAt}, directory: directory, logBytes: durable.ByteCount}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	group.Go(func() error {
		return b.visitFrames(math.MaxUint64, func(f *frame) error {
			if b.Points = append(b.Points, f.points...); len(b.Points) > 0 {
				b.Point = b.Points[len(b.Points)-1]
			}
			return nil
		})
	})
	for shard, summary := range manifest.Shards {
		group.Go(func() error { return verifyShardFile(getShardPath(directory, keyspace.ShardID(shard)), summary) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return b, nil
}

// SelectPoint sets Point to the last restore point that has no transaction invoked after until.
func (b *Backup) SelectPoint(until time.Time) error {
	count := slices.IndexFunc(b.Points, func(point RestorePoint) bool { return point.End.After(until) })
	switch {
	case len(b.Points) == 0:
		return errors.New("the backup has no restore points; only 'backup --follow' records them")
	case count == 0:
		return fmt.Errorf("%s is before the first restore point, %s", until.Format(time.RFC3339Nano), b.Points[0].End.Format(time.RFC3339Nano))
	case count < 0:
		count = len(b.Points)
	}
	b.Point = b.Points[count-1]
	return nil
}

// GetRestorePoint returns the time after which a cluster restored at Point may lack commits.
// A source that was itself restored already lacks those after its own restore point.
func (b *Backup) GetRestorePoint() time.Time {
	if source := b.Manifest.SourceRestorePoint; !source.IsZero() && source.Before(b.Point.Start) {
		return source
	}
	return b.Point.Start.Truncate(time.Second)
}
