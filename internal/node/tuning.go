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

	"github.com/puckett-rail/puckett/internal/core/eventloop"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

// Tuning has the options of every component of a node. The zero value selects the defaults. The
// name of a switch is the yaml tag of its field.
type Tuning struct {
	Txn       txn.Options
	Replica   replica.Options
	Storage   storage.Options
	Log       wal.Options
	Transport transport.Options
	Pacing    eventloop.PacingOptions
}

// ParseTuning converts the tuning map of a cluster file. An unknown name or a bad value is an error.
func ParseTuning(switches map[string]string) (Tuning, error) {
	var tuning Tuning
	fields := tuning.getFields()
	for _, name := range slices.Sorted(maps.Keys(switches)) {
		field, found := fields[name]
		if !found {
			return Tuning{}, fmt.Errorf("tuning: unknown switch %q, expected one of %s",
				name, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if err := parseSwitch(field, switches[name]); err != nil {
			return Tuning{}, fmt.Errorf("tuning: %s is %q, %w", name, switches[name], err)
		}
	}
	if err := tuning.validate(); err != nil {
		return Tuning{}, fmt.Errorf("tuning: %w", err)
	}
	return tuning, nil
}

// getFields returns the settable field of every switch.
func (t *Tuning) getFields() map[string]reflect.Value {
	fields := map[string]reflect.Value{}
	for _, options := range reflect.ValueOf(t).Elem().Fields() {
		for description, field := range options.Fields() {
			name := description.Tag.Get("yaml")
			if name == "-" {
				continue
			}
			if _, isTaken := fields[name]; isTaken || name == "" {
				panic(fmt.Sprintf("tuning: %v.%s has the missing or duplicate name %q", options.Type(), description.Name, name))
			}
			fields[name] = field
		}
	}
	return fields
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

func (t *Tuning) validate() error {
	modes := []txn.ConcurrencyMode{txn.ConcurrencyAdaptive, txn.ConcurrencyOptimistic, txn.ConcurrencyLocking}
	if mode := t.Txn.Concurrency; mode != "" && !slices.Contains(modes, mode) {
		return fmt.Errorf("concurrency is %q, expected one of %v", mode, modes)
	}
	if size := t.Storage.MemoryBytes; size != 0 && (size < storage.MinMemoryBytes || size > storage.MaxMemoryBytes) {
		return fmt.Errorf("memory_bytes is %d, expected %d to %d", size, storage.MinMemoryBytes, storage.MaxMemoryBytes)
	}
	return nil
}
