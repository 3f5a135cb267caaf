package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Each part of a shard is a zstd stream of length-prefixed pages. A page is a sequence of length-prefixed
// keys and values in the stored format, in key order.

// compressionWindowBytes limits the memory of each of the concurrent encoders and decoders.
const compressionWindowBytes = 256 << 10

// pageEncoder builds one part of a shard. Its content is complete once compressor is closed.
type pageEncoder struct {
	compressor             *zstd.Encoder
	content                bytes.Buffer
	page, frame            []byte
	rowCount, outcomeCount int
}

func newPageEncoder() (e *pageEncoder, err error) {
	e = &pageEncoder{}
	e.compressor, err = zstd.NewWriter(&e.content, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(compressionWindowBytes))
	return e, err
}

func (e *pageEncoder) addPage(rows []wire.StoredRow) error {
	e.page = e.page[:0]
	for _, row := range rows {
		e.page = codec.AppendBytes(codec.AppendBytes(e.page, row.Key), row.Value)
		if strings.HasPrefix(row.Key, keyspace.OutcomePrefix) {
			e.outcomeCount++
		} else {
			e.rowCount++
		}
	}
	e.frame = codec.AppendBytes(e.frame[:0], e.page)
	_, err := e.compressor.Write(e.frame)
	return cmp.Or(err, e.compressor.Flush())
}

// shardReader reads the pages of one shard. It must be closed.
type shardReader struct {
	description string
	parts       io.ReadCloser
	decoder     *zstd.Decoder
	input       *bufio.Reader
	page        []byte
	rows        []wire.StoredRow
	// remainingCount is the number of rows that the manifest lists and that are unread.
	remainingCount int
}

func (g *backupSet) openShard(ctx context.Context, manifest *Manifest, shard keyspace.ShardID) (*shardReader, error) {
	parts := g.openParts(ctx, manifest.getShardParts(shard))
	decoder, err := zstd.NewReader(parts, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(compressionWindowBytes))
	if err != nil {
		return nil, errors.Join(err, parts.Close())
	}
	return &shardReader{
		description: fmt.Sprintf("shard %d in %s", shard, g.getPath(g.directory)), parts: parts, decoder: decoder, input: bufio.NewReader(decoder),
		remainingCount: manifest.Shards[shard].RowCount + manifest.Shards[shard].OutcomeCount,
	}, nil
}

// readRows returns the next page that has rows, or none at the end of the shard. They are valid
// until the next call.
func (r *shardReader) readRows() (_ []wire.StoredRow, err error) {
	for r.rows = r.rows[:0]; len(r.rows) == 0; r.remainingCount -= len(r.rows) {
		r.page, r.rows, err = readPage(r.input, r.page, r.rows)
		if errors.Is(err, io.EOF) && r.remainingCount == 0 {
			return nil, nil
		} else if err != nil {
			return nil, wrapDamage(fmt.Sprintf("%s, with %d rows unread", r.description, r.remainingCount), err)
		}
	}
	return r.rows, nil
}

func (r *shardReader) close() {
	r.decoder.Close()
	_ = r.parts.Close() // They were only read.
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
	if err := readExactly(input, page); err != nil {
		return nil, nil, fmt.Errorf("read page of %d bytes: %w", length, err)
	}
	r := codec.NewReader(page)
	for r.HasMore() {
		rows = append(rows, wire.StoredRow{Key: r.ReadString(), Value: r.ReadBytes()})
	}
	return page, rows, r.Finish()
}
