package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

// newTestLogWriter returns a writer of the first backup set that does not delete the replaced segments.
func newTestLogWriter(t *testing.T, directory string) *logWriter {
	f := openTestFollower(t, directory)
	f.durableCursors, f.replacedSegments = make(chan string, 1), make(chan []string, maxPendingDeletionCount)
	f.lastCopy.Store(&fullCopy{Manifest: &Manifest{CompletedAt: time.Now()}})
	requireSuccess(t, f.createBackupSet(t.Context(), 0, head{FeedName: "backup-aaaaaaaa"}))
	return &logWriter{follower: f}
}

// commitBytes appends content as a frame with a restore point.
func (w *logWriter) commitBytes(ctx context.Context, content []byte) error {
	w.appendFrame(ctx, content, "cursor", []loggedPoint{{}})
	if err := <-w.uploads[0].result; err != nil {
		return err
	}
	return w.finishUploads(ctx)
}

func requireLogContent(t *testing.T, reader io.ReadCloser, expected []byte) {
	t.Helper()
	if content, err := io.ReadAll(reader); errors.Join(err, reader.Close()) != nil || !slices.Equal(content, expected) {
		t.Errorf("the log has %d bytes with error %v, expected the %d written ones", len(content), err, len(expected))
	}
}

func TestShortSegmentsAreReplacedUnderAReader(t *testing.T) {
	t.Parallel()
	w := newTestLogWriter(t, t.TempDir())
	var log []byte
	commitFrames := func(count, frameBytes int) {
		for range count {
			content := slices.Repeat([]byte{byte(len(log))}, frameBytes)
			log = append(log, content...)
			requireSuccess(t, w.commitBytes(t.Context(), content))
			if len(w.replacedSegments) > 0 {
				requireSuccess(t, w.store.Delete(t.Context(), <-w.replacedSegments...))
			}
		}
	}
	commitFrames(maxShortSegmentCount, 3)
	earlierHead := w.head.head
	reader := &logReader{set: w.backupSet, ctx: t.Context(), durable: &earlierHead}
	_, err := io.ReadFull(reader, make([]byte, 1))
	requireSuccess(t, err)
	commitFrames(1, 3)
	requireLogContent(t, reader, log[1:earlierHead.ByteCount])

	commitFrames(5, segmentBytes/4+1)
	entries, err := w.listDirectory(t.Context(), "")
	if segments := parseSegments(entries); err != nil || len(segments) != 3 {
		t.Errorf("segments %v with error %v, expected one for the count, one for the size, and a short one", segments, err)
	}
	requireLogContent(t, &logReader{set: w.backupSet, ctx: t.Context(), durable: &w.head.head}, log)
}

// The lock of object storage does not stop a writer that was paused.
func TestEarlierWriterCannotChangeTheLog(t *testing.T) {
	earlier := newTestLogWriter(t, t.TempDir())
	requireSuccess(t, earlier.commitBytes(t.Context(), []byte("first")))
	later := &logWriter{follower: &follower{archive: earlier.archive, backupSet: earlier.backupSet, head: earlier.head, durableCursors: make(chan string, 1)}}
	later.lastCopy.Store(earlier.lastCopy.Load())
	requireSuccess(t, later.takeOverLog(t.Context()))
	later.startLog()
	requireSuccess(t, later.commitBytes(t.Context(), []byte("later")))
	if err := earlier.commitBytes(t.Context(), []byte("stale bytes")); !errors.Is(err, objectstore.ErrConflict) {
		t.Errorf("the commit of the earlier writer has error %v, expected ErrConflict", err)
	}
	if err := earlier.startBackupSet(t.Context(), "cursor", ""); !errors.Is(err, errFileChanged) {
		t.Errorf("the rotation of the earlier writer has error %v, expected errFileChanged", err)
	}
	stored, err := later.backupSet.readHead(t.Context())
	requireSuccess(t, err)
	requireLogContent(t, &logReader{set: later.backupSet, ctx: t.Context(), durable: &stored.head}, []byte("firstlater"))
}

// A format before 5 appends to one file, so a crash can leave bytes after the length in its head.
func TestTornWriteInASingleFileLogIsIgnored(t *testing.T) {
	directory := t.TempDir()
	w, logPath := newTestLogWriter(t, directory), filepath.Join(directory, singleLogName)
	requireSuccess(t, os.WriteFile(logPath, []byte("first"+"torn write"), 0o600))
	requireSuccess(t, w.replaceHead(t.Context(), head{FeedName: w.head.FeedName, ByteCount: int64(len("first"))}))
	openLog := func() *logReader { return &logReader{set: w.backupSet, ctx: t.Context(), durable: &w.head.head} }
	requireLogContent(t, openLog(), []byte("first"))

	requireSuccess(t, w.takeOverLog(t.Context()))
	w.startLog()
	requireSuccess(t, w.commitBytes(t.Context(), []byte("later")))
	requireLogContent(t, openLog(), []byte("firstlater"))

	requireSuccess(t, os.Truncate(logPath, int64(len("first"))-1))
	reader := openLog()
	if _, err := io.ReadAll(reader); !errors.Is(errors.Join(err, reader.Close()), ErrDamaged) {
		t.Errorf("the truncated %s has error %v, expected ErrDamaged", singleLogName, err)
	}
}

func FuzzSelectSegments(f *testing.F) {
	const writerID = "0123456789abcdef"
	f.Add(segment{writerID, 0, 5}.getName(), segment{writerID, 2, 9}.getName(), int64(8))
	f.Fuzz(func(t *testing.T, firstName, secondName string, byteCount int64) {
		segments := parseSegments([]objectstore.Entry{{Name: firstName}, {Name: secondName}})
		offset := int64(0)
		for _, s := range selectSegments(segments, &head{ByteCount: byteCount, Writers: []logWriterRange{{ID: writerID}}}, 0) {
			if name := s.getName(); name != firstName && name != secondName || s.writerID != writerID || s.offset != offset || s.offset < s.start || s.limit > min(s.end, byteCount) {
				t.Fatalf("%+v is selected at offset %d", s, offset)
			}
			offset = s.limit
		}
	})
}
