package storage

import (
	"bytes"
	"fmt"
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
	// checkpointKey holds the checkpoint record. Every ingestion replaces it.
	checkpointKey = rowstore.KeyLimit + "checkpoint"
	// databaseKeyLimit is above every key in the database.
	databaseKeyLimit = rowstore.KeyLimit + "\xff"
)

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
	return decodeCheckpointRecord(record, identity)
}
