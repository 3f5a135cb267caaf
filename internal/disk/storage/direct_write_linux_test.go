package storage

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/disk/uncached"
)

// directWriteCounter counts the bytes that are written with O_DIRECT.
type directWriteCounter struct {
	vfs.FS
	byteCount atomic.Int64
}

type countedFile struct {
	vfs.File
	counter *directWriteCounter
}

func (c *directWriteCounter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	return countedFile{file, c}, err
}

func (f countedFile) Write(data []byte) (int, error) {
	if flags, err := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); err == nil && flags&unix.O_DIRECT != 0 {
		f.counter.byteCount.Add(int64(len(data)))
	}
	return f.File.Write(data)
}

func TestCheckpointBypassesThePageCacheUnlessLookupsReadTheTables(t *testing.T) {
	const rowCount = 4000
	counter := &directWriteCounter{FS: vfs.Default}
	config := Config{FS: counter, Directory: t.TempDir(), Identity: "test 0.0"}
	probe, err := vfs.Default.Create(config.Directory+"/probe", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	isSupported := uncached.SetDirect(probe, true)
	if requireNoError(t, probe.Close()); !isSupported {
		t.Skip("the file system has no direct I/O")
	}
	store := openStore(t, config)
	defer func() { requireNoError(t, store.Close()) }()
	random, values := rand.NewChaCha8([32]byte{}), map[string]string{}
	for round, expectsDirectWrites := range []bool{true, false, true} {
		for index := range rowCount {
			key, value := fmt.Sprintf("order/%d/%06d", round, index), make([]byte, 200)
			_, _ = random.Read(value)
			store.Put(key, value)
			values[key] = string(value)
		}
		for index := 0; !expectsDirectWrites && index < 2*rowCount/rowsPerDiskRead; index++ {
			key := fmt.Sprintf("order/0/%06d", index)
			checkValue(t, store, key, values[key])
		}
		writeUnpacedCheckpoint(t, store)
		if byteCount := counter.byteCount.Swap(0); (byteCount > 0) != expectsDirectWrites {
			t.Errorf("checkpoint %d wrote %d bytes directly, expected direct writes: %t", round, byteCount, expectsDirectWrites)
		}
	}
	for key, value := range values {
		checkValue(t, store, key, value)
	}
}
