package backup

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

const (
	// The short segments at the end of a log are replaced by one when they reach segmentBytes or maxShortSegmentCount.
	// So an idle log has 340 segments a day, a busy one has one for each segmentBytes, and no byte is stored more than twice.
	segmentBytes, maxShortSegmentCount = 4 << 20, 256
	maxUploadCount                     = 8
	// maxCommitInterval lets a follower that is behind its restore points acknowledge what it has written.
	maxCommitInterval = 2 * restorePointInterval
)

// logPosition is the end of a frame.
type logPosition struct {
	byteCount int64
	cursor    string
	lastPoint RestorePoint
	// dueCursor is that of the last frame that has one.
	dueCursor string
}

// segmentUpload is a segment that a goroutine stores.
type segmentUpload struct {
	end logPosition
	// needsCommit requests a head that includes the segment.
	needsCommit bool
	// replacedNames are the short segments whose bytes it has too.
	replacedNames []string
	result        chan error
}

// logWriter appends frames to the log of the follower's backup set. It stores segments concurrently, and then the head.
type logWriter struct {
	*follower
	end logPosition
	// tail has the bytes after the last long segment. The first shortBytes are in the segments with shortNames.
	tail       []byte
	shortBytes int
	shortNames []string
	// uploads are in the order of the log.
	uploads    []*segmentUpload
	uploaders  sync.WaitGroup
	commitTime time.Time
	// uncommittedReplaced has the replaced segments that the durable head still needs.
	uncommittedReplaced []string
	// sentCursor is the last one in durableCursors.
	sentCursor string
	// rotationReason is set while the log ends, before a new backup set.
	rotationReason string
}

func (f *follower) writeFrames(ctx context.Context, frames <-chan pendingFrame, idleEncoders chan<- *frameEncoder) (err error) {
	w := &logWriter{follower: f}
	w.startLog()
	defer w.uploaders.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for err == nil {
		input := frames
		if len(w.uploads) == maxUploadCount || w.rotationReason != "" {
			input = nil
		}
		var oldestResult chan error
		if len(w.uploads) > 0 {
			oldestResult = w.uploads[0].result
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case pending := <-input:
			w.end.dueCursor = cmp.Or(pending.dueCursor, w.end.dueCursor)
			w.appendFrame(ctx, <-pending.encoded, pending.cursor, pending.points)
			idleEncoders <- pending.encoder
		case err = <-oldestResult:
			if err == nil {
				err = w.finishUploads(ctx)
			}
		}
	}
	return err
}

func (w *logWriter) startLog() {
	w.end, w.rotationReason = logPosition{byteCount: w.head.ByteCount, cursor: w.head.Cursor, lastPoint: w.head.LastPoint}, ""
}

// appendFrame starts an upload if the frame has points or completes a segment, or if a commit is due.
func (w *logWriter) appendFrame(ctx context.Context, encoded []byte, cursor string, points []loggedPoint) {
	w.tail, w.end.byteCount, w.end.cursor = append(w.tail, encoded...), w.end.byteCount+int64(len(encoded)), cursor
	if len(points) > 0 {
		w.end.lastPoint = points[len(points)-1].RestorePoint
	}
	upload := &segmentUpload{end: w.end, needsCommit: len(points) > 0 || time.Since(w.commitTime) >= maxCommitInterval, result: make(chan error, 1)}
	if upload.needsCommit {
		w.commitTime, w.rotationReason = time.Now(), w.findRotationReason(w.end.byteCount)
	}
	isLong := len(w.tail) >= segmentBytes || upload.needsCommit && len(w.shortNames) >= maxShortSegmentCount || w.rotationReason != ""
	if !isLong && !upload.needsCommit {
		return
	}
	content, g := w.tail, w.backupSet
	if !isLong {
		content = content[w.shortBytes:]
	}
	name := g.getObjectName(segment{writerID: w.head.getLastWriterID(), start: w.end.byteCount - int64(len(content)), end: w.end.byteCount}.getName())
	if isLong {
		upload.replacedNames, w.tail, w.shortBytes, w.shortNames = w.shortNames, nil, 0, nil
	} else {
		w.shortBytes, w.shortNames = len(w.tail), append(w.shortNames, name)
	}
	w.uploads = append(w.uploads, upload)
	w.uploaders.Go(func() {
		version, err := g.writeObject(ctx, name, content, objectstore.AnyVersion)
		if err == nil {
			w.required.addObject(name, version)
		}
		upload.result <- err
	})
}

// finishUploads removes the oldest upload, which has succeeded, and the finished ones after it. One head includes them all.
func (w *logWriter) finishUploads(ctx context.Context) error {
	var end logPosition
	needsCommit := false
	for {
		upload := w.uploads[0]
		end, needsCommit, w.uncommittedReplaced = upload.end, needsCommit || upload.needsCommit, append(w.uncommittedReplaced, upload.replacedNames...)
		if w.uploads = w.uploads[1:]; len(w.uploads) == 0 || len(w.uploads[0].result) == 0 {
			break
		}
		if err := <-w.uploads[0].result; err != nil {
			return err
		}
	}
	if !needsCommit {
		return nil
	}
	if err := w.commitPosition(ctx, end); err != nil || w.rotationReason == "" || len(w.uploads) > 0 {
		return err
	}
	if err := w.startBackupSet(ctx, end.cursor, w.rotationReason); err != nil {
		return err
	}
	w.startLog()
	w.uncopied <- w.backupSet
	return nil
}

// commitPosition makes the log durable up to end. Only then does a restore point count, and may the feed discard its entries.
func (w *logWriter) commitPosition(ctx context.Context, end logPosition) error {
	if !objectstore.IsRemote(w.Path) {
		if err := w.checkRequiredObjects(ctx); err != nil {
			return err
		}
	}
	next, hasNewPoint := w.head.head, !end.lastPoint.Start.Equal(w.head.LastPoint.Start)
	next.ByteCount, next.Cursor, next.LastPoint = end.byteCount, end.cursor, end.lastPoint
	if err := w.replaceHead(ctx, next); err != nil {
		return err
	}
	w.reportRestorePoint()
	// A new restore point of an idle cluster may have the cursor of the last one.
	if hasNewPoint || end.dueCursor != w.sentCursor && end.dueCursor != "" {
		select {
		case <-w.durableCursors:
		default:
		}
		w.sentCursor = end.dueCursor
		w.durableCursors <- end.dueCursor
	}
	if len(w.uncommittedReplaced) > 0 {
		w.required.removeObjects(w.uncommittedReplaced)
		select {
		case w.replacedSegments <- w.uncommittedReplaced:
		default: // Deletions are behind. These segments are deleted at the next start, or with their backup set.
		}
		w.uncommittedReplaced = nil
	}
	return nil
}

func (f *follower) replaceHead(ctx context.Context, next head) error {
	stored, err := f.backupSet.writeHead(ctx, next, f.head)
	if err == nil {
		f.head = stored
	}
	return err
}

func (f *follower) deleteReplacedSegments(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case names := <-f.replacedSegments:
			err = f.tolerateOutage(f.store.Delete(ctx, names...))
		}
	}
	return err
}
