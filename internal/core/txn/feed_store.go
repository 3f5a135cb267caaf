package txn

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/kv"
)

// The records of change feeds need format.Version2.
const (
	// recordFeedRewrite, from format.Version3, has a sequence number and a shorter value for that block, if it still exists.
	recordFeedRewrite recordKind = iota + 23
	// recordFeeds has all feeds of the shard.
	recordFeeds
	// recordFeedBlock has a flag that starts a segment, the highest timestamp of a block's entries, and its stored value.
	recordFeedBlock
	// recordFeedTrim has the sequence number below which the blocks are deleted.
	recordFeedTrim
	// recordFeedSegments occurs only in metadata. It has the sequence numbers, the segments and the recent blocks.
	recordFeedSegments
)

// feedBlockPrefix and a big-endian sequence number are the key of a block. Its value is a resolved
// timestamp, above which all entries of later blocks are, and the entries of one batch.
const feedBlockPrefix = keyspace.SystemPrefix + "f"

func getFeedBlockKey(sequence uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(feedBlockPrefix), sequence))
}

// recentPageCount pages hold the blocks of several seconds at the highest rates.
const recentPageCount = 16

// feedStore is the replicated state of a shard's feeds. They share one sequence of blocks. A block becomes
// a row only once it is not among the recent ones, so consumers that keep up cost the row store nothing.
type feedStore struct {
	feeds []format.Feed
	// The blocks from firstSequence up to nextSequence exist.
	firstSequence, nextSequence uint64
	// recentBlocks are the last of them, and have recentBytes. The others are rows.
	recentBlocks [][]byte
	recentBytes  int
	// segments divide those blocks. They find a timestamp without a read of the rows.
	segments []feedSegment
	// endOffset is the size of all blocks that have ever existed.
	endOffset uint64
}

type feedSegment struct {
	// firstSequence and offset are those of its first block, which may have been deleted.
	firstSequence, offset uint64
	// highestTimestamp covers the earlier segments too, so it ascends.
	highestTimestamp uint64
}

// findPosition returns a position before which no block has an entry above timestamp.
func (s *feedStore) findPosition(timestamp uint64) (sequence, offset uint64) {
	index := sort.Search(len(s.segments), func(index int) bool { return s.segments[index].highestTimestamp > timestamp })
	if index == len(s.segments) {
		return s.nextSequence, s.endOffset
	}
	return max(s.segments[index].firstSequence, s.firstSequence), s.segments[index].offset
}

// countBytesAfter returns the size of the segments that have an entry above timestamp.
func (s *feedStore) countBytesAfter(timestamp uint64) int64 {
	_, offset := s.findPosition(timestamp)
	return int64(s.endOffset - offset)
}

// applyRecord accepts no block and no trim if views is nil.
func (s *feedStore) applyRecord(kind recordKind, r *codec.Reader, views *viewTable) {
	switch {
	case kind == recordFeeds:
		s.feeds = nil
		for range r.ReadBounded(kv.MaxFeedCount) {
			s.feeds = append(s.feeds, format.ReadFeed(r))
		}
	case kind == recordFeedBlock && views != nil:
		s.applyBlock(r, views.rows, recentPageCount*views.options.getFeedPageBytes())
	case kind == recordFeedTrim && views != nil:
		s.deleteBlocks(min(r.ReadUint(), s.nextSequence), views.rows)
	case kind == recordFeedRewrite && views != nil:
		s.replaceBlock(r.ReadUint(), r.ReadBytes(), views.rows)
	case kind == recordFeedSegments:
		s.firstSequence, s.nextSequence, s.endOffset = r.ReadUint(), r.ReadUint(), r.ReadUint()
		for range r.ReadCount() {
			s.segments = append(s.segments, feedSegment{firstSequence: r.ReadUint(), offset: r.ReadUint(), highestTimestamp: r.ReadUint()})
		}
		for range r.ReadCount() {
			s.addRecentBlock(r.ReadBytes())
		}
	default:
		r.Fail()
	}
}

func (s *feedStore) applyBlock(r *codec.Reader, rows rowstore.Rows, maxRecentBytes int) {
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
	for s.addRecentBlock(value); s.recentBytes > maxRecentBytes; s.removeRecentBlock() {
		rows.Put(getFeedBlockKey(s.getFirstRecentSequence()), s.recentBlocks[0])
	}
}

func (s *feedStore) replaceBlock(sequence uint64, value []byte, rows rowstore.Rows) {
	switch firstRecent := s.getFirstRecentSequence(); {
	case sequence < s.firstSequence || sequence >= s.nextSequence:
	case sequence < firstRecent:
		rows.Put(getFeedBlockKey(sequence), value)
	default:
		block := &s.recentBlocks[sequence-firstRecent]
		s.recentBytes, *block = s.recentBytes+len(value)-len(*block), bytes.Clone(value)
	}
}

func (s *feedStore) getFirstRecentSequence() uint64 {
	return s.nextSequence - uint64(len(s.recentBlocks))
}

// addRecentBlock copies block, which would otherwise retain its whole batch.
func (s *feedStore) addRecentBlock(block []byte) {
	s.recentBlocks, s.recentBytes = append(s.recentBlocks, bytes.Clone(block)), s.recentBytes+len(block)
}

func (s *feedStore) removeRecentBlock() {
	s.recentBytes -= len(s.recentBlocks[0])
	s.recentBlocks[0], s.recentBlocks = nil, s.recentBlocks[1:]
}

// readBlocks passes done the blocks from sequence on, up to the one that reaches pageBytes, and whether more
// follow. It reads the state as it is now, but calls done later if the blocks are rows.
func (s *feedStore) readBlocks(sequence uint64, pageBytes int, rows rowstore.Scanner, done func(blocks [][]byte, hasMore bool)) {
	firstRecent, hasRecent := s.getFirstRecentSequence(), len(s.recentBlocks) > 0
	if sequence >= firstRecent {
		blocks, count := s.recentBlocks[min(sequence, s.nextSequence)-firstRecent:], 0
		for byteCount := 0; count < len(blocks) && byteCount < pageBytes; count++ {
			byteCount += len(blocks[count])
		}
		done(blocks[:count], count < len(blocks))
		return
	}
	selection := rowstore.Range{StartKey: getFeedBlockKey(sequence), EndKey: getFeedBlockKey(firstRecent), RowLimit: kv.MaxScanRowCount, ByteLimit: pageBytes}
	rows.BeginScan(selection, func(page rowstore.Page) {
		blocks := make([][]byte, len(page.Rows))
		for index, row := range page.Rows {
			blocks[index] = row.Value
		}
		done(blocks, page.NextKey != "" || hasRecent)
	})
}

func (s *feedStore) deleteBlocks(endSequence uint64, rows rowstore.Rows) {
	for ; s.firstSequence < endSequence; s.firstSequence++ {
		if s.firstSequence < s.getFirstRecentSequence() {
			rows.Delete(getFeedBlockKey(s.firstSequence))
		} else {
			s.removeRecentBlock()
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
	return codec.AppendList(append(buffer, byte(recordFeeds)), feeds, format.AppendFeed)
}

// appendMetadata appends the records that recreate the state, which are none if the shard has never had a feed.
func (s *feedStore) appendMetadata(buffer []byte) []byte {
	if len(s.feeds) == 0 && s.nextSequence == 0 {
		return buffer
	}
	buffer = append(appendFeedsRecord(buffer, s.feeds), byte(recordFeedSegments))
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, s.firstSequence), s.nextSequence), s.endOffset)
	buffer = codec.AppendList(buffer, s.segments, func(buffer []byte, segment *feedSegment) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, segment.firstSequence), segment.offset), segment.highestTimestamp)
	})
	buffer = slices.Grow(buffer, s.recentBytes+binary.MaxVarintLen32*(len(s.recentBlocks)+1))
	return codec.AppendList(buffer, s.recentBlocks, func(buffer []byte, block *[]byte) []byte { return codec.AppendBytes(buffer, *block) })
}
