package tablefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
)

const tableName = "1.sst"

var shouldWriteFixture = flag.Bool("write-fixture", false, "write the files in testdata")

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func drawBytes(random *rand.Rand, length int, alphabet string) []byte {
	data := make([]byte, length)
	for index := range data {
		if data[index] = byte(random.Uint32()); alphabet != "" {
			data[index] = alphabet[random.IntN(len(alphabet))]
		}
	}
	return data
}

func drawUUID(random *rand.Rand) string { return uuid.UUID(drawBytes(random, 16, "")).String() }

// rowShape draws the row with a number. A nil value is a tombstone.
type rowShape struct {
	drawRow func(random *rand.Rand, number int) (key string, value []byte)
	// maxRowBytes is the expected size of a row in a file, with about 5% to spare.
	maxRowBytes float64
}

var rowShapes = map[string]rowShape{
	"outcomes": {func(random *rand.Rand, number int) (string, []byte) {
		value := binary.LittleEndian.AppendUint64(binary.AppendUvarint([]byte{1}, uint64(1e8+number)), random.Uint64())
		return fmt.Sprintf("\xff01a2fcb7-%04x-7%s", number/8, drawUUID(random)[15:]), value
	}, 21},
	"counters": {func(random *rand.Rand, _ int) (string, []byte) {
		return fmt.Sprint("w/", random.IntN(1e6)), append(binary.AppendVarint([]byte{2, 5, 1}, 1e6-random.Int64N(5e4)), 0, 0)
	}, 5.5},
	"random UUIDs with text": {func(random *rand.Rand, _ int) (string, []byte) {
		return "order/{" + drawUUID(random) + "}", drawBytes(random, 100, "0123456789 /wrs")
	}, 73},
	"UUIDs in upper case with JSON": {func(random *rand.Rand, _ int) (string, []byte) {
		return strings.ToUpper(drawUUID(random)), fmt.Appendf(nil, `{"wallet":"w/%d","amount":%d,"currency":"EUR","status":"confirmed"}`, random.IntN(1e7), random.IntN(1e4))
	}, 32.5},
	"keys that are prefixes of others, and tombstones": {func(random *rand.Rand, _ int) (string, []byte) {
		return string(drawBytes(random, 1+random.IntN(14), "\x00\x01a0")), [][]byte{nil, {}, {0}, drawBytes(random, random.IntN(30), "\x00x")}[random.IntN(4)]
	}, 5},
	"long binary rows": {func(random *rand.Rand, number int) (string, []byte) {
		if number%1000 == 0 {
			return fmt.Sprint(number), drawBytes(random, 300<<10, "")
		}
		return string(drawBytes(random, 1+random.IntN(200), "")), drawBytes(random, random.IntN(200), "")
	}, 530},
}

// buildTable returns Pebble's uncompressed table of up to rowCount rows.
func buildTable(tb testing.TB, shape rowShape, rowCount, blockBytes int) []byte {
	random, rows, fs := rand.New(rand.NewPCG(1, uint64(rowCount))), map[string][]byte{}, vfs.NewMem()
	for number := range rowCount {
		key, value := shape.drawRow(random, number)
		rows[key] = value
	}
	file, err := fs.Create(tableName, vfs.WriteCategoryUnspecified)
	requireNoError(tb, err)
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
		BlockSize: blockBytes, BlockRestartInterval: RestartInterval, Compression: sstable.NoCompression, TableFormat: sstable.TableFormatPebblev4,
	})
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if rows[key] == nil {
			requireNoError(tb, table.Delete([]byte(key)))
		} else {
			requireNoError(tb, table.Set([]byte(key), rows[key]))
		}
	}
	requireNoError(tb, table.Close())
	content, err := readFile(fs)
	requireNoError(tb, err)
	return content
}

func readFile(fs vfs.FS) ([]byte, error) {
	file, err := fs.Open(tableName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The buffer is large, so that few blocks are read in parts.
	content := bytes.NewBuffer(make([]byte, 0, 1<<20))
	_, err = content.ReadFrom(file)
	return content.Bytes(), err
}

func writeFile(tb testing.TB, fs vfs.FS, content []byte, writeBytes int) {
	file, err := fs.Create(tableName, vfs.WriteCategoryUnspecified)
	requireNoError(tb, err)
	// A file may modify the argument of Write.
	for part := range slices.Chunk(bytes.Clone(content), writeBytes) {
		_, err := file.Write(part)
		requireNoError(tb, err)
	}
	requireNoError(tb, errors.Join(file.SyncData(), file.Sync(), file.Close()))
}

// compressTable returns the file of table, after it has verified the round trip.
func compressTable(tb testing.TB, table []byte, writeBytes int) []byte {
	tb.Helper()
	fs := vfs.NewMem()
	writeFile(tb, FS{fs}, table, writeBytes)
	if actual, err := readFile(FS{fs}); err != nil || !bytes.Equal(actual, table) {
		tb.Fatalf("a table of %d bytes reads back as %d other bytes, with error %v", len(table), len(actual), err)
	}
	if info, err := (FS{fs}).Stat(tableName); err != nil || info.Size() != int64(len(table)) {
		tb.Fatalf("Stat returned %+v and error %v, expected %d bytes", info, err, len(table))
	}
	file, err := readFile(fs)
	requireNoError(tb, err)
	return file
}

func decompressFile(tb testing.TB, file []byte) ([]byte, error) {
	fs := vfs.NewMem()
	writeFile(tb, fs, file, len(file)+1)
	return readFile(FS{fs})
}

func TestTablesShrinkAndReadBack(t *testing.T) {
	const rowCount = 10000
	for name, shape := range rowShapes {
		compressTable(t, buildTable(t, shape, rowCount, 300), 1<<20)
		table := buildTable(t, shape, rowCount, 16<<10)
		file := compressTable(t, table, 4096)
		if !bytes.Equal(compressTable(t, table, 997), file) {
			t.Errorf("%s: the file depends on the size of the writes", name)
		}
		rowBytes := float64(len(file)) / rowCount
		if t.Logf("%s: %.1f bytes a row", name, rowBytes); rowBytes > shape.maxRowBytes {
			t.Errorf("%s: a row has %.1f bytes, expected at most %.1f", name, rowBytes, shape.maxRowBytes)
		}
	}
}

func TestReadAtAnyRange(t *testing.T) {
	table, fs, random := buildTable(t, rowShapes["outcomes"], 500, 1000), FS{vfs.NewMem()}, rand.New(rand.NewPCG(1, 2))
	writeFile(t, fs, table, 4096)
	file, err := fs.Open(tableName)
	requireNoError(t, err)
	defer file.Close()
	for range 2000 {
		offset, length := random.IntN(len(table)+10), 1+random.IntN(3000)
		actual, expected := make([]byte, length), make([]byte, length)
		actualCount, actualErr := file.ReadAt(actual, int64(offset))
		expectedCount, expectedErr := bytes.NewReader(table).ReadAt(expected, int64(offset))
		if actualCount != expectedCount || !errors.Is(actualErr, expectedErr) || !bytes.Equal(actual, expected) {
			t.Fatalf("ReadAt of %d bytes at %d returned %d bytes and error %v, expected %d bytes of the table and %v", length, offset, actualCount, actualErr, expectedCount, expectedErr)
		}
	}
}

func TestWriteAfterSyncFails(t *testing.T) {
	file, err := FS{vfs.NewMem()}.Create(tableName, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	defer file.Close()
	requireNoError(t, file.Sync())
	if _, err := io.WriteString(file, "x"); !errors.Is(err, errFinished) {
		t.Errorf("Write returned %v, expected %v", err, errFinished)
	}
}

// TestDamageIsReportedOrChangesTheTable relies on Pebble's checksums, and on the size in its manifest, for a table that differs.
func TestDamageIsReportedOrChangesTheTable(t *testing.T) {
	table := buildTable(t, rowShapes["UUIDs in upper case with JSON"], 60, 4096)
	file := compressTable(t, table, 4096)
	indexOffset := len(file) - footerBytes - int(binary.LittleEndian.Uint64(file[len(file)-footerBytes+wordBytes:]))
	for offset := range file {
		damaged := bytes.Clone(file)
		damaged[offset] ^= 1 << (offset % 8)
		actual, err := decompressFile(t, damaged)
		if err != nil && !errors.Is(err, ErrCorrupt) || err == nil && offset >= indexOffset && len(actual) == len(table) {
			t.Errorf("damage at offset %d of %d gives %d bytes and error %v, expected ErrCorrupt", offset, len(file), len(actual), err)
		}
	}
}

// TestFixtureReads fails if the stored format has changed. Pebble's writer and the encoder may change freely.
func TestFixtureReads(t *testing.T) {
	const tablePath, filePath = "testdata/format-5.table", "testdata/format-5.file"
	if *shouldWriteFixture {
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(rowShapes)), func(name string) bool { return name == "long binary rows" })
		table := buildTable(t, rowShape{drawRow: func(random *rand.Rand, number int) (string, []byte) {
			key, value := rowShapes[names[number%len(names)]].drawRow(random, number)
			return fmt.Sprint(number%len(names), strings.Repeat("long", number/740*20), key), value
		}}, 750, 8<<10)
		requireNoError(t, errors.Join(os.WriteFile(tablePath, table, 0o600), os.WriteFile(filePath, compressTable(t, table, 4096), 0o600)))
	}
	expected, tableErr := os.ReadFile(tablePath)
	file, fileErr := os.ReadFile(filePath)
	requireNoError(t, errors.Join(tableErr, fileErr))
	for _, content := range [][]byte{file, expected} {
		if actual, err := decompressFile(t, content); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("a file of %d bytes reads as %d bytes with error %v, expected those of %s", len(content), len(actual), err, tablePath)
		}
	}
}

// addSampleBlocks adds the start of a table of each shape.
func addSampleBlocks(f *testing.F, add func(data []byte)) {
	f.Helper()
	for _, name := range slices.Sorted(maps.Keys(rowShapes)) {
		if table := buildTable(f, rowShapes[name], 40, 2048); len(table) < 64<<10 {
			add(table)
		}
	}
}

func FuzzBlockRoundTrip(f *testing.F) {
	addSampleBlocks(f, func(data []byte) { f.Add(data) })
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoder blockEncoder
		var decoder blockDecoder
		for {
			frame, blockBytes, err := encoder.appendFrame(nil, data)
			if err != nil {
				return
			}
			block := make([]byte, blockBytes)
			if err := decoder.decodeFrame(block, frame); err != nil || !bytes.Equal(block, data[:blockBytes]) {
				t.Fatalf("block %x reads back as %x with error %v", data[:blockBytes], block, err)
			}
			data = data[blockBytes:]
		}
	})
}

// FuzzRowsRoundTrip reaches valid blocks, which mutated bytes seldom are. Each line is a key, a space and a value.
func FuzzRowsRoundTrip(f *testing.F) {
	f.Add("a 1\nab \nb0-9f 0123456789012345678901234\nb0-a0\nb1-a0 x", uint16(40))
	f.Fuzz(func(t *testing.T, text string, blockBytes uint16) {
		lines := strings.Split(text, "\n")
		table := buildTable(t, rowShape{drawRow: func(_ *rand.Rand, number int) (string, []byte) {
			if key, value, hasValue := strings.Cut(lines[number%len(lines)], " "); hasValue {
				return fmt.Sprint(key, number/len(lines)), []byte(value)
			}
			return "k" + lines[number%len(lines)], nil
		}}, 500, 1+int(blockBytes))
		if _, _, err := new(blockEncoder).appendFrame(nil, table); err != nil {
			t.Fatalf("the first block of the table has no frame: %v", err)
		}
		compressTable(t, table, 4096)
	})
}

func FuzzDecodeFrame(f *testing.F) {
	addSampleBlocks(f, func(data []byte) {
		frame, blockBytes, err := new(blockEncoder).appendFrame(nil, data)
		requireNoError(f, err)
		f.Add(frame, uint16(blockBytes))
	})
	f.Fuzz(func(t *testing.T, frame []byte, blockBytes uint16) {
		const guard = "guard"
		memory := append(make([]byte, blockBytes), guard...)
		_ = new(blockDecoder).decodeFrame(memory[:blockBytes], frame) // Pebble's checksum rejects the blocks that this does not.
		if actual := string(memory[blockBytes:]); actual != guard {
			t.Fatalf("the memory after a block of %d bytes is %q, expected %q", blockBytes, actual, guard)
		}
	})
}
