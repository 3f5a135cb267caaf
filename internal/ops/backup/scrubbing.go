package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
)

// A media error changes no metadata, so the follower reads the objects of its next restore point again.
const (
	// These limit the rate of a pass.
	scrubBytesPerSecond, scrubObjectInterval = 1 << 20, 100 * time.Millisecond
	// The pause before a pass is scrubPauseFactor times the duration of the previous one, within these limits.
	scrubPauseFactor, minScrubPause, maxScrubPause = 9, 10 * time.Second, time.Hour
)

// scrubRequiredObjects runs until it fails, with errFileChanged if an object that the next restore point needs is damaged.
func (f *follower) scrubRequiredObjects(ctx context.Context) error {
	for passDuration := time.Duration(0); ; {
		if err := retry.Sleep(ctx, min(max(scrubPauseFactor*passDuration, minScrubPause), maxScrubPause)); err != nil {
			return err
		}
		start := time.Now()
		// The order of a map is random, so frequent restarts do not always skip the same objects.
		for name := range f.required.cloneVersions() {
			if err := f.scrubObject(ctx, name); err != nil {
				return err
			}
		}
		passDuration = time.Since(start)
	}
}

// scrubObject ignores an object that is no longer required, because the follower may have deleted it.
func (f *follower) scrubObject(ctx context.Context, name string) error {
	if !f.required.hasObject(name) {
		return nil
	}
	byteCount, err := f.verifyObject(ctx, name)
	if err != nil && ctx.Err() == nil && f.required.hasObject(name) {
		if errors.Is(err, ErrDamaged) {
			return fmt.Errorf("%w: %w", errFileChanged, err)
		}
		f.reportRetry(err)
	}
	return retry.Sleep(ctx, scrubObjectInterval+time.Duration(byteCount)*(time.Second/scrubBytesPerSecond))
}

// verifyObject checks the content of a descriptor, a manifest, a segment or a part of the last full copy. It returns the size of
// the last two. A closed head needs no check, because a reader can infer it from the segments.
func (f *follower) verifyObject(ctx context.Context, name string) (byteCount int64, err error) {
	number, _ := parseSetDirectory(path.Dir(name))
	g, base, copied := f.newBackupSet(number), path.Base(name), f.lastCopy.Load()
	switch s, isSegment := parseSegment(base); {
	case isSegment:
		return s.end - s.start, g.verifySegment(ctx, s)
	case base == descriptorName:
		_, _, err = g.readDescriptor(ctx, g.directory)
	case base == manifestName:
		_, err = g.readManifest(ctx)
	case number == copied.number:
		parts := copied.listParts()
		if index := slices.IndexFunc(parts, func(part Part) bool { return part.Name == base }); index >= 0 {
			return parts[index].ByteCount, g.verifyPart(ctx, parts[index])
		}
	}
	return 0, err
}

// verifySegment relies on each segment having whole frames.
func (g *backupSet) verifySegment(ctx context.Context, s segment) error {
	reader, err := g.openSegment(ctx, segmentSlice{segment: s, offset: s.start, limit: s.end})
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = visitFrames(reader, s.end-s.start, func(int64) string { return g.getPath(g.getObjectName(s.getName())) }, func(*frame) error { return nil })
	return err
}
