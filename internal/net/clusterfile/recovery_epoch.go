package clusterfile

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// A shard's recovery epoch is recorded outside its data directories, so that a replica that loses its disk still distrusts a
// peer from an earlier recovery epoch. Commands record it in the cluster file, and each node in a file of its own beside that.

// RaiseRecoveryEpoch returns the configuration in which the recovery epoch of shard is at least recovery epoch.
func (c *Config) RaiseRecoveryEpoch(shard keyspace.ShardID, recoveryEpoch format.RecoveryEpoch) (*Config, error) {
	source := c.CloneContent()
	source.RecoveryEpochs = map[keyspace.ShardID]format.RecoveryEpoch{}
	maps.Copy(source.RecoveryEpochs, c.document.RecoveryEpochs)
	source.RecoveryEpochs[shard] = max(source.RecoveryEpochs[shard], recoveryEpoch)
	return Build(c.Path, source)
}

func (c *Config) getRecoveryEpochPath(shard keyspace.ShardID) string {
	return filepath.Join(c.GetDirectory(), fmt.Sprintf("history-%v-%d", c.ClusterID, shard))
}

// LoadRecoveryEpoch returns the higher recovery epoch of shard in c and in the file of SaveRecoveryEpoch.
func (c *Config) LoadRecoveryEpoch(shard keyspace.ShardID) (format.RecoveryEpoch, error) {
	recoveryEpoch, path := c.document.RecoveryEpochs[shard], c.getRecoveryEpochPath(shard)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return recoveryEpoch, nil
	} else if err != nil {
		return 0, fmt.Errorf("read the history of shard %d: %w", shard, err)
	}
	saved, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 32)
	if err != nil || format.RecoveryEpoch(saved) > format.MaxRecoveryEpoch {
		return 0, fmt.Errorf("%s has %.40q, expected a number up to %d", path, content, format.MaxRecoveryEpoch)
	}
	return max(recoveryEpoch, format.RecoveryEpoch(saved)), nil
}

// SaveRecoveryEpoch makes LoadRecoveryEpoch return at least recovery epoch, without a change of the cluster file.
func (c *Config) SaveRecoveryEpoch(shard keyspace.ShardID, recoveryEpoch format.RecoveryEpoch) error {
	if recorded, err := c.LoadRecoveryEpoch(shard); err != nil || recorded >= recoveryEpoch {
		return err
	}
	return fileutil.WriteFile(c.getRecoveryEpochPath(shard), fmt.Appendf(nil, "%d\n", recoveryEpoch), publicFileMode)
}

func (d *Content) validateRecoveryEpochs() error {
	for shard, recoveryEpoch := range d.RecoveryEpochs {
		if int(shard) >= d.countGroups() || recoveryEpoch > format.MaxRecoveryEpoch {
			return fmt.Errorf("histories has %d for shard %d, expected a shard below %d and a history up to %d", recoveryEpoch, shard, d.countGroups(), format.MaxRecoveryEpoch)
		}
	}
	return nil
}
