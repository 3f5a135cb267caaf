// Package cost measures the work and memory that a request implies, in bytes. A leader handles about a GiB of them a second.
//
// The cost of a request is its encoded size, and:
//
//	Meter.GetBytes   its keys, also those that a list of candidates abbreviates, and its units
//	GetRowBytes      each value that it loads, searches or logs
//	MeasureResult    its outcome, in the memory of an API server; GetStoredResultBytes on the shard that has recorded it
//
// Each part omits what a usual purchase has, which the limits on the number of requests cover. The measure follows the
// fields of kv.OperationDescriptor and the values that the lock table loads, so a new operation has a cost without an
// entry here. See journal/request-cost.md.
package cost

import "github.com/puckett-rail/puckett/kv"

const (
	// KeyBytes is the cost of a key's lock entry and claim. It includes as many bytes of the row.
	KeyBytes = 256
	// UnitBytes is the cost of evaluating, or of returning, one unit of a bit operation.
	UnitBytes = 16
	// A request has freeKeyCount keys and freeUnitCount units without cost, and each key freePrefixBytes.
	freeKeyCount, freeUnitCount, freePrefixBytes = 64, 64, 64
	// selectionBytes is the memory of a kv.Selection without its key and units.
	selectionBytes = 64
)

// Meter sums the cost that the operations and reads of one request have beyond their encoding. The zero value is empty.
type Meter struct{ keyCount, unitCount, prefixBytes int }

// AddKeys counts keys that the request has in full.
func (m *Meter) AddKeys(keyCount int) { m.keyCount += keyCount }

// AddOperation counts the keys and units of operation.
func (m *Meter) AddOperation(operation *kv.Operation) {
	if m.keyCount++; operation.Kind.HasField(kv.FieldBits | kv.FieldCandidates) {
		m.addArguments(operation)
	}
}

func (m *Meter) addArguments(operation *kv.Operation) {
	keys, laterKeyCount := operation.GetKeyList(), -1
	for range keys.ListSuffixes() {
		laterKeyCount++
	}
	m.keyCount += laterKeyCount
	m.prefixBytes += laterKeyCount * max(len(keys.Prefix)-freePrefixBytes, 0)
	m.unitCount += countUnits(operation)
}

func countUnits(operation *kv.Operation) (unitCount int) {
	if !operation.Kind.HasField(kv.FieldBits) {
		return 0
	}
	bits := operation.GetBits()
	for range bits.ListUnits() {
		unitCount++
	}
	return unitCount + bits.Count
}

// GetBytes returns the cost of all that has been added.
func (m *Meter) GetBytes() int {
	return GetKeyBytes(m.keyCount) + GetUnitBytes(m.unitCount) + m.prefixBytes
}

// MeasureOperations returns the Meter.GetBytes of operations.
func MeasureOperations(operations []kv.Operation) int {
	var meter Meter
	for index := range operations {
		meter.AddOperation(&operations[index])
	}
	return meter.GetBytes()
}

// GetKeyBytes returns the cost of the keys of a request that has keyCount.
func GetKeyBytes(keyCount int) int { return KeyBytes * max(keyCount-freeKeyCount, 0) }

// GetUnitBytes returns the cost of the units of a request that has unitCount.
func GetUnitBytes(unitCount int) int { return UnitBytes * max(unitCount-freeUnitCount, 0) }

// GetRowBytes returns the cost of loading, searching and logging a value of valueBytes.
func GetRowBytes(valueBytes int) int { return max(valueBytes-KeyBytes, 0) }

// GetSelectionBytes returns the cost of a kv.Selection with a key of keyBytes and unitCount units.
func GetSelectionBytes(keyBytes, unitCount int) int {
	return selectionBytes + keyBytes + UnitBytes*unitCount
}

// GetStoredResultBytes returns the cost of answering with a recorded outcome of valueBytes, in which a unit takes about two.
func GetStoredResultBytes(valueBytes int) int { return GetRowBytes(valueBytes) * UnitBytes / 2 }

// MeasureResult returns the cost of the selections of outcome.
func MeasureResult(outcome *kv.Outcome) (byteCount int) {
	for _, selection := range outcome.Selections {
		byteCount += GetSelectionBytes(len(selection.Key), len(selection.Units))
	}
	return byteCount
}
