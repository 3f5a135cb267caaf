package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

// A change log is a sequence of bytes that is stored as segments. The name of a segment has its writer and its range.
// The segments of one writer may overlap, and then have equal bytes: it replaces many short segments by a long one.
// The head assigns each range of the log to one writer, so the segments of a fenced or crashed writer have no effect.
const segmentPattern = "changes-%16s-%012d-%012d.log"

// singleLogName has the bytes before those of the first writer, which a format before 5 has written.
const singleLogName = "changes.log"

// logWriterRange assigns the bytes from Offset, up to the next range or the end of the log, to the writer with ID.
type logWriterRange struct {
	ID     string `json:"id"`
	Offset int64  `json:"offset"`
}

// segment has the bytes of the log from start to end. An empty writerID means singleLogName.
type segment struct {
	writerID   string
	start, end int64
}

func (s segment) getName() string {
	if s.writerID == "" {
		return singleLogName
	}
	return fmt.Sprintf(segmentPattern, s.writerID, s.start, s.end)
}

func parseSegment(name string) (s segment, isSegment bool) {
	_, err := fmt.Sscanf(name, "changes-%16s-%d-%d.log", &s.writerID, &s.start, &s.end)
	return s, err == nil && 0 <= s.start && s.start < s.end && s.getName() == name
}

// parseSegments returns the segments among entries, sorted by writer and start.
func parseSegments(entries []objectstore.Entry) (segments []segment) {
	for _, entry := range entries {
		if s, isSegment := parseSegment(entry.Name); isSegment {
			segments = append(segments, s)
		}
	}
	slices.SortFunc(segments, func(a, b segment) int {
		return cmp.Or(cmp.Compare(a.writerID, b.writerID), cmp.Compare(a.start, b.start))
	})
	return segments
}

// inferLogExtent returns a head for all the segments among entries, which replaces a damaged one.
func inferLogExtent(entries []objectstore.Entry) (inferred head) {
	inferred.ByteCount = math.MaxInt64
	for _, s := range parseSegments(entries) {
		if s.writerID != inferred.getLastWriterID() {
			inferred.addWriter(s.writerID, s.start)
		}
	}
	return inferred
}

// segmentSlice is the bytes of the log from offset to limit, which segment has.
type segmentSlice struct {
	segment
	offset, limit int64
}

// selectSegments returns the fewest segments that have the bytes of the log from offset on. It stops at a missing byte.
func selectSegments(segments []segment, durable *head, offset int64) (selected []segmentSlice) {
	ranges := append([]logWriterRange{{}}, durable.Writers...)
	for index, writer := range ranges {
		limit := durable.ByteCount
		if index+1 < len(ranges) {
			limit = min(limit, ranges[index+1].Offset)
		}
		candidates := []segment{{end: limit}}
		if index > 0 {
			candidates = slices.DeleteFunc(slices.Clone(segments), func(s segment) bool { return s.writerID != writer.ID })
		}
		for offset < limit {
			var longest segment
			for ; len(candidates) > 0 && candidates[0].start <= offset; candidates = candidates[1:] {
				if candidates[0].end > longest.end {
					longest = candidates[0]
				}
			}
			if longest.end <= offset {
				return selected
			}
			selected = append(selected, segmentSlice{segment: longest, offset: offset, limit: min(longest.end, limit)})
			offset = min(longest.end, limit)
		}
	}
	return selected
}

// logReader reads a log up to the length in its head.
type logReader struct {
	set     *backupSet
	ctx     context.Context
	durable *head
	offset  int64
	// selected has the segments of sequence.
	selected []segmentSlice
	sequence *objectSequence
	// listingCount counts the listings since the last byte.
	listingCount int
}

// Read lists the segments again if one is missing, because the follower may have replaced it by a longer one.
func (r *logReader) Read(buffer []byte) (int, error) {
	const maxListingCount, concurrency = 3, 16
	for r.offset < r.durable.ByteCount {
		if r.sequence == nil {
			entries, err := r.set.listDirectory(r.ctx, r.set.directory)
			if err != nil {
				return 0, err
			}
			r.selected, r.listingCount = selectSegments(parseSegments(entries), r.durable, r.offset), r.listingCount+1
			r.sequence = newObjectSequence(r.ctx, r.selected, concurrency, r.set.openSegment)
		}
		byteCount, err := r.sequence.Read(buffer)
		switch r.offset += int64(byteCount); {
		case byteCount > 0:
			r.listingCount = 0
			return byteCount, nil
		case !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist):
			return 0, err
		case r.listingCount < maxListingCount:
			_ = r.Close() // It has only read.
		case errors.Is(err, io.EOF):
			return 0, fmt.Errorf("%w: the segment changes-*.log with byte %d of the log in %s is missing", ErrDamaged, r.offset, r.set.getPath(r.set.directory))
		default:
			return 0, err
		}
	}
	return 0, io.EOF
}

// getPathAt returns the path of the segment with the byte at offset.
func (r *logReader) getPathAt(offset int64) string {
	name := ""
	if index := slices.IndexFunc(r.selected, func(s segmentSlice) bool { return s.offset <= offset && offset < s.limit }); index >= 0 {
		name = r.selected[index].getName()
	}
	return r.set.getPath(r.set.getObjectName(name))
}

func (r *logReader) Close() (err error) {
	if r.sequence != nil {
		err, r.sequence = r.sequence.Close(), nil
	}
	return err
}

func (g *backupSet) openSegment(ctx context.Context, s segmentSlice) (io.ReadCloser, error) {
	name := g.getObjectName(s.getName())
	if s.writerID == "" {
		reader, err := g.openLargeObject(ctx, name)
		if err != nil {
			return nil, err
		}
		limited := &limitedLog{ReadCloser: reader, path: g.getPath(name), limit: s.limit}
		if _, err := io.CopyN(io.Discard, limited, s.offset); err != nil {
			return nil, errors.Join(err, reader.Close())
		}
		return limited, nil
	}
	content, _, err := g.readObject(ctx, name)
	if err != nil {
		return nil, err
	}
	if int64(len(content)) != s.end-s.start {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, g.getPath(name), len(content), s.end-s.start)
	}
	return newMemoryReader(content[s.offset-s.start : s.limit-s.start]), nil
}

// limitedLog returns exactly the first limit bytes of singleLogName, which may end with a torn write.
type limitedLog struct {
	io.ReadCloser
	path          string
	offset, limit int64
}

func (l *limitedLog) Read(buffer []byte) (int, error) {
	if l.offset == l.limit {
		return 0, io.EOF
	}
	byteCount, err := l.ReadCloser.Read(buffer[:min(int64(len(buffer)), l.limit-l.offset)])
	if l.offset += int64(byteCount); byteCount == 0 && errors.Is(err, io.EOF) {
		return 0, fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, l.path, l.offset, l.limit)
	} else if byteCount > 0 {
		return byteCount, nil
	}
	return 0, err
}
