package wal

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/disk/uncached"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// FormatVersion is the version of the files that this package reads and writes.
const FormatVersion = 1

const (
	// blockSize aligns the offset, length and memory of every write. No write touches a block that
	// holds synced live data, so a torn write cannot damage an earlier one.
	blockSize = 4096

	headerFileName = "header"
	headerMagic    = "puckett log"
	checksumSize   = 8
)

// logHeader is the content of the header file.
type logHeader struct {
	// logID is random and starts every frame. It is secret from clients, so entry data that
	// remains in a recycled segment cannot imitate a frame.
	logID    uint64
	identity string
	// isInitialized is true for a log that Initialize created.
	isInitialized bool
}

func (h logHeader) encode() []byte {
	buffer := codec.AppendUint(codec.AppendBytes(nil, headerMagic), FormatVersion)
	buffer = codec.AppendFlags(codec.AppendBytes(codec.AppendFixed(buffer, h.logID), h.identity), h.isInitialized)
	return binary.LittleEndian.AppendUint64(buffer, xxhash.Sum64(buffer))
}

func decodeLogHeader(data []byte) (logHeader, error) {
	if !hasValidChecksum(data) {
		return logHeader{}, fmt.Errorf("%w: the header file fails its checksum", ErrCorrupt)
	}
	r := codec.NewReader(data[:len(data)-checksumSize])
	if magic, version := r.ReadString(), r.ReadUint(); magic != headerMagic || version != FormatVersion {
		return logHeader{}, fmt.Errorf("%w: format %q version %d, expected %q version %d",
			ErrIncompatible, magic, version, headerMagic, FormatVersion)
	}
	header := logHeader{logID: r.ReadFixed(), identity: r.ReadString()}
	r.ReadFlags(&header.isInitialized)
	if err := r.Finish(); err != nil {
		return logHeader{}, fmt.Errorf("%w: header file: %w", ErrCorrupt, err)
	}
	return header, nil
}

// hasValidChecksum reports whether data ends with the checksum of its other bytes.
func hasValidChecksum(data []byte) bool {
	length := len(data) - checksumSize
	return length >= 0 && xxhash.Sum64(data[:length]) == binary.LittleEndian.Uint64(data[length:])
}

// A frame is the unit of writing and of atomicity. It starts at a block boundary:
//
//	frameHeader | entries (index, term, data)... | trailer (base index, state) | zero padding
//
// Every frame repeats the base index and the state, so only the last frame's are read.
type frameHeader struct {
	logID uint64
	// number increases by one with each frame of the log, from 1.
	number uint64
	// firstLive is the number of the oldest frame that recovery needs.
	firstLive                    uint64
	entriesLength, trailerLength uint32
	payloadChecksum              uint64
}

const frameHeaderSize = 48

func (h *frameHeader) getPayloadLength() int { return int(h.entriesLength) + int(h.trailerLength) }

// getSize returns the size of the frame with its padding.
func (h *frameHeader) getSize() int { return alignUp(frameHeaderSize + h.getPayloadLength()) }

// encode overwrites the first frameHeaderSize bytes of frame.
func (h *frameHeader) encode(frame []byte) {
	order := binary.LittleEndian
	buffer := order.AppendUint64(order.AppendUint64(order.AppendUint64(frame[:0], h.logID), h.number), h.firstLive)
	buffer = order.AppendUint32(order.AppendUint32(buffer, h.entriesLength), h.trailerLength)
	buffer = order.AppendUint64(buffer, h.payloadChecksum)
	order.PutUint64(frame[len(buffer):], xxhash.Sum64(buffer))
}

// decodeFrameHeader returns the header at the start of data, if it is intact and belongs to logID.
func decodeFrameHeader(data []byte, logID uint64) (header frameHeader, isValid bool) {
	order := binary.LittleEndian
	if len(data) < frameHeaderSize || order.Uint64(data) != logID || !hasValidChecksum(data[:frameHeaderSize]) {
		return frameHeader{}, false
	}
	return frameHeader{
		logID:           logID,
		number:          order.Uint64(data[8:]),
		firstLive:       order.Uint64(data[16:]),
		entriesLength:   order.Uint32(data[24:]),
		trailerLength:   order.Uint32(data[28:]),
		payloadChecksum: order.Uint64(data[32:]),
	}, true
}

// frame is a decoded frame. Its slices share the input buffer.
type frame struct {
	frameHeader
	entries, trailer []byte
}

// decodeFrame returns the frame at the start of data, if it is complete and intact.
func decodeFrame(data []byte, logID uint64) (decoded frame, isValid bool) {
	header, isValid := decodeFrameHeader(data, logID)
	if !isValid || len(data)-frameHeaderSize < header.getPayloadLength() {
		return frame{}, false
	}
	payload := data[frameHeaderSize:][:header.getPayloadLength()]
	if xxhash.Sum64(payload) != header.payloadChecksum {
		return frame{}, false
	}
	return frame{header, payload[:header.entriesLength], payload[header.entriesLength:]}, true
}

func appendTrailer(buffer []byte, baseIndex uint64, state []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(buffer, baseIndex), state)
}

func decodeTrailer(trailer []byte) (baseIndex uint64, state []byte, err error) {
	r := codec.NewReader(trailer)
	baseIndex, state = r.ReadUint(), r.ReadBytes()
	return baseIndex, state, r.Finish()
}

type logEntry struct {
	index, term uint64
	data        []byte
}

// maxEntryOverhead bounds the encoded size of an entry without its data.
const maxEntryOverhead = 3 * binary.MaxVarintLen64

func appendEntry(buffer []byte, entry logEntry) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(buffer, entry.index), entry.term), entry.data)
}

var errMalformedEntry = errors.New("malformed entry")

// decodeEntry returns the entry at the start of entries and its encoded size.
func decodeEntry(entries []byte) (entry logEntry, size int, err error) {
	r := codec.NewReader(entries)
	entry = logEntry{index: r.ReadUint(), term: r.ReadUint(), data: r.ReadBytes()}
	size = len(entries) - len(r.ReadRest())
	if r.Finish() != nil {
		return logEntry{}, 0, errMalformedEntry
	}
	return entry, size, nil
}

func alignUp(size int) int { return (size + blockSize - 1) / blockSize * blockSize }

// allocateAligned returns an empty slice of at least the given capacity, as O_DIRECT requires it.
func allocateAligned(capacity int) []byte { return uncached.AllocateAligned(alignUp(capacity)) }

// growAligned returns buffer with capacity for extraSize more bytes.
func growAligned(buffer []byte, extraSize int) []byte {
	if cap(buffer)-len(buffer) >= extraSize {
		return buffer
	}
	return append(allocateAligned(max(2*cap(buffer), len(buffer)+extraSize)), buffer...)
}
