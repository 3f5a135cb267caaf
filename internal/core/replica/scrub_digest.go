package replica

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// The limits of one page keep its hash, which the event loop computes, below about 50 µs.
const scrubPageRowCount, scrubPageBytes = 1024, 64 << 10

// scrubRange is the rows from startKey as of a log index, up to the one that takes their keys and values to byteLimit.
// Only the rows decide where it ends, so equal replicas agree on that, however their stores divide the pages.
type scrubRange struct {
	index     uint64
	startKey  string
	byteLimit int
}

func (r *scrubRange) appendTo(buffer []byte) []byte {
	return codec.AppendCount(codec.AppendBytes(codec.AppendUint(buffer, r.index), r.startKey), r.byteLimit)
}

func readScrubRange(reader *codec.Reader) scrubRange {
	decoded := scrubRange{index: reader.ReadUint(), startKey: string(reader.ReadBytes()), byteLimit: reader.ReadBounded(math.MaxInt / 2)}
	if decoded.startKey >= rowstore.KeyLimit {
		reader.Fail()
	}
	return decoded
}

// rangeContent summarizes the rows of a scrubRange. nextKey starts the next range, and is empty after the last row.
type rangeContent struct {
	nextKey   string
	byteCount int
	hash      uint64
}

// rangeDigest is one replica's result for a scrubRange. term is that of the entry at its index.
type rangeDigest struct {
	scrubRange
	term uint64
	rangeContent
	// copySources is that of the sender's durableState.
	copySources replicaSet
}

// isComparableTo reports whether other, which may be nil, describes the same rows after the same entries.
func (d *rangeDigest) isComparableTo(other *rangeDigest) bool {
	return other != nil && (d.scrubRange == other.scrubRange && d.term == other.term || mutation.IsActive("scrub-compares-any-digests"))
}

func (d *rangeDigest) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendUint(d.scrubRange.appendTo(buffer), d.term), d.nextKey)
	return codec.AppendFlags(codec.AppendFixed(codec.AppendCount(buffer, d.byteCount), d.hash), d.copySources[:]...)
}

func readRangeDigest(reader *codec.Reader) rangeDigest {
	digest := rangeDigest{
		scrubRange: readScrubRange(reader), term: reader.ReadUint(),
		rangeContent: rangeContent{nextKey: string(reader.ReadBytes()), byteCount: reader.ReadBounded(math.MaxInt / 2), hash: reader.ReadFixed()},
	}
	reader.ReadFlags(&digest.copySources[0], &digest.copySources[1], &digest.copySources[2])
	return digest
}

// rangeScan computes a rangeDigest from the pages of a view.
type rangeScan struct {
	view   rowstore.View
	digest rangeDigest
	hasher xxhash.Digest
	// page is nil while the store reads one.
	page   *rowstore.Page
	buffer []byte
}

func newRangeScan(view rowstore.View, digest rangeDigest) *rangeScan {
	s := &rangeScan{view: view, digest: digest}
	s.hasher.Reset()
	s.beginPage(digest.startKey)
	return s
}

func (s *rangeScan) beginPage(startKey string) {
	s.page = nil
	selection := rowstore.Range{StartKey: startKey, EndKey: rowstore.KeyLimit, RowLimit: scrubPageRowCount, ByteLimit: scrubPageBytes, IsOptional: true}
	s.view.BeginScan(selection, func(page rowstore.Page) { s.page = &page })
}

// advanceScan hashes a page that has arrived, and reports whether the digest is complete.
func (s *rangeScan) advanceScan() (isComplete bool) {
	if s.page == nil {
		return false
	}
	content := &s.digest.rangeContent
	s.buffer = s.buffer[:0]
	for _, row := range s.page.Rows {
		if s.buffer = codec.AppendBytes(s.buffer, row.Key); !mutation.IsActive("scrub-ignores-values") {
			s.buffer = codec.AppendBytes(s.buffer, row.Value)
		}
		if content.byteCount += len(row.Key) + len(row.Value); content.byteCount >= s.digest.byteLimit {
			content.nextKey = row.Key + "\x00"
			break
		}
	}
	_, _ = s.hasher.Write(s.buffer) // Documented never to fail.
	if content.nextKey == "" && s.page.NextKey != "" {
		s.beginPage(s.page.NextKey)
		return false
	}
	content.hash = s.hasher.Sum64()
	return true
}
