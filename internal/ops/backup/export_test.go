package backup

import (
	"context"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
)

// SetSortBytes sets the size of the changes that a replay sorts in memory at once.
func (b *Backup) SetSortBytes(byteCount int) { b.sortBytes = byteCount }

// TakeFullCopy takes the copy of one backup set as a follower does.
func TakeFullCopy(ctx context.Context, cluster *clusterfile.Config, directory string, backupSetNumber int, options Options) error {
	pool, err := driver.Open(cluster, driver.Config{LoopCount: 1})
	if err != nil {
		return err
	}
	defer pool.Close()
	f := follower{FollowOptions: FollowOptions{Options: options}, cluster: cluster, directory: directory, copyLoop: pool.GetLoop(0)}
	return f.takeFullCopy(ctx, newBackupSet(directory, backupSetNumber))
}
