package history

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// A history file is fileMagic, formatVersion (4 bytes), a frame with the fileHeader as JSON, and one
// frame per chunk. A frame is a length (4 bytes), a CRC-32C of the payload (4 bytes) and the payload.
// Integers are little-endian.
const (
	fileMagic         = "PUCKHIST"
	formatVersion     = 2
	frameHeaderBytes  = 8
	maxGeneratorCount = 1 << 12
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type fileHeader struct {
	Metadata Metadata `json:"metadata"`
	// ChunkGenerators has the generator of each chunk.
	ChunkGenerators []int `json:"chunk_generators"`
}

// Save writes the history to the file at path.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("save history: %w", err)
	}
	writer := bufio.NewWriter(file)
	if err := errors.Join(h.writeFrames(writer), writer.Flush(), file.Close()); err != nil {
		return fmt.Errorf("save history %s: %w", path, err)
	}
	return nil
}

func (h *History) writeFrames(writer io.Writer) error {
	header := fileHeader{Metadata: h.Metadata}
	for _, c := range h.chunks {
		header.ChunkGenerators = append(header.ChunkGenerators, c.generator)
	}
	encodedHeader, err := json.Marshal(header)
	if err != nil {
		return err
	}
	if _, err := writer.Write(binary.LittleEndian.AppendUint32([]byte(fileMagic), formatVersion)); err != nil {
		return err
	}
	if err := writeFrame(writer, encodedHeader); err != nil {
		return err
	}
	for _, c := range h.chunks {
		if err := writeFrame(writer, c.data); err != nil {
			return err
		}
	}
	return nil
}

func writeFrame(writer io.Writer, payload []byte) error {
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
	if _, err := writer.Write(binary.LittleEndian.AppendUint32(header, crc32.Checksum(payload, checksumTable))); err != nil {
		return err
	}
	_, err := writer.Write(payload)
	return err
}

// Load reads the file that Save wrote, and verifies every checksum and record.
func Load(path string) (*History, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, fmt.Errorf("load history: %w", err)
	}
	loaded, err := Decode(data)
	if err != nil {
		return nil, fmt.Errorf("load history %s: %w", path, err)
	}
	return loaded, nil
}

func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	buffer := bytes.NewBuffer(Allocate[byte](int(info.Size()) + bytes.MinRead)[:0])
	_, err = buffer.ReadFrom(file)
	return buffer.Bytes(), err
}

// Decode parses the contents of a history file. The result shares data.
func Decode(data []byte) (*History, error) {
	header, data, err := readFileHeader(data)
	if err != nil {
		return nil, err
	}
	decoded := &History{Metadata: header.Metadata}
	for chunkIndex, generator := range header.ChunkGenerators {
		var payload []byte
		if payload, data, err = readFrame(data); err != nil {
			return nil, fmt.Errorf("chunk %d of %d: %w", chunkIndex, len(header.ChunkGenerators), err)
		}
		decoded.chunks = append(decoded.chunks, &chunk{generator: generator, data: payload})
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("%d unexpected bytes after the last chunk", len(data))
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for chunkIndex, c := range decoded.chunks {
		group.Go(func() error {
			var record Record
			return decoded.decodeChunk(chunkIndex, AllKinds, &record, func() { c.countRecord(record.Kind) })
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return decoded, nil
}

func readFileHeader(data []byte) (header fileHeader, rest []byte, err error) {
	const versionEnd = len(fileMagic) + 4
	if len(data) < versionEnd || string(data[:len(fileMagic)]) != fileMagic {
		return header, nil, errors.New("not a history file; `puckett run --history FILE` writes one")
	}
	if version := binary.LittleEndian.Uint32(data[len(fileMagic):]); version != formatVersion {
		return header, nil, fmt.Errorf("format version is %d, expected %d", version, formatVersion)
	}
	payload, rest, err := readFrame(data[versionEnd:])
	if err == nil {
		err = json.Unmarshal(payload, &header)
	}
	if err == nil {
		err = header.validateFields()
	}
	if err != nil {
		return header, nil, fmt.Errorf("header: %w", err)
	}
	return header, rest, nil
}

func (header *fileHeader) validateFields() error {
	generatorCount := header.Metadata.GeneratorCount
	if generatorCount < 1 || generatorCount > maxGeneratorCount {
		return fmt.Errorf("generator_count is %d, expected 1 to %d", generatorCount, maxGeneratorCount)
	}
	for _, shardCount := range []int{header.Metadata.ShardCount, header.Metadata.FinalShardCount} {
		if shardCount < 0 || shardCount > keyspace.SlotCount {
			return fmt.Errorf("shard_count is %d, expected 0 to %d", shardCount, keyspace.SlotCount)
		}
	}
	var generators []int
	for _, backup := range header.Metadata.Backups {
		generators = append(generators, backup.Generator)
	}
	for _, generator := range append(generators, header.ChunkGenerators...) {
		if generator < 0 || generator >= generatorCount {
			return fmt.Errorf("generator is %d, expected 0 to %d", generator, generatorCount-1)
		}
	}
	for _, initial := range header.Metadata.InitialRanges {
		if _, err := ParseKeyPattern(initial.KeyFormat, initial.Counts); err != nil {
			return err
		}
	}
	return nil
}

func readFrame(data []byte) (payload, rest []byte, err error) {
	if len(data) < frameHeaderBytes || int(binary.LittleEndian.Uint32(data)) > len(data)-frameHeaderBytes {
		return nil, nil, fmt.Errorf("file is truncated: %d bytes remain", len(data))
	}
	end := frameHeaderBytes + int(binary.LittleEndian.Uint32(data))
	payload = data[frameHeaderBytes:end:end]
	if actual, expected := crc32.Checksum(payload, checksumTable), binary.LittleEndian.Uint32(data[4:]); actual != expected {
		return nil, nil, fmt.Errorf("checksum is %08x, expected %08x", actual, expected)
	}
	return payload, data[end:], nil
}
