package clusterfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
)

// ActiveFormatFileName is the file of a cluster directory with the number of the format that nodes may write.
// It is no key of the cluster file, because an earlier build would refuse that.
const ActiveFormatFileName = "active-format"

// GetActiveFormatPath returns the path of ActiveFormatFileName.
func (c *Config) GetActiveFormatPath() string {
	return filepath.Join(c.GetDirectory(), ActiveFormatFileName)
}

// LoadActiveFormat returns the number in ActiveFormatFileName, or 0 without that file. It may exceed format.CurrentVersion.
func (c *Config) LoadActiveFormat() (format.Version, error) {
	content, err := os.ReadFile(c.GetActiveFormatPath())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("read the active format: %w", err)
	}
	version, err := strconv.ParseUint(strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff")), 10, 8)
	if err != nil {
		return 0, fmt.Errorf("%s has %.40q, expected the number of a format, such as %d", c.GetActiveFormatPath(), content, format.CurrentVersion)
	}
	return format.Version(version), nil
}

// SaveActiveFormat makes LoadActiveFormat return at least version. No earlier build can run afterwards.
func (c *Config) SaveActiveFormat(version format.Version) error {
	if saved, err := c.LoadActiveFormat(); err != nil || saved >= version {
		return err
	}
	return fileutil.WriteFile(c.GetActiveFormatPath(), fmt.Appendf(nil, "%d\n", version), publicFileMode)
}
