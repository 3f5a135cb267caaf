package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// FormatVersion is the version of the files of a DiskStore.
const FormatVersion = 1

const (
	// minKey is the lowest row key.
	minKey = "\x00"
	// Large metadata is split into rows of metadataChunkBytes, and the checkpoint record has only the remainder. Pebble keeps
	// several copies of the block that it writes, and a compaction one block of each input, outside the memory budget.
	metadataChunkBytes = 128 << 10
	// metadataChunkPrefix is followed by a chunk's index.
	metadataChunkPrefix = rowstore.KeyLimit + "body"
	// checkpointKey holds the checkpoint record. Every ingestion replaces it.
	checkpointKey = rowstore.KeyLimit + "checkpoint"
	// databaseKeyLimit is above every key in the database.
	databaseKeyLimit = rowstore.KeyLimit + "\xff"
)

func encodeChunkKey(index int) string {
	return string(binary.BigEndian.AppendUint32([]byte(metadataChunkPrefix), uint32(index)))
}

// writeCheckpoint follows all rows, and syncs the last table. It replaces the chunks of previous.
func (w *tableWriter) writeCheckpoint(identity string, checkpoint, previous rowstore.Checkpoint) error {
	chunkCount := len(checkpoint.Metadata) / metadataChunkBytes
	for index := range max(chunkCount, len(previous.Metadata)/metadataChunkBytes) {
		var chunk []byte
		if index < chunkCount {
			chunk, checkpoint.Metadata = checkpoint.Metadata[:metadataChunkBytes], checkpoint.Metadata[metadataChunkBytes:]
		}
		if err := w.writeRow(encodeChunkKey(index), chunk, chunk == nil); err != nil {
			return err
		}
	}
	if err := w.writeRow(checkpointKey, encodeCheckpointRecord(identity, checkpoint), false); err != nil {
		return err
	}
	return w.closeTable()
}

func encodeCheckpointRecord(identity string, checkpoint rowstore.Checkpoint) []byte {
	record := codec.AppendUint(nil, FormatVersion)
	record = codec.AppendBytes(record, identity)
	record = codec.AppendUint(record, checkpoint.Index)
	record = codec.AppendUint(record, checkpoint.Term)
	return codec.AppendBytes(record, checkpoint.Metadata)
}

func decodeCheckpointRecord(record []byte, expectedIdentity string) (rowstore.Checkpoint, error) {
	reader := codec.NewReader(record)
	if version := reader.ReadUint(); version != FormatVersion {
		return rowstore.Checkpoint{}, fmt.Errorf("%w: format version is %d, expected %d", ErrIncompatible, version, FormatVersion)
	}
	identity := reader.ReadString()
	checkpoint := rowstore.Checkpoint{Index: reader.ReadUint(), Term: reader.ReadUint(), Metadata: bytes.Clone(reader.ReadBytes())}
	if err := reader.Finish(); err != nil {
		return rowstore.Checkpoint{}, fmt.Errorf("%w: checkpoint record of %d bytes: %w", ErrCorrupt, len(record), err)
	}
	// A later format extends an identity after a comma, and a store keeps the shorter one until its next checkpoint.
	if identity != expectedIdentity && !strings.HasPrefix(expectedIdentity, identity+",") {
		return rowstore.Checkpoint{}, fmt.Errorf("%w: it belongs to %q, expected %q", ErrIncompatible, identity, expectedIdentity)
	}
	return checkpoint, nil
}

// readCheckpoint returns the checkpoint of the state that an unbounded iterator reads. Only an
// empty database has no checkpoint record.
func readCheckpoint(iterator *pebble.Iterator, identity string) (rowstore.Checkpoint, error) {
	if !iterator.Last() {
		return rowstore.Checkpoint{}, iterator.Error()
	}
	if lastKey := iterator.Key(); string(lastKey) != checkpointKey {
		return rowstore.Checkpoint{}, fmt.Errorf("%w: last key is %q, expected the checkpoint record", ErrCorrupt, lastKey)
	}
	record, err := iterator.ValueAndErr()
	if err != nil {
		return rowstore.Checkpoint{}, err
	}
	checkpoint, err := decodeCheckpointRecord(record, identity)
	if err != nil {
		return rowstore.Checkpoint{}, err
	}
	var parts [][]byte
	for isValid := iterator.SeekGE([]byte(metadataChunkPrefix)); isValid && string(iterator.Key()) != checkpointKey; isValid = iterator.Next() {
		chunk, err := iterator.ValueAndErr()
		if err != nil {
			return rowstore.Checkpoint{}, err
		}
		if expectedKey := encodeChunkKey(len(parts)); string(iterator.Key()) != expectedKey || len(chunk) != metadataChunkBytes {
			return rowstore.Checkpoint{}, fmt.Errorf("%w: metadata chunk %q has %d bytes, expected %q with %d", ErrCorrupt, iterator.Key(), len(chunk), expectedKey, metadataChunkBytes)
		}
		parts = append(parts, bytes.Clone(chunk))
	}
	if len(parts) > 0 {
		checkpoint.Metadata = slices.Concat(append(parts, checkpoint.Metadata)...)
	}
	return checkpoint, iterator.Error()
}
