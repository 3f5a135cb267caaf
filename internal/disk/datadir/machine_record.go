package datadir

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// RecordDirectoryName is the subdirectory of the cluster directory with the machine records.
const RecordDirectoryName = "directories"

// MachineRecord is what a machine knows about one instance, whatever happens to its data directory. It is a JSON file.
type MachineRecord struct {
	// Writes must stay the first field, which gives it a fixed offset.
	Writes WriteRecord `json:"writes"`
	// Locations has the directories on which the instance has joined, the latest last.
	Locations []Location `json:"locations,omitempty"`
	// SwitchWrite is that of rejoin.RecordEvidence.
	SwitchWrite rejoin.LogWrite `json:"switch_write,omitzero"`
	// DestinationPaths has each Instance.DataPath on which the instance has started as the destination
	// of a move. A cancellation removes that setting from the cluster file, and its files need erasure.
	DestinationPaths []string `json:"destination_paths,omitempty"`
	// SourcePath is the file of an earlier format from which a Reader has converted the record, or "".
	SourcePath string `json:"-"`
}

// WriteRecord is the part of a MachineRecord that changes with each acknowledgement. Its text has a fixed length within
// the file's first sector, so an update needs no free space. The fields are those of rejoin.RecordEvidence.
type WriteRecord struct {
	LastWrite  rejoin.LogWrite
	FinalFrame rejoin.Frame
}

// writeRecordPrefix precedes the text of MachineRecord.Writes in its file.
const writeRecordPrefix = `{"writes":"`

// writeRecordLength is that of the text: two digits for each byte of the fields and of the checksum.
var writeRecordLength = 2 * (binary.Size(WriteRecord{}) + 8)

// MarshalText returns the fields and their checksum, as 64-bit hexadecimal numbers.
func (w WriteRecord) MarshalText() ([]byte, error) {
	// This follows each sync of the log, and binary.Append would use reflection.
	last, fields := &w.LastWrite, make([]byte, 0, 64)
	for _, field := range [...]uint64{last.Term, last.IncarnationNumber, last.Frame.LogID, last.Frame.Number, w.FinalFrame.LogID, w.FinalFrame.Number} {
		fields = binary.BigEndian.AppendUint64(fields, field)
	}
	return hex.AppendEncode(nil, binary.BigEndian.AppendUint64(fields, xxhash.Sum64(fields))), nil
}

// UnmarshalText sets the zero value, which proves nothing, if text is torn. Another process may be overwriting it.
func (w *WriteRecord) UnmarshalText(text []byte) error {
	*w = WriteRecord{}
	data, err := hex.AppendDecode(nil, text)
	length := binary.Size(w)
	if err != nil || len(text) != writeRecordLength || binary.BigEndian.Uint64(data[length:]) != xxhash.Sum64(data[:length]) {
		return nil //nolint:nilerr // The rest of the record stays usable.
	}
	_, err = binary.Decode(data, binary.BigEndian, w)
	return err
}

// GetLatestLocation returns the zero value before the first join.
func (r *MachineRecord) GetLatestLocation() Location {
	if len(r.Locations) == 0 {
		return Location{}
	}
	return r.Locations[len(r.Locations)-1]
}

func (r *MachineRecord) getEvidence() rejoin.RecordEvidence {
	return rejoin.RecordEvidence{HasJoined: len(r.Locations) > 0, LastWrite: r.Writes.LastWrite, FinalFrame: r.Writes.FinalFrame, SwitchWrite: r.SwitchWrite}
}

// GetRecordPath returns the path of the machine record of the instance with the given Instance.Name.
func (m *Machine) GetRecordPath(instanceName string) string {
	return filepath.Join(m.getClusterDirectory(), RecordDirectoryName, fmt.Sprintf("%s-%s.record", m.ClusterID, instanceName))
}

// ReadJSONRecord decodes the file at path, with a record of instance, into target. An absent file leaves target unchanged.
func ReadJSONRecord(path string, instance *Instance, target any) error {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, target)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w; delete it once you have checked the data_directory of node %v", path, err, instance.Address)
	}
	return nil
}

// WriteMachineRecord atomically and durably replaces the file at path.
func WriteMachineRecord(path string, record MachineRecord) error {
	content, err := json.Marshal(record)
	if err = errors.Join(err, fileutil.MakeDirectory(filepath.Dir(path), DirectoryMode)); err != nil {
		return err
	}
	return fileutil.WriteFile(path, append(content, '\n'), FileMode)
}
