package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// A shard file is a zstd stream of length-prefixed pages. A page is a sequence of length-prefixed
// keys and values in the stored format, in key order.

// compressionWindowBytes limits the memory of each of the concurrent encoders and decoders.
const compressionWindowBytes = 256 << 10

// writeShardFile creates a synced file from the pages that produce passes to writePage.
func writeShardFile(path string, produce func(writePage func([]wire.StoredRow) error) error) (summary ShardSummary, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	digest := sha256.New()
	encoder, err := zstd.NewWriter(io.MultiWriter(file, digest), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindowBytes))
	if err != nil {
		return summary, err
	}
	var page, frame []byte
	err = produce(func(rows []wire.StoredRow) error {
		page = page[:0]
		for _, row := range rows {
			page = codec.AppendBytes(codec.AppendBytes(page, row.Key), row.Value)
			if strings.HasPrefix(row.Key, keyspace.OutcomePrefix) {
				summary.OutcomeCount++
			} else {
				summary.RowCount++
			}
		}
		frame = codec.AppendBytes(frame[:0], page)
		_, err := encoder.Write(frame)
		return err
	})
	if err := errors.Join(err, encoder.Close()); err != nil {
		return summary, err
	}
	summary.SHA256 = hex.EncodeToString(digest.Sum(nil))
	if summary.ByteCount, err = file.Seek(0, io.SeekCurrent); err != nil {
		return summary, err
	}
	return summary, file.Sync()
}

func verifyShardFile(path string, expected ShardSummary) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", ErrDamaged, path)
	} else if err != nil {
		return err
	}
	defer file.Close()
	digest := sha256.New()
	byteCount, err := io.Copy(digest, file)
	switch {
	case err != nil:
		return err
	case byteCount != expected.ByteCount:
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, path, byteCount, expected.ByteCount)
	case hex.EncodeToString(digest.Sum(nil)) != expected.SHA256:
		return fmt.Errorf("%w: %s does not match its SHA-256 in the manifest", ErrDamaged, path)
	}
	return nil
}

// readShardFile calls visit for each row, which is valid only during the call.
func readShardFile(path string, expected ShardSummary, visit func(wire.StoredRow) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindowBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	input := bufio.NewReader(decoder)
	var page []byte
	var rows []wire.StoredRow
	for remainingCount := expected.RowCount + expected.OutcomeCount; ; remainingCount -= len(rows) {
		page, rows, err = readPage(input, page, rows)
		if errors.Is(err, io.EOF) && remainingCount == 0 {
			return nil
		} else if err != nil {
			return fmt.Errorf("%w: %s, with %d rows unread: %w", ErrDamaged, path, remainingCount, err)
		}
		for _, row := range rows {
			if err := visit(row); err != nil {
				return err
			}
		}
	}
}

// readPage overwrites page and rows with the next page, and checks that each value can be decoded.
func readPage(input *bufio.Reader, page []byte, rows []wire.StoredRow) ([]byte, []wire.StoredRow, error) {
	length, err := binary.ReadUvarint(input)
	if err != nil {
		return nil, nil, err
	}
	if length > wire.MaxMessageBytes {
		return nil, nil, fmt.Errorf("page has %d bytes, the limit is %d", length, wire.MaxMessageBytes)
	}
	page, rows = codec.Resize(page, int(length)), rows[:0]
	if _, err := io.ReadFull(input, page); err != nil {
		return nil, nil, fmt.Errorf("read page of %d bytes: %s", length, err.Error())
	}
	r := codec.NewReader(page)
	for r.HasMore() && err == nil {
		row := wire.StoredRow{Key: r.ReadString(), Value: r.ReadBytes()}
		if strings.HasPrefix(row.Key, keyspace.OutcomePrefix) {
			_, err = format.DecodeOutcome(row.Value)
		} else {
			_, err = format.DecodeRow(row.Value)
		}
		rows = append(rows, row)
	}
	if err != nil {
		return nil, nil, err
	}
	return page, rows, r.Finish()
}
