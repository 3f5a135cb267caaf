package history

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/prefetch"
)

const (
	offsetBits = 23
	// A recorder's chunks grow from minChunkBytes to maxChunkBytes, so that a small history stays small.
	minChunkBytes     = 8 << 10
	maxChunkBytes     = 1 << offsetBits
	chunkGrowthFactor = 4
	// The chunks of a low-latency recorder stop growing once one lasts maxChunkFillTime. Many slow generators on
	// one machine would otherwise fault in large chunks at the same moment, and take all its cores.
	maxChunkFillTime = 250 * time.Millisecond
)

// chunk is a sequence of length-prefixed records. Each starts at an offset below maxChunkBytes.
type chunk struct {
	generator   int
	recordCount int
	// kinds has those of the records.
	kinds KindSet
	data  []byte
}

func (c *chunk) countRecord(kind Kind) { c.recordCount, c.kinds = c.recordCount+1, c.kinds|1<<kind }

func (c *chunk) hasCapacity(recordBytes int) bool {
	return len(c.data)+binary.MaxVarintLen32+recordBytes <= min(cap(c.data), maxChunkBytes)
}

// allocateChunkData returns the memory of the chunk that follows one of previousCapacity, which may be 0.
func allocateChunkData(previousCapacity int) []byte {
	return Allocate[byte](min(max(chunkGrowthFactor*previousCapacity, minChunkBytes), maxChunkBytes))[:0]
}

// populatePages makes the capacity of unused data resident.
func populatePages(data []byte) []byte {
	for page := range slices.Chunk(data[:cap(data)], os.Getpagesize()) {
		page[0] = 0
	}
	return data
}

func (h *History) addChunk(data []byte) *chunk {
	added := &chunk{data: data}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.chunks = append(h.chunks, added)
	return added
}

// Position locates a record in its History. It fits in 48 bits.
type Position uint64

// GetChunkIndex returns the index of the record's chunk.
func (p Position) GetChunkIndex() int { return int(p >> offsetBits) }

// GetChunkGenerator returns the generator that recorded a chunk.
func (h *History) GetChunkGenerator(chunkIndex int) int { return h.chunks[chunkIndex].generator }

// GetChunkCount returns the number of chunks, which can be visited concurrently.
func (h *History) GetChunkCount() int { return len(h.chunks) }

// GetRecordCount returns the number of records.
func (h *History) GetRecordCount() int { return h.EstimateRecordCount(AllKinds) }

// EstimateRecordCount returns an upper bound of the number of records that have one of kinds.
func (h *History) EstimateRecordCount(kinds KindSet) (recordCount int) {
	for _, c := range h.chunks {
		if c.kinds&kinds != 0 {
			recordCount += c.recordCount
		}
	}
	return recordCount
}

// GetByteCount returns the size of the encoded records.
func (h *History) GetByteCount() int {
	byteCount := 0
	for _, c := range h.chunks {
		byteCount += len(c.data)
	}
	return byteCount
}

// VisitChunk decodes into record each record of a chunk that has one of kinds, and calls visit.
func (h *History) VisitChunk(chunkIndex int, kinds KindSet, record *Record, visit func()) {
	if h.chunks[chunkIndex].kinds&kinds == 0 {
		return
	}
	if err := h.decodeChunk(chunkIndex, kinds, record, visit); err != nil {
		panic(fmt.Sprintf("visit history chunk: %v", err))
	}
}

// ReadRecord overwrites record with the one at position.
func (h *History) ReadRecord(position Position, record *Record) {
	if _, err := h.decodeAt(position, AllKinds, record); err != nil {
		panic(fmt.Sprintf("read history record: %v", err))
	}
}

// Prefetch starts to load the record at position into the CPU cache. Consecutive calls overlap their cache
// misses, whereas decoding waits for each.
func (h *History) Prefetch(position Position) {
	const lineCount = 3
	prefetch.LoadLines(unsafe.Pointer(&h.chunks[position.GetChunkIndex()].data[position%maxChunkBytes]), lineCount)
}

func (h *History) decodeChunk(chunkIndex int, kinds KindSet, record *Record, visit func()) error {
	for offset := 0; offset < len(h.chunks[chunkIndex].data); {
		if offset >= maxChunkBytes {
			return fmt.Errorf("chunk %d: record offset %d, the limit is %d", chunkIndex, offset, maxChunkBytes)
		}
		byteCount, err := h.decodeAt(Position(chunkIndex<<offsetBits|offset), kinds, record)
		if err != nil {
			return err
		}
		if kinds.Contains(record.Kind) {
			visit()
		}
		offset += byteCount
	}
	return nil
}

// decodeAt returns the stored size of the record at position. It sets record.Kind, and the other
// fields if kinds contains that kind.
func (h *History) decodeAt(position Position, kinds KindSet, record *Record) (byteCount int, err error) {
	chunkIndex, offset := position.GetChunkIndex(), int(position%maxChunkBytes)
	source := h.chunks[chunkIndex]
	data := source.data[offset:]
	length, prefixBytes := binary.Uvarint(data)
	if prefixBytes <= 0 || length == 0 || length > uint64(len(data)-prefixBytes) {
		return 0, fmt.Errorf("chunk %d, offset %d: record length %d: %w", chunkIndex, offset, length, codec.ErrMalformed)
	}
	byteCount = prefixBytes + int(length)
	record.Kind = Kind(data[prefixBytes])
	if kinds != AllKinds && !kinds.Contains(record.Kind) {
		return byteCount, nil
	}
	if err := record.decodeFields(data[prefixBytes:byteCount]); err != nil {
		return 0, fmt.Errorf("chunk %d, offset %d: %w", chunkIndex, offset, err)
	}
	record.Position, record.Generator = position, source.generator
	return byteCount, nil
}
