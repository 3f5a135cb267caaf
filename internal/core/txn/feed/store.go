package feed

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// ChunkPrefix and a big-endian sequence number are the key of a chunk. Its value is a resolved
// timestamp, above which all entries of later chunks are, and the entries of one batch.
const ChunkPrefix = keyspace.SystemPrefix + "f"

func getFeedChunkKey(sequence uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(ChunkPrefix), sequence))
}

// recentPageCount pages hold the chunks of several seconds at the highest rates.
const recentPageCount = 16

// Store is the replicated state of a shard's feeds. They share one sequence of chunks. A chunk becomes
// a row only once it is not among the recent ones, so consumers that keep up cost the row store nothing.
type Store struct {
	feeds []format.Feed
	// The chunks from firstSequence up to nextSequence exist.
	firstSequence, nextSequence uint64
	// recentChunks are the last of them, and have recentBytes. The others are rows.
	recentChunks [][]byte
	recentBytes  int
	// segments divide those chunks. They find a timestamp without a read of the rows.
	segments []feedSegment
	// endOffset is the size of all chunks that have ever existed.
	endOffset uint64
	// marks ascend, and belong to this replica alone.
	marks []timeMark
}

type feedSegment struct {
	// firstSequence and offset are those of its first chunk, which may have been deleted.
	firstSequence, offset uint64
	// highestTimestamp covers the earlier segments too, so it ascends.
	highestTimestamp uint64
}

// CountChunks returns the number of batches whose entries the feeds retain.
func (s *Store) CountChunks() uint64 { return s.nextSequence - s.firstSequence }

// findSegment returns the index of the first segment with an entry above timestamp.
func (s *Store) findSegment(timestamp uint64) int {
	return sort.Search(len(s.segments), func(index int) bool { return s.segments[index].highestTimestamp > timestamp })
}

// getSegmentStart returns the end of all chunks for the index after the last segment.
func (s *Store) getSegmentStart(index int) (sequence, offset uint64) {
	if index == len(s.segments) {
		return s.nextSequence, s.endOffset
	}
	return max(s.segments[index].firstSequence, s.firstSequence), s.segments[index].offset
}

// findPosition returns a position before which no chunk has an entry above timestamp.
func (s *Store) findPosition(timestamp uint64) (sequence, offset uint64) {
	return s.getSegmentStart(s.findSegment(timestamp))
}

// measureBytesAfter bounds the size of the chunks from the first one with an entry above timestamp. The bounds
// differ by that chunk's segment if it is in rows, and are equal otherwise.
func (s *Store) measureBytesAfter(timestamp uint64) (minBytes, maxBytes int64) {
	index := s.findSegment(timestamp)
	if index == len(s.segments) {
		return 0, 0
	}
	sequence, offset := s.getSegmentStart(index)
	endSequence, endOffset := s.getSegmentStart(index + 1)
	minBytes = int64(s.endOffset - endOffset)
	firstRecent := s.getFirstRecentSequence()
	isCounting := false
	for _, chunk := range s.recentChunks[max(sequence, firstRecent)-firstRecent : max(endSequence, firstRecent)-firstRecent] {
		if isCounting = isCounting || hasEntryAbove(chunk, timestamp); isCounting {
			minBytes += int64(len(chunk))
		}
	}
	if sequence < firstRecent {
		return minBytes, int64(s.endOffset - offset)
	}
	return minBytes, minBytes
}

func hasEntryAbove(chunk []byte, timestamp uint64) bool {
	r := codec.NewReader(chunk)
	for r.ReadUint(); r.HasMore(); {
		if format.ReadFeedEntry(&r).Timestamp > timestamp {
			return true
		}
	}
	return false
}

// isOverLimit reports whether feed has certainly exceeded its MaxBytes.
func (s *Store) isOverLimit(feed *format.Feed) bool {
	if _, offset := s.findPosition(feed.Acknowledged.Timestamp); feed.IsExpired || int64(s.endOffset-offset) <= feed.MaxBytes {
		return false
	}
	minBytes, _ := s.measureBytesAfter(feed.Acknowledged.Timestamp)
	return minBytes > feed.MaxBytes
}

// ApplyRecord applies what follows the kind of a record of protocol.ComponentFeeds. rows and options are nil for metadata.
func (s *Store) ApplyRecord(kind protocol.RecordKind, r *codec.Reader, rows rowstore.Rows, options *env.Options) {
	switch kind {
	case protocol.RecordFeeds:
		s.feeds = nil
		for range r.ReadBounded(kv.MaxFeedCount) {
			s.feeds = append(s.feeds, format.ReadFeed(r))
		}
	case protocol.RecordFeedChunk:
		s.applyChunk(r, rows, recentPageCount*getPageBytes(options))
	case protocol.RecordFeedTrim:
		s.deleteChunks(min(r.ReadUint(), s.nextSequence), rows)
	case protocol.RecordFeedRewrite:
		s.replaceChunk(r.ReadUint(), r.ReadBytes(), rows)
	case protocol.RecordFeedSegments:
		s.firstSequence, s.nextSequence, s.endOffset = r.ReadUint(), r.ReadUint(), r.ReadUint()
		for range r.ReadCount() {
			s.segments = append(s.segments, feedSegment{firstSequence: r.ReadUint(), offset: r.ReadUint(), highestTimestamp: r.ReadUint()})
		}
		for range r.ReadCount() {
			s.addRecentChunk(r.ReadBytes())
		}
	default:
		r.Fail()
	}
}

func (s *Store) applyChunk(r *codec.Reader, rows rowstore.Rows, maxRecentBytes int) {
	var startsSegment bool
	r.ReadFlags(&startsSegment)
	highestTimestamp, value := r.ReadUint(), r.ReadBytes()
	if count := len(s.segments); count > 0 {
		highestTimestamp = max(highestTimestamp, s.segments[count-1].highestTimestamp)
	}
	if startsSegment || len(s.segments) == 0 {
		s.segments = append(s.segments, feedSegment{firstSequence: s.nextSequence, offset: s.endOffset})
	}
	s.segments[len(s.segments)-1].highestTimestamp = highestTimestamp
	s.nextSequence, s.endOffset = s.nextSequence+1, s.endOffset+uint64(len(value))
	for s.addRecentChunk(value); s.recentBytes > maxRecentBytes; s.removeRecentChunk() {
		rows.Put(getFeedChunkKey(s.getFirstRecentSequence()), s.recentChunks[0])
	}
}

func (s *Store) replaceChunk(sequence uint64, value []byte, rows rowstore.Rows) {
	switch firstRecent := s.getFirstRecentSequence(); {
	case sequence < s.firstSequence || sequence >= s.nextSequence:
	case sequence < firstRecent:
		rows.Put(getFeedChunkKey(sequence), value)
	default:
		chunk := &s.recentChunks[sequence-firstRecent]
		s.recentBytes, *chunk = s.recentBytes+len(value)-len(*chunk), bytes.Clone(value)
	}
}

func (s *Store) getFirstRecentSequence() uint64 {
	return s.nextSequence - uint64(len(s.recentChunks))
}

// addRecentChunk copies chunk, which would otherwise retain its whole batch.
func (s *Store) addRecentChunk(chunk []byte) {
	s.recentChunks, s.recentBytes = append(s.recentChunks, bytes.Clone(chunk)), s.recentBytes+len(chunk)
}

func (s *Store) removeRecentChunk() {
	s.recentBytes -= len(s.recentChunks[0])
	s.recentChunks[0], s.recentChunks = nil, s.recentChunks[1:]
}

// readChunks passes done the chunks from sequence on, up to the one that reaches pageBytes, and whether more
// follow. It reads the state as it is now, but calls done later if the chunks are rows.
func (s *Store) readChunks(sequence uint64, pageBytes int, rows rowstore.Scanner, done func(chunks [][]byte, hasMore bool)) {
	firstRecent, hasRecent := s.getFirstRecentSequence(), len(s.recentChunks) > 0
	if sequence >= firstRecent {
		chunks, count := s.recentChunks[min(sequence, s.nextSequence)-firstRecent:], 0
		for byteCount := 0; count < len(chunks) && byteCount < pageBytes; count++ {
			byteCount += len(chunks[count])
		}
		done(chunks[:count], count < len(chunks))
		return
	}
	selection := rowstore.Range{StartKey: getFeedChunkKey(sequence), EndKey: getFeedChunkKey(firstRecent), RowLimit: kv.MaxScanRowCount, ByteLimit: pageBytes}
	rows.BeginScan(selection, func(page rowstore.Page) {
		chunks := make([][]byte, len(page.Rows))
		for index, row := range page.Rows {
			chunks[index] = row.Value
		}
		done(chunks, page.NextKey != "" || hasRecent && !mutation.IsActive("feed-page-of-rows-ends-the-feed"))
	})
}

func (s *Store) deleteChunks(endSequence uint64, rows rowstore.Rows) {
	for ; s.firstSequence < endSequence; s.firstSequence++ {
		if s.firstSequence < s.getFirstRecentSequence() {
			rows.Delete(getFeedChunkKey(s.firstSequence))
		} else {
			s.removeRecentChunk()
		}
	}
	if s.firstSequence == s.nextSequence {
		s.segments = nil
	} else {
		startedCount := sort.Search(len(s.segments), func(index int) bool { return s.segments[index].firstSequence > s.firstSequence })
		s.segments = slices.Delete(s.segments, 0, startedCount-1)
	}
}

func appendFeedsRecord(buffer []byte, feeds []format.Feed) []byte {
	return codec.AppendList(append(buffer, byte(protocol.RecordFeeds)), feeds, format.AppendFeed)
}

// AppendMetadata appends the records that recreate the state, which are none if the shard has never had a feed.
func (s *Store) AppendMetadata(buffer []byte) []byte {
	if len(s.feeds) == 0 && s.nextSequence == 0 {
		return buffer
	}
	buffer = append(appendFeedsRecord(buffer, s.feeds), byte(protocol.RecordFeedSegments))
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, s.firstSequence), s.nextSequence), s.endOffset)
	segments := s.segments
	if mutation.IsActive("checkpoint-omits-feed-segments") {
		segments = nil
	}
	buffer = codec.AppendList(buffer, segments, func(buffer []byte, segment *feedSegment) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, segment.firstSequence), segment.offset), segment.highestTimestamp)
	})
	buffer = slices.Grow(buffer, s.recentBytes+binary.MaxVarintLen32*(len(s.recentChunks)+1))
	return codec.AppendList(buffer, s.recentChunks, func(buffer []byte, chunk *[]byte) []byte { return codec.AppendBytes(buffer, *chunk) })
}
