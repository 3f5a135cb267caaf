// Package storage implements rowstore.Store.
//
// DiskStore is the production implementation, and MemoryStore is the deterministic one for the
// simulator.
package storage

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

const maxKeyBytes = math.MaxUint16

var (
	// ErrCorrupt is wrapped by every error that reports damaged or missing files.
	ErrCorrupt = tablefile.ErrCorrupt
	// ErrIncompatible is wrapped by errors that report another identity or format version.
	ErrIncompatible = errors.New("store is incompatible")
	// ErrManifestFailure is wrapped by the error of a failed update of Pebble's manifest. Any later call but Close may
	// block permanently, and only another process can open the store again.
	ErrManifestFailure = errors.New("store cannot continue")
)

// checkKey panics if key is outside the range of row keys.
func checkKey(key string) {
	if key == "" || len(key) > maxKeyBytes || strings.HasPrefix(key, rowstore.KeyLimit) {
		// The copy keeps key from escaping to the heap in every caller.
		panic(fmt.Sprintf("storage: key %q, expected 1 to %d bytes below %q", strings.Clone(key), maxKeyBytes, rowstore.KeyLimit))
	}
}

func checkCanBeginCheckpoint(store rowstore.Store, checkpoint rowstore.Checkpoint) {
	if store.IsCheckpointing() {
		panic(fmt.Sprintf("storage: begin checkpoint at index %d while another is in progress", checkpoint.Index))
	}
}

func checkCanInstall(writer rowstore.StateTransferWriter, checkpoint rowstore.Checkpoint) {
	if !writer.IsStaged() {
		panic(fmt.Sprintf("storage: install state transfer at index %d before it is staged", checkpoint.Index))
	}
}
