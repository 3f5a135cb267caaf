package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
)

// The change log of a continuous backup, and the feed backlog of a full copy, are sequences of frames.

// visitFrames verifies that the first byteCount bytes of reader are frames without a gap. It returns the length of
// those that visit has accepted. getPathAt names the object with an offset.
func visitFrames(reader io.Reader, byteCount int64, getPathAt func(offset int64) string, visit func(*frame) error) (intactBytes int64, _ error) {
	remaining := &io.LimitedReader{R: reader, N: byteCount}
	input := bufio.NewReader(remaining)
	for timestamp := uint64(0); intactBytes < byteCount; intactBytes = byteCount - remaining.N - int64(input.Buffered()) {
		f, err := readFrame(input, min(byteCount, maxFrameBytes))
		if err == nil && intactBytes > 0 && f.previousTimestamp != timestamp {
			err = fmt.Errorf("a frame continues from timestamp %d, expected %d", f.previousTimestamp, timestamp)
		}
		if err != nil {
			return intactBytes, wrapDamage(fmt.Sprintf("%s, at byte %d of the log", getPathAt(intactBytes), intactBytes), err)
		}
		if err := visit(&f); err != nil {
			return intactBytes, err
		}
		timestamp = f.timestamp
	}
	return intactBytes, nil
}

func (g *backupSet) visitBacklog(ctx context.Context, manifest *Manifest, visit func(*frame) error) error {
	return g.visitFrameParts(ctx, backlogPartPrefix, manifest.getBacklogParts(), visit)
}

func (g *backupSet) visitFrameParts(ctx context.Context, namePrefix string, parts []Part, visit func(*frame) error) error {
	reader := g.openParts(ctx, parts)
	defer reader.Close()
	_, err := visitFrames(reader, countPartBytes(parts), func(int64) string { return g.getPath(g.getObjectName(namePrefix + "*.log")) }, visit)
	return err
}

// visitLog visits the frames of the log that extent describes.
func (g *backupSet) visitLog(ctx context.Context, extent *head, visit func(*frame) error) (intactBytes int64, _ error) {
	reader := &logReader{set: g, ctx: ctx, durable: extent}
	defer reader.Close()
	return visitFrames(reader, extent.ByteCount, reader.getPathAt, visit)
}

// changeLog is the intact part of a backup set's log, which has the decisions above firstTimestamp and up to lastTimestamp.
type changeLog struct {
	// extent has the writers and the length of the intact part.
	extent                        head
	firstTimestamp, lastTimestamp uint64
	points                        []loggedPoint
	// damage is nil unless later frames may have been durable.
	damage error
}

// readChangeLog also returns its last error separately, which the damage of a head hides.
func (g *backupSet) readChangeLog(ctx context.Context) (_ *changeLog, readErr error) {
	durable, headErr := g.loadHead()
	log := &changeLog{extent: durable.head, damage: headErr}
	if errors.Is(headErr, ErrDamaged) {
		entries, err := g.listDirectory(ctx, g.directory)
		if log.extent = inferLogExtent(entries); err != nil {
			return log, err
		}
	}
	if headErr == nil && g.skipsVerification {
		// After an error, the whole log is read to find its intact part.
		if ends := (&changeLog{extent: durable.head}); g.readLogEnds(ctx, ends) == nil {
			return ends, nil
		}
	}
	log.extent.ByteCount, readErr = g.visitLog(ctx, &log.extent, log.addFrame)
	log.damage = cmp.Or(headErr, readErr)
	return log, readErr
}

func (l *changeLog) addFrame(f *frame) error {
	l.firstTimestamp, l.lastTimestamp, l.points = cmp.Or(l.firstTimestamp, f.previousTimestamp), f.timestamp, append(l.points, f.points...)
	return nil
}

// readLogEnds adds the frames of the first segment to log, and those of the last segments, back to one with a restore point.
// It checks only that the others exist. Every segment begins with a frame.
func (g *backupSet) readLogEnds(ctx context.Context, log *changeLog) error {
	entries, err := g.listDirectory(ctx, g.directory)
	if err != nil {
		return err
	}
	selected := selectSegments(parseSegments(entries), &log.extent, 0)
	if len(selected) == 0 || selected[len(selected)-1].limit != log.extent.ByteCount {
		return ErrDamaged
	}
	readRange := func(offset, limit int64) error {
		reader := &logReader{set: g, ctx: ctx, durable: &head{ByteCount: limit, Writers: log.extent.Writers}, offset: offset}
		defer reader.Close()
		log.points = nil
		_, err := visitFrames(reader, limit-offset, reader.getPathAt, log.addFrame)
		return err
	}
	err = readRange(0, selected[0].limit)
	for segmentCount := 1; err == nil; segmentCount *= 2 {
		err = readRange(selected[max(len(selected)-segmentCount, 0)].offset, log.extent.ByteCount)
		if len(log.points) > 0 || segmentCount >= len(selected) {
			break
		}
	}
	return err
}
