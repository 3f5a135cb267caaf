package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// NoEncryption is the value of BackupSettings.KeyFile that declines encryption.
const NoEncryption = "none"

// BackupSettings configure the continuous backup that the agents run. A zero number selects the default of 'backup --follow'.
type BackupSettings struct {
	// Location is s3://BUCKET/PREFIX, or empty for no backup. A directory could not move with the backup to another host.
	Location string `json:"location,omitempty"`
	// KeyFile is a path on every host, or NoEncryption. The key is not in the catalog, whose files are not encrypted.
	KeyFile      string        `json:"encryption_key_file,omitempty"`
	KeepTime     time.Duration `json:"keep,omitzero"`
	CopyInterval time.Duration `json:"copy_interval,omitzero"`
	MaxBytes     int64         `json:"max_bytes,omitzero"`
}

// BackupSettingPrefix begins the name of each of BackupSettings. An empty value resets it.
const BackupSettingPrefix = "backup_"

func (s *BackupSettings) setValue(name, value string) (err error) {
	switch strings.TrimPrefix(name, BackupSettingPrefix) {
	case "location":
		s.Location = value
	case "encryption_key_file":
		s.KeyFile = value
	case "keep":
		s.KeepTime, err = parseBackupDuration(value)
	case "copy_interval":
		s.CopyInterval, err = parseBackupDuration(value)
	case "max_bytes":
		if s.MaxBytes, err = strconv.ParseInt(cmp.Or(value, "0"), 10, 64); err != nil || value != "" && s.MaxBytes < 1 {
			err = errors.New("expected a positive integer")
		}
	default:
		err = errors.New("expected backup_location, backup_encryption_key_file, backup_keep, backup_copy_interval or backup_max_bytes as the name")
	}
	return err
}

func parseBackupDuration(value string) (time.Duration, error) {
	duration, err := time.ParseDuration(cmp.Or(value, "0s"))
	if err != nil || value != "" && duration < time.Second {
		return 0, errors.New("expected a duration of at least 1s, such as 24h")
	}
	return duration, nil
}

func (s *BackupSettings) validateValues() error {
	switch bucket, isRemote := strings.CutPrefix(s.Location, "s3://"); {
	case s.Location != "" && (!isRemote || bucket == ""):
		return fmt.Errorf("backup_location is %q, expected s3://BUCKET/PREFIX", s.Location)
	case s.KeyFile != "" && s.KeyFile != NoEncryption && !filepath.IsAbs(s.KeyFile):
		return fmt.Errorf("backup_encryption_key_file is %q, expected an absolute path on every host, or %s", s.KeyFile, NoEncryption)
	case s.Location != "" && s.KeyFile == "":
		return fmt.Errorf("backup_location needs backup_encryption_key_file: the path of the output of 'openssl rand -hex 32' on every host, or %s", NoEncryption)
	}
	return nil
}
