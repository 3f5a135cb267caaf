package migrate

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
)

// The files that format 4 had in place of a machine record, after the result of getRecordPrefix.
const (
	// historySuffix names a JSON array of historyEntry, the latest last. Its deletion overrode all other files.
	historySuffix = "json"
	// lastWriteSuffix names the recovery epoch, incarnation number, log ID and frame number of a write, and their checksum.
	lastWriteSuffix = "last-write"
	// tokenLogSuffix names a list of former stop tokens. It exposed only copies that lack the last write too.
	tokenLogSuffix = "token-log"
	// destinationsSuffix names MachineRecord.DestinationPaths as JSON.
	destinationsSuffix = "json.destinations"
)

type historyEntry struct {
	datadir.Location
	// Number rises with each entry.
	Number int `json:"number"`
}

func getRecordPrefix(machine *datadir.Machine, instance *datadir.Instance) string {
	path := machine.GetRecordPath(instance.Name)
	return strings.TrimSuffix(path, filepath.Ext(path)) + "."
}

// ReadMachineRecord implements datadir.Reader.
func (r Reader) ReadMachineRecord(machine *datadir.Machine, instance *datadir.Instance, directory string) (record datadir.MachineRecord, _ error) {
	prefix := getRecordPrefix(machine, instance)
	var history []historyEntry
	if err := datadir.ReadJSONRecord(prefix+historySuffix, instance, &history); err != nil {
		return record, err
	}
	if len(history) > 0 {
		record = convertHistory(machine, instance, history, directory)
	} else if err := datadir.ReadJSONRecord(machine.GetRecordPath(instance.Name), instance, &record); err != nil {
		return record, err
	}
	if len(record.DestinationPaths) == 0 {
		_ = datadir.ReadJSONRecord(prefix+destinationsSuffix, instance, &record.DestinationPaths) // Only an erasure needs them.
	}
	// Without its history, a valid write record means that the operator has overridden the evidence.
	isUpgrade := len(history) > 0 || len(record.Locations) == 0 && hasEarlierFormat(machine, directory)
	if isUpgrade && record.Writes.LastWrite == (rejoin.LogWrite{}) && readLastWrite(prefix+lastWriteSuffix) == (rejoin.LogWrite{}) {
		record.Writes.LastWrite = readLoggedElection(machine, instance)
	}
	return record, nil
}

// hasEarlierFormat reports whether directory or its log precedes datadir.BaseFormat. The manifest of a later
// format does not show that an earlier log was restored.
func hasEarlierFormat(machine *datadir.Machine, directory string) bool {
	logVersion, err := readLogFormat(directory)
	return err == nil && logVersion < datadir.BaseFormat || machine.FindManifest(directory).FormatVersion < datadir.BaseFormat
}

func convertHistory(machine *datadir.Machine, instance *datadir.Instance, history []historyEntry, directory string) datadir.MachineRecord {
	prefix := getRecordPrefix(machine, instance)
	record := datadir.MachineRecord{Writes: datadir.WriteRecord{LastWrite: readLastWrite(prefix + lastWriteSuffix)}, SourcePath: prefix + historySuffix}
	candidates := []string{directory}
	for _, entry := range slices.Backward(history) {
		record.Locations = slices.Insert(record.Locations, 0, entry.Location)
		candidates = append(candidates, machine.ResolvePath(entry.Path))
	}
	token := readLine(prefix + stopTokenFileName)
	for _, candidate := range candidates {
		if token != "" && readLine(filepath.Join(candidate, stopTokenFileName)) == token {
			record.Writes.FinalFrame = datadir.FindLastWrite(instance.Address, candidate).Frame
			break
		}
	}
	// The numbers show which files an instance has left, but not its first write after the switch. So for a directory
	// with a lower number, the record has a write that every log lacks. Such a start is refused, and saves no record.
	latest := history[len(history)-1]
	if len(history) > 1 && readNumber(filepath.Join(directory, numberFileName)) < latest.Number && hasJoinedLog(instance, directory) {
		record.SwitchWrite = rejoin.LogWrite{IncarnationNumber: math.MaxUint64}
		record.Writes.LastWrite = record.SwitchWrite
	}
	return record
}

// hasJoinedLog reports whether an earlier release has completed a handshake on the log in directory.
func hasJoinedLog(instance *datadir.Instance, directory string) bool {
	manifest, err := datadir.ReadManifest(directory)
	return err == nil && manifest.FormatVersion < datadir.BaseFormat && datadir.FindLastWrite(instance.Address, directory).IncarnationNumber > 0
}

// readLastWrite returns the zero value if the file is absent, unreadable or torn.
func readLastWrite(path string) (write rejoin.LogWrite) {
	const fieldsLength = 4*len("0123456789abcdef ") - 1
	content, _ := os.ReadFile(path) // Empty content fails the scan.
	var recoveryEpoch format.RecoveryEpoch
	var checksum uint64
	_, err := fmt.Sscanf(string(content), "%x %x %x %x %x", &recoveryEpoch, &write.IncarnationNumber, &write.Frame.LogID, &write.Frame.Number, &checksum)
	if err != nil || len(content) < fieldsLength || checksum != xxhash.Sum64(content[:fieldsLength]) {
		return rejoin.LogWrite{}
	}
	write.Term = recoveryEpoch.GetFirstTerm()
	return write
}
