package backup

import (
	"context"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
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
	opened, err := openForWriting(ctx, Location{Path: directory}, cluster.ClusterID)
	if err != nil {
		return err
	}
	defer opened.lock.Release()
	f := follower{FollowOptions: FollowOptions{Options: options}, archive: opened, cluster: cluster, copyLoop: pool.GetLoop(0)}
	return f.takeFullCopy(ctx, f.newBackupSet(backupSetNumber))
}

// DeleteFeedUnderLock is deleteFeedUnderLock.
func DeleteFeedUnderLock(ctx context.Context, cluster *clusterfile.Config, name string, confirmLock func(context.Context) error) error {
	pool, err := driver.Open(cluster, driver.Config{LoopCount: 1})
	if err != nil {
		return err
	}
	defer pool.Close()
	_, err = deleteFeedUnderLock(ctx, pool.GetLoop(0), requestOptions, name, confirmLock)
	return err
}

// SetPartBytes sets the size above which a part of a full copy ends.
func (o *Options) SetPartBytes(byteCount int) { o.partBytes = byteCount }

// SetStoreWrapper makes all requests to the location use the result of wrapStore.
func (l *Location) SetStoreWrapper(wrapStore func(objectstore.Store) objectstore.Store) {
	l.wrapStore = wrapStore
}
