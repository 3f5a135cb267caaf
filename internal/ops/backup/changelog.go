package backup

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// A continuous backup adds two files to a backup. The change log is a sequence of length-prefixed frames,
// each followed by its xxHash64. The head says how much of the log is durable, so a torn write at the end is
// told from damage.
const changeLogName, headName = "changes.log", "changes.json"

// maxFrameBytes is far above frameEntryBytes and one transaction of each shard at the same timestamp.
const maxFrameBytes = 1 << 30

// RestorePoint is a prefix of the strict serial order. The times are on the clock of the backup's host.
type RestorePoint struct {
	Timestamp uint64 `json:"timestamp"`
	// The point has every commit that was acknowledged before Start, and none that was invoked after End.
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// head is the durable state of a continuous backup.
type head struct {
	ClusterID string `json:"cluster_id"`
	FeedName  string `json:"feed_name"`
	// ByteCount is the durable length of the log, and Cursor the feed's position at that length, unless it is 0.
	ByteCount int64  `json:"byte_count"`
	Cursor    string `json:"cursor"`
	// LastPoint is the last restore point within ByteCount.
	LastPoint RestorePoint `json:"last_restore_point,omitzero"`
	// Checksum is the xxHash64 of the compact JSON with an empty Checksum.
	Checksum string `json:"checksum"`
}

func (h head) computeChecksum() (string, error) {
	h.Checksum = ""
	content, err := json.Marshal(h)
	return fmt.Sprintf("%016x", xxhash.Sum64(content)), err
}

func writeHead(directory string, h head) (err error) {
	if h.Checksum, err = h.computeChecksum(); err != nil {
		return err
	}
	content, err := json.MarshalIndent(h, "", "  ")
	if err != nil {
		return err
	}
	return fileutil.WriteFile(filepath.Join(directory, headName), append(content, '\n'), fileMode)
}

// readHead returns the zero head unless directory has a continuous backup.
func readHead(directory string) (h head, _ error) {
	path := filepath.Join(directory, headName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if info, err := os.Stat(filepath.Join(directory, changeLogName)); err == nil && info.Size() > 0 {
			return h, fmt.Errorf("%w: %s is missing", ErrDamaged, path)
		}
		return h, nil
	} else if err != nil {
		return h, err
	}
	if err := json.Unmarshal(content, &h); err != nil {
		return h, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	if checksum, err := h.computeChecksum(); err != nil || checksum != h.Checksum {
		return h, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, path)
	}
	return h, nil
}

// frame has the decisions above previousTimestamp and up to timestamp.
type frame struct {
	previousTimestamp, timestamp uint64
	// points are at or below timestamp.
	points []RestorePoint
	// compressedEntries is zstd of a sequence of format.FeedEntry in timestamp order.
	compressedEntries []byte
}

func (f *frame) appendTo(buffer []byte) []byte {
	header := codec.AppendList(codec.AppendUint(codec.AppendUint(nil, f.previousTimestamp), f.timestamp), f.points, func(buffer []byte, point *RestorePoint) []byte {
		return codec.AppendInt(codec.AppendInt(codec.AppendUint(buffer, point.Timestamp), point.Start.UnixNano()), point.End.UnixNano())
	})
	buffer = codec.AppendCount(buffer, len(header)+len(f.compressedEntries))
	start := len(buffer)
	buffer = append(append(buffer, header...), f.compressedEntries...)
	return codec.AppendFixed(buffer, xxhash.Sum64(buffer[start:]))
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
	if _, err := io.ReadFull(input, content); err != nil {
		return f, fmt.Errorf("read frame of %d bytes: %s", length, err.Error())
	}
	if xxhash.Sum64(content[:length]) != binary.LittleEndian.Uint64(content[length:]) {
		return f, errors.New("frame does not match its checksum")
	}
	r := codec.NewReader(content[:length])
	f.previousTimestamp, f.timestamp = r.ReadUint(), r.ReadUint()
	for range r.ReadCount() {
		f.points = append(f.points, RestorePoint{Timestamp: r.ReadUint(), Start: time.Unix(0, r.ReadInt()).UTC(), End: time.Unix(0, r.ReadInt()).UTC()})
	}
	f.compressedEntries = r.ReadRest()
	return f, r.Finish()
}

// visitFrames calls visit for the durable frames that start below endTimestamp, and verifies that they have no gap.
func (b *Backup) visitFrames(endTimestamp uint64, visit func(*frame) error) error {
	if b.logBytes == 0 {
		return nil
	}
	file, err := os.Open(filepath.Join(b.directory, changeLogName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	remaining := &io.LimitedReader{R: file, N: b.logBytes}
	input := bufio.NewReader(remaining)
	for timestamp := b.Manifest.Timestamp; timestamp < endTimestamp; {
		f, err := readFrame(input, min(b.logBytes, maxFrameBytes))
		switch {
		case errors.Is(err, io.EOF) && remaining.N == 0:
			return nil
		case err != nil:
			return fmt.Errorf("%w: %s of %d bytes, after timestamp %d: %w", ErrDamaged, file.Name(), b.logBytes, timestamp, err)
		case f.previousTimestamp != timestamp:
			return fmt.Errorf("%w: %s continues from timestamp %d, expected %d", ErrDamaged, file.Name(), f.previousTimestamp, timestamp)
		}
		if err := visit(&f); err != nil {
			return err
		}
		timestamp = f.timestamp
	}
	return nil
}
