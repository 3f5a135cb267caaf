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

// A shard's history is recorded outside its data directories, so that a replica that loses its disk still distrusts a
// peer from an earlier history. Commands record it in the cluster file, and each node in a file of its own beside that.

// RaiseHistory returns the configuration in which the history of shard is at least history.
func (c *Config) RaiseHistory(shard keyspace.ShardID, history format.History) (*Config, error) {
	source := c.cloneDocument()
	source.Histories = map[keyspace.ShardID]format.History{}
	maps.Copy(source.Histories, c.document.Histories)
	source.Histories[shard] = max(source.Histories[shard], history)
	return buildConfig(c.Path, source)
}

func (c *Config) getHistoryPath(shard keyspace.ShardID) string {
	return filepath.Join(c.GetDirectory(), fmt.Sprintf("history-%v-%d", c.ClusterID, shard))
}

// LoadHistory returns the higher history of shard in c and in the file of SaveHistory.
func (c *Config) LoadHistory(shard keyspace.ShardID) (format.History, error) {
	history, path := c.document.Histories[shard], c.getHistoryPath(shard)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return history, nil
	} else if err != nil {
		return 0, fmt.Errorf("read the history of shard %d: %w", shard, err)
	}
	saved, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 32)
	if err != nil || format.History(saved) > format.MaxHistory {
		return 0, fmt.Errorf("%s has %.40q, expected a number up to %d", path, content, format.MaxHistory)
	}
	return max(history, format.History(saved)), nil
}

// SaveHistory makes LoadHistory return at least history, without a change of the cluster file.
func (c *Config) SaveHistory(shard keyspace.ShardID, history format.History) error {
	if recorded, err := c.LoadHistory(shard); err != nil || recorded >= history {
		return err
	}
	return fileutil.WriteFile(c.getHistoryPath(shard), fmt.Appendf(nil, "%d\n", history), publicFileMode)
}

func (d *document) validateHistories() error {
	for shard, history := range d.Histories {
		if int(shard) >= d.ShardCount || history > format.MaxHistory {
			return fmt.Errorf("histories has %d for shard %d, expected a shard below %d and a history up to %d", history, shard, d.ShardCount, format.MaxHistory)
		}
	}
	return nil
}
