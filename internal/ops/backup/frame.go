package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// maxFrameBytes is far above frameEntryBytes and one transaction of each shard at the same timestamp.
const frameEntryBytes, maxFrameBytes = 4 << 20, 1 << 30

// frameMarker starts a frame of format 3. One of format 2 starts with a timestamp, which is never 0.
const frameMarker = 0

// RestorePoint is a prefix of the strict serial order. The times are on the clock of the backup's host.
type RestorePoint struct {
	Timestamp uint64 `json:"timestamp"`
	// The point has every commit that was acknowledged before Start, and none that was invoked after End.
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// IsProlonged reports whether the point may lack commits from long before its End, as after a pause of the follower.
// No time selects such a point.
func (p RestorePoint) IsProlonged() bool { return isGap(p.Start, p.End) }

// loggedPoint is a restore point with what a restore needs besides the entries.
type loggedPoint struct {
	RestorePoint
	// copyNumber is the last backup set whose full copy was complete before Start. A later copy may lack feed entries that state needs.
	copyNumber int
	// state is the JSON of a ClusterState, and empty in format 2.
	state string
}

// frame has the decisions above previousTimestamp and up to timestamp. Those of one timestamp may begin in an earlier frame.
type frame struct {
	previousTimestamp, timestamp uint64
	// points are at or below timestamp.
	points []loggedPoint
	// compressedEntries is zstd of a sequence of format.FeedEntry in timestamp order. From format 3, each follows its shard.
	compressedEntries []byte
	isFormat3         bool
}

// frameEncoder encodes consecutive frames, each with a length before it and an xxHash64 after it.
type frameEncoder struct {
	compressor      *zstd.Encoder
	timestamp       uint64
	buffer, content []byte
}

func newFrameEncoder(timestamp uint64) (*frameEncoder, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindowBytes))
	return &frameEncoder{compressor: compressor, timestamp: timestamp}, err
}

// encodeFrame returns bytes that are valid until the next call.
func (e *frameEncoder) encodeFrame(entries []format.FeedEntry, timestamp uint64, points []loggedPoint) []byte {
	e.buffer = e.buffer[:0]
	for index := range entries {
		e.buffer = format.AppendFeedEntry(codec.AppendUint(e.buffer, uint64(entries[index].Shard)), &entries[index])
	}
	e.content, e.timestamp = codec.AppendUint(codec.AppendUint(append(e.content[:0], frameMarker), e.timestamp), timestamp), timestamp
	e.content = codec.AppendList(e.content, points, func(buffer []byte, point *loggedPoint) []byte {
		buffer = codec.AppendInt(codec.AppendInt(codec.AppendUint(buffer, point.Timestamp), point.Start.UnixNano()), point.End.UnixNano())
		return codec.AppendBytes(codec.AppendCount(buffer, point.copyNumber), point.state)
	})
	e.content = e.compressor.EncodeAll(e.buffer, e.content)
	e.buffer = codec.AppendFixed(codec.AppendBytes(e.buffer[:0], e.content), xxhash.Sum64(e.content))
	return e.buffer
}

// readExactly is io.ReadFull, but never returns io.EOF.
func readExactly(input io.Reader, buffer []byte) error {
	_, err := io.ReadFull(input, buffer)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// readFrame returns io.EOF only between frames. It allocates at most maxBytes.
func readFrame(input *bufio.Reader, maxBytes int64) (f frame, _ error) {
	const checksumBytes = 8
	length, err := binary.ReadUvarint(input)
	if err != nil {
		return f, err
	}
	if length > uint64(maxBytes) {
		return f, fmt.Errorf("frame has %d bytes, the limit is %d", length, maxBytes)
	}
	content := make([]byte, length+checksumBytes)
	if err := readExactly(input, content); err != nil {
		return f, fmt.Errorf("read frame of %d bytes: %w", length, err)
	}
	if xxhash.Sum64(content[:length]) != binary.LittleEndian.Uint64(content[length:]) {
		return f, errors.New("frame does not match its checksum")
	}
	return decodeFrame(content[:length])
}

func decodeFrame(content []byte) (f frame, _ error) {
	content, f.isFormat3 = bytes.CutPrefix(content, []byte{frameMarker})
	r := codec.NewReader(content)
	f.previousTimestamp, f.timestamp = r.ReadUint(), r.ReadUint()
	for range r.ReadCount() {
		point := loggedPoint{RestorePoint: RestorePoint{Timestamp: r.ReadUint(), Start: time.Unix(0, r.ReadInt()).UTC(), End: time.Unix(0, r.ReadInt()).UTC()}}
		if f.isFormat3 {
			point.copyNumber, point.state = r.ReadBounded(math.MaxInt32), strings.Clone(r.ReadString())
		}
		f.points = append(f.points, point)
	}
	f.compressedEntries = r.ReadRest()
	return f, r.Finish()
}

// countEntryBytes returns the size of the decompressed entries, or 0 if they are too small for zstd to record that.
func (f *frame) countEntryBytes() int {
	var header zstd.Header
	_ = header.Decode(f.compressedEntries) // visitEntries reports damage.
	return int(min(header.FrameContentSize, maxFrameBytes))
}

// getFrameDecompressor returns a decoder for concurrent calls of DecodeAll.
var getFrameDecompressor = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxFrameBytes))
})

// visitEntries overwrites buffer, whose memory the entries share.
func (f *frame) visitEntries(buffer *[]byte, visit func(*format.FeedEntry) error) error {
	decompressor, err := getFrameDecompressor()
	if err != nil {
		return err
	}
	*buffer, err = decompressor.DecodeAll(f.compressedEntries, (*buffer)[:0])
	r := codec.NewReader(*buffer)
	var entry format.FeedEntry
	for shard := 0; err == nil && r.HasMore(); err = visit(&entry) {
		if f.isFormat3 {
			shard = r.ReadBounded(keyspace.SlotCount - 1)
		}
		entry = format.ReadFeedEntry(&r)
		entry.Shard = keyspace.ShardID(shard)
	}
	if err = cmp.Or(err, r.Finish()); err != nil {
		return fmt.Errorf("%w: the changes after timestamp %d: %w", ErrDamaged, f.previousTimestamp, err)
	}
	return nil
}
