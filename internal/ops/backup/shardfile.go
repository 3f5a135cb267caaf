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

// shardReader reads the pages of one shard file. It must be closed.
type shardReader struct {
	file    *os.File
	decoder *zstd.Decoder
	input   *bufio.Reader
	page    []byte
	rows    []wire.StoredRow
	// remainingCount is the number of rows that the manifest lists and that are unread.
	remainingCount int
}

func openShardFile(path string, expected ShardSummary) (*shardReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindowBytes))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &shardReader{file: file, decoder: decoder, input: bufio.NewReader(decoder), remainingCount: expected.RowCount + expected.OutcomeCount}, nil
}

// readRows returns the next page that has rows, or none at the end of the file. They are valid
// until the next call.
func (r *shardReader) readRows() (_ []wire.StoredRow, err error) {
	for r.rows = r.rows[:0]; len(r.rows) == 0; r.remainingCount -= len(r.rows) {
		r.page, r.rows, err = readPage(r.input, r.page, r.rows)
		if errors.Is(err, io.EOF) && r.remainingCount == 0 {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("%w: %s, with %d rows unread: %w", ErrDamaged, r.file.Name(), r.remainingCount, err)
		}
	}
	return r.rows, nil
}

func (r *shardReader) close() {
	r.decoder.Close()
	_ = r.file.Close() // The file was only read.
}

// readPage is readPairs, and checks that each value can be decoded.
func readPage(input *bufio.Reader, page []byte, rows []wire.StoredRow) ([]byte, []wire.StoredRow, error) {
	page, rows, err := readPairs(input, page, rows)
	for index := 0; index < len(rows) && err == nil; index++ {
		if row := &rows[index]; strings.HasPrefix(row.Key, keyspace.OutcomePrefix) {
			_, err = format.DecodeOutcome(row.Value)
		} else {
			_, err = format.DecodeRow(row.Value)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return page, rows, nil
}

// readPairs overwrites page and rows with the keys and values of the next page.
func readPairs(input *bufio.Reader, page []byte, rows []wire.StoredRow) ([]byte, []wire.StoredRow, error) {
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
	for r.HasMore() {
		rows = append(rows, wire.StoredRow{Key: r.ReadString(), Value: r.ReadBytes()})
	}
	return page, rows, r.Finish()
}
