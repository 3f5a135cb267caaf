package backup

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
)

// MaxPartDuration is the time after which an Uploader ends a part early, so that its caller can tell a slow host from a dead one.
const MaxPartDuration = 5 * time.Second

// PartTask asks for the next part of one shard. Any host can run it, and it can be repeated, because each run stores another object.
type PartTask struct {
	BackupID  string           `json:"backup_id"`
	SetNumber int              `json:"generation"`
	Shard     keyspace.ShardID `json:"shard"`
	// Timestamp is that of an open cut.
	Timestamp uint64 `json:"timestamp"`
	StartKey  []byte `json:"start_key"`
	// Index counts the shard's earlier parts.
	Index int `json:"index"`
	// PartBytes is the size above which the part ends. MaxRowsPerSecond is 0 for no limit.
	PartBytes        int     `json:"part_bytes"`
	MaxRowsPerSecond float64 `json:"max_rows_per_second"`
}

// PartResult describes a stored part.
type PartResult struct {
	Part
	RowCount     int `json:"row_count"`
	OutcomeCount int `json:"outcome_count"`
}

// copyPart reads pages until the part is full, the shard ends or deadline, unless that is zero, has passed.
func copyPart(ctx context.Context, loop *driver.Loop, set *backupSet, task PartTask, deadline time.Time, onProgress func(rowCount int)) (result PartResult, _ error) {
	encoder, err := newPageEncoder()
	if err != nil {
		return result, err
	}
	rowLimit, limiter := pageRowCount, rate.NewLimiter(rate.Inf, 0)
	if task.MaxRowsPerSecond > 0 {
		// At least one page a second keeps the cut from expiring.
		rowLimit = max(min(pageRowCount, int(task.MaxRowsPerSecond)), 1)
		limiter = rate.NewLimiter(rate.Limit(task.MaxRowsPerSecond), rowLimit)
		limiter.AllowN(time.Now(), rowLimit) // It starts empty, because each wait follows its page.
	}
	var cut *session.Cut
	page := session.CutPage{HasMore: true}
	for page.HasMore && (cut == nil || encoder.content.Len() < task.PartBytes && (deadline.IsZero() || time.Now().Before(deadline))) {
		page, err = driver.Call(ctx, loop, func(s *session.Session, done func(session.CutPage, error)) {
			if cut == nil {
				cut = s.AttachCut(task.Timestamp, task.Shard, string(task.StartKey))
			}
			cut.ReadPage(requestOptions, task.Shard, rowLimit, done)
		})
		if err != nil {
			return result, err
		}
		if onProgress != nil {
			onProgress(len(page.Rows))
		}
		if err = encoder.addPage(page.Rows); err == nil && page.HasMore {
			err = limiter.WaitN(ctx, len(page.Rows))
		}
		if err != nil {
			return result, err
		}
	}
	if err := encoder.compressor.Close(); err != nil {
		return result, err
	}
	result.Part, err = set.writePart(ctx, fmt.Sprintf("shard-%04d-%s-%06d.rows.zst", task.Shard, generateWriterID(), task.Index), encoder.content.Bytes())
	result.Timestamp, result.EndKey, result.RowCount, result.OutcomeCount = task.Timestamp, []byte(page.NextKey), encoder.rowCount, encoder.outcomeCount
	return result, err
}

// Uploader runs the tasks of a backup that another process writes. Its methods are safe for concurrent use.
type Uploader struct {
	pool    *driver.Pool
	archive *archive
}

// NewUploader opens the existing backup of cluster at location, which must be in object storage. It takes no lock.
func NewUploader(ctx context.Context, cluster *clusterfile.Config, location Location, options Options) (*Uploader, error) {
	opened, err := newArchive(ctx, location)
	if err != nil {
		return nil, err
	}
	if opened.descriptor.ClusterID != cluster.ClusterID {
		return nil, fmt.Errorf("%s has no backup of cluster %s", location.Path, cluster.ClusterID)
	}
	pool, err := driver.Open(cluster, driver.Config{Credentials: options.Credentials, LoopCount: 1})
	if err != nil {
		return nil, err
	}
	return &Uploader{pool: pool, archive: opened}, nil
}

// GetBackupID returns the PartTask.BackupID that CopyPart accepts.
func (u *Uploader) GetBackupID() string { return u.archive.descriptor.BackupID }

// CopyPart stores one part. The task's writer deletes a part whose result it does not use.
func (u *Uploader) CopyPart(ctx context.Context, task PartTask) (PartResult, error) {
	if !u.pool.GetKeyspace().HasShard(task.Shard) {
		if err := driver.Run(ctx, u.pool.GetLoop(0), requestOptions, (*session.Session).RefreshShardCount); err != nil {
			return PartResult{}, err
		}
	}
	shardMap := u.pool.GetKeyspace()
	if task.BackupID != u.GetBackupID() || !shardMap.HasShard(task.Shard) || task.SetNumber < 0 || task.Index < 0 || task.PartBytes > maxPartBytes {
		return PartResult{}, fmt.Errorf("the task %+v is not one of backup %s with %d shards in %s", task, u.GetBackupID(), shardMap.GetShardCount(), u.archive.Path)
	}
	return copyPart(ctx, u.pool.GetLoop(0), u.archive.newBackupSet(task.SetNumber), task, time.Now().Add(MaxPartDuration), nil)
}

// Close fails the calls in progress.
func (u *Uploader) Close() { u.pool.Close() }
