package catalog

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Settings apply to all hosts.
type Settings struct {
	// Tuning is that of the data nodes' cluster file.
	Tuning map[string]string `json:"tuning,omitempty"`
	// ReplaceAfter is how long a replica stays excluded before it is replaced. Only a managed cluster replaces any.
	ReplaceAfter time.Duration `json:"replace_after"`
	// CopiesPerHost limits the moves in which a host takes part at once. A multiple of it limits the replacements that it receives.
	CopiesPerHost int `json:"copies_per_host"`
	// BytesPerSecond limits the copy of each move, unless it is 0.
	BytesPerSecond int64 `json:"bytes_per_second"`
	// IsPaused keeps the controller from starting anything, and cancels the moves whose source is not sealed.
	IsPaused bool           `json:"is_paused,omitempty"`
	Backup   BackupSettings `json:"backup,omitzero"`
}

// SettingNames are the names that Document.SetValue does not take for tuning switches.
var SettingNames = []string{"replace_after", "copies_per_host", "bytes_per_second", "is_paused"}

// DefaultSettings are those of a new document.
var DefaultSettings = Settings{ReplaceAfter: 5 * time.Minute, CopiesPerHost: 2, BytesPerSecond: 24 << 20}

func (s *Settings) validateValues() error {
	switch {
	case s.ReplaceAfter < time.Second:
		return fmt.Errorf("replace_after is %v, expected at least 1s", s.ReplaceAfter)
	case s.CopiesPerHost < 1:
		return fmt.Errorf("copies_per_host is %d, expected at least 1", s.CopiesPerHost)
	case s.BytesPerSecond < 0:
		return fmt.Errorf("bytes_per_second is %d, expected at least 0", s.BytesPerSecond)
	}
	return s.Backup.validateValues()
}

// SetValue changes the setting called name. Any other name is a tuning switch, which the caller validates. An
// empty value removes it, and a change begins a rolling restart.
func (d *Document) SetValue(name, value string) error {
	var err error
	switch settings := &d.Settings; name {
	case "replace_after":
		if settings.ReplaceAfter, err = time.ParseDuration(value); err != nil {
			err = errors.New("expected a duration such as 5m")
		}
	case "copies_per_host":
		if settings.CopiesPerHost, err = strconv.Atoi(value); err != nil {
			err = errors.New("expected an integer")
		}
	case "bytes_per_second":
		if settings.BytesPerSecond, err = strconv.ParseInt(value, 10, 64); err != nil {
			err = errors.New("expected an integer")
		}
	case "is_paused":
		if settings.IsPaused, err = strconv.ParseBool(value); err != nil {
			err = errors.New("expected true or false")
		}
	default:
		if strings.HasPrefix(name, BackupSettingPrefix) {
			err = settings.Backup.setValue(name, value)
		} else {
			d.setSwitch(name, value)
		}
	}
	if err != nil {
		return fmt.Errorf("%s is %q, %w", name, value, err)
	}
	return d.Settings.validateValues()
}

func (d *Document) setSwitch(name, value string) {
	switch {
	case d.Settings.Tuning[name] == value:
		return
	case value == "":
		delete(d.Settings.Tuning, name)
	case d.Settings.Tuning == nil:
		d.Settings.Tuning = map[string]string{name: value}
	default:
		d.Settings.Tuning[name] = value
	}
	d.RequestRestart()
}

// RequestRestart begins a rolling restart of the nodes that started before the commit of d.
func (d *Document) RequestRestart() { d.RestartRevision = d.Version.Revision + 1 }
