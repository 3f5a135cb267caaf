package node

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

const (
	// switchTag marks a field that the cluster file sets. docs/operations.md lists these.
	switchTag = "yaml"
	// testOptionTag marks a field that only reproduces a failure or serves a test. Config.TestOptions sets it.
	testOptionTag = "test"
)

// Tuning has the options of every component of a node. The zero value selects the defaults. Each
// field of the options is a tuning switch or a test option, and switchTag or testOptionTag has its name.
// A field with the tag "derived" follows from the switch that this names.
type Tuning struct {
	Txn       txn.Options
	Replica   replica.Options
	Storage   storage.Options
	Log       wal.Options
	Transport transport.Options
}

// ParseTuning converts the tuning map of a cluster file and the test options of a node. An unknown
// name or a bad value is an error.
func ParseTuning(fileTuning, testOptions map[string]string) (Tuning, error) {
	var tuning Tuning
	if _, misplaced := SplitTuning(fileTuning); len(misplaced) > 0 {
		return Tuning{}, fmt.Errorf("tuning: a cluster file cannot set the test options %v; pass them to puckett run --tune or puckett node --test-option",
			slices.Sorted(maps.Keys(misplaced)))
	}
	err := errors.Join(setFields(tuning.getFields(switchTag), fileTuning), setFields(tuning.getFields(testOptionTag), testOptions))
	if err = errors.Join(err, tuning.validateValues()); err != nil {
		return Tuning{}, fmt.Errorf("tuning: %w", err)
	}
	tuning.deriveErasure()
	return tuning, nil
}

// SplitTuning separates the test options in values from all other names. Without other names, switches
// is nil, as in a cluster file that was read from disk.
func SplitTuning(values map[string]string) (switches, testOptions map[string]string) {
	switches, testOptions = map[string]string{}, map[string]string{}
	testFields := new(Tuning).getFields(testOptionTag)
	for name, value := range values {
		if _, isTestOption := testFields[name]; isTestOption {
			testOptions[name] = value
		} else {
			switches[name] = value
		}
	}
	if len(switches) == 0 {
		switches = nil
	}
	return switches, testOptions
}

// getFields returns the settable fields that have tag, by name.
func (t *Tuning) getFields(tag string) map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	for _, options := range reflect.ValueOf(t).Elem().Fields() {
		for description, field := range options.Fields() {
			name := description.Tag.Get(tag)
			if _, isDuplicate := fields[name]; isDuplicate || description.Tag == "" {
				panic(fmt.Sprintf("tuning: %v.%s has the missing or duplicate name %q", options.Type(), description.Name, name))
			}
			if name != "" {
				fields[name] = field
			}
		}
	}
	return fields
}

func setFields(fields map[string]reflect.Value, values map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		field, found := fields[name]
		if !found {
			return fmt.Errorf("unknown switch %q, expected one of %s", name, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if err := parseSwitch(field, values[name]); err != nil {
			return fmt.Errorf("%s is %q, %w", name, values[name], err)
		}
	}
	return nil
}

func parseSwitch(field reflect.Value, text string) error {
	switch {
	case field.Type() == reflect.TypeFor[time.Duration]():
		value, err := time.ParseDuration(text)
		if err != nil || value < 0 {
			return errors.New("expected a non-negative duration such as 50ms")
		}
		field.SetInt(int64(value))
	case field.CanInt():
		value, err := strconv.ParseUint(text, 10, field.Type().Bits()-1)
		if err != nil {
			return errors.New("expected a non-negative integer")
		}
		field.SetInt(int64(value))
	case field.Kind() == reflect.Bool:
		value, err := strconv.ParseBool(text)
		if err != nil {
			return errors.New("expected true or false")
		}
		field.SetBool(value)
	default:
		field.SetString(text)
	}
	return nil
}

func (t *Tuning) validateValues() error {
	modes := []txn.ConcurrencyMode{txn.ConcurrencyAdaptive, txn.ConcurrencyOptimistic, txn.ConcurrencyLocking}
	if mode := t.Txn.Concurrency; mode != "" && !slices.Contains(modes, mode) {
		return fmt.Errorf("concurrency is %q, expected one of %v", mode, modes)
	}
	if roundCount := t.Txn.CommitRounds; roundCount > 2 {
		return fmt.Errorf("commit_rounds is %d, expected 1 or 2", roundCount)
	}
	if erasureTime := t.Txn.ErasureTime; erasureTime != 0 && erasureTime < minErasureTime {
		return fmt.Errorf("erasure_time is %v, expected at least %v", erasureTime, minErasureTime)
	}
	if retention := t.Txn.OutcomeRetention; retention != 0 && retention < time.Second {
		return fmt.Errorf("outcome_retention is %v, expected at least 1s", retention)
	}
	if zone := t.Replica.LeaderZone; zone != "" && !slices.Contains(replica.ZoneSettings, zone) {
		return fmt.Errorf("leader_zone is %q, expected one of %v", zone, replica.ZoneSettings)
	}
	if size := t.Replica.MessageBytes; size > replica.MaxMessageDataBytes {
		return fmt.Errorf("message_bytes is %d, expected at most %d", size, replica.MaxMessageDataBytes)
	}
	if size := t.Storage.MemoryBytes; size != 0 && (size < storage.MinMemoryBytes || size > storage.MaxMemoryBytes) {
		return fmt.Errorf("memory_bytes is %d, expected %d to %d", size, storage.MinMemoryBytes, storage.MaxMemoryBytes)
	}
	return nil
}
