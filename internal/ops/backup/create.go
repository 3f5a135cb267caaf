package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

const (
	// DefaultMaxAttemptCount is the default of Options.MaxAttemptCount.
	DefaultMaxAttemptCount = 10
	// pageRowCount keeps a page short, because a replica's event loop encodes it.
	pageRowCount = 1000
	restartDelay = time.Second
	// requestTimeout is below the time after which a shard closes an unused cut.
	requestTimeout = 20 * time.Second
	// cleanupTimeout limits the deletion of a failed copy.
	cleanupTimeout = 20 * time.Second
)

var requestOptions = session.Options{Timeout: requestTimeout}

// Options configures Create. The zero value selects the defaults.
type Options struct {
	// MaxAttemptCount limits the consecutive attempts that add no part. An attempt fails if a shard changes its
	// leader or is slow during the cut, or if all replicas of a shard restart afterwards.
	MaxAttemptCount int
	// MaxRowsPerSecond limits the read rate of the whole cluster. 0 means no limit.
	MaxRowsPerSecond int
	// OnProgress receives the row count of each page, from any goroutine.
	OnProgress func(rowCount int)
	// OnRestart receives the cause of each failed attempt but the last.
	OnRestart func(cause error)
	// Credentials replace those of the cluster file.
	Credentials pki.ClientOptions
	// DelegatePart, if set, runs a task on another host with an Uploader. After an error this process runs it.
	DelegatePart func(context.Context, PartTask) (PartResult, error)

	// partBytes replaces getPartBytes in tests.
	partBytes int
}

type creation struct {
	loop     *driver.Loop
	set      *backupSet
	options  Options
	manifest Manifest
	// ownFeedName names the feed of a single backup. It is empty if a log has the changes since the first cut.
	ownFeedName    string
	mayHaveOwnFeed bool
	// mutex guards manifest.Shards and recoveryEpochs during an attempt.
	mutex          sync.Mutex
	recoveryEpochs map[keyspace.ShardID]format.RecoveryEpoch
	savedProgress  []byte
	// stored has the versions of the complete copy's objects.
	stored objectVersions
}

// runCleanup calls deleteObjects even after ctx has ended.
func runCleanup(ctx context.Context, deleteObjects func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if err := deleteObjects(ctx); err != nil {
		return fmt.Errorf("delete the partial copy: %w", err)
	}
	return nil
}

func newCreation(loop *driver.Loop, cluster *clusterfile.Config, set *backupSet, options Options) *creation {
	c := &creation{loop: loop, set: set, options: options}
	c.manifest = Manifest{FormatVersion: formatVersion, ClusterID: cluster.ClusterID}
	c.manifest.SourceRestorePoint, c.manifest.Sources, c.manifest.IsSecure = cluster.RestorePoint, cluster.Sources, cluster.IsSecure()
	return c
}

// isRepeatable reports whether another attempt may follow err.
func isRepeatable(err error) bool {
	_, isRefused := errors.AsType[*session.RefusedError](err)
	return isRefused || errors.Is(err, errChangesLost)
}

// writeCopy leaves the parts of an incomplete copy.
func (c *creation) writeCopy(ctx context.Context) error {
	if err := c.repeatAttempts(ctx, func(failedAttemptCount int) error { return c.runAttempt(ctx, failedAttemptCount) }); err != nil {
		return err
	}
	c.manifest.CompletedAt, c.manifest.IsContinuous = time.Now().UTC(), c.ownFeedName == ""
	if c.manifest.DataFormat.Supports(format.FeatureBackupDetails) {
		c.manifest.FormatVersion = detailsFormatVersion
	}
	version, err := c.set.writeManifest(ctx, &c.manifest)
	if err != nil {
		return err
	}
	c.stored.addObject(c.set.getObjectName(manifestName), version)
	for _, part := range c.manifest.listParts() {
		c.stored.addObject(c.set.getObjectName(part.Name), part.Version)
	}
	// The copy is complete, and what remains is deleted with its backup set.
	_ = c.deleteUnusedObjects(ctx, func(name string) bool { return name == manifestName })
	return nil
}

// deleteUnusedObjects deletes the objects of the copy that are neither parts of c.manifest nor kept.
func (c *creation) deleteUnusedObjects(ctx context.Context, isKept func(name string) bool) error {
	isUsed := map[string]bool{}
	for _, part := range c.manifest.listParts() {
		isUsed[part.Name] = true
	}
	return c.set.deleteSelected(ctx, c.set.directory, func(name string) bool {
		return isPartialCopyName(name) && !isUsed[name] && !isKept(name)
	})
}

func (c *creation) countShardParts() (partCount int) {
	for _, shard := range c.manifest.Shards {
		partCount += len(shard.Parts)
	}
	return partCount
}

func (c *creation) repeatAttempts(ctx context.Context, attempt func(failedAttemptCount int) error) error {
	for attemptCount, maxPartCount := 1, c.countShardParts(); ; attemptCount++ {
		err := attempt(attemptCount - 1)
		if !isRepeatable(err) {
			return err
		}
		if partCount := c.countShardParts(); partCount > maxPartCount {
			attemptCount, maxPartCount = 0, partCount
		}
		if attemptCount >= cmp.Or(c.options.MaxAttemptCount, DefaultMaxAttemptCount) {
			return fmt.Errorf("backup failed in %d attempts: %w", attemptCount, err)
		}
		if c.options.OnRestart != nil {
			c.options.OnRestart(err)
		}
		if err := retry.Sleep(ctx, restartDelay); err != nil {
			return err
		}
	}
}

func (c *creation) runAttempt(ctx context.Context, failedAttemptCount int) error {
	c.manifest.BacklogParts, c.manifest.ChangeParts = nil, nil
	// The parts of an earlier attempt that remain after an outage are deleted with their backup set.
	err := c.set.deleteManifest(ctx)
	if err == nil {
		err = c.deleteUnusedObjects(ctx, func(name string) bool { return name == progressName })
	}
	if err != nil && !errors.Is(err, objectstore.ErrUnavailable) {
		return err
	}
	cut, err := c.openCut(ctx, failedAttemptCount)
	if err != nil {
		return err
	}
	defer c.closeCut(cut)
	group, groupContext := errgroup.WithContext(ctx)
	firstTimestamp := c.manifest.getFirstTimestamp()
	group.Go(func() error { return c.copyChanges(groupContext, firstTimestamp) })
	group.Go(func() error { return c.copyFeeds(groupContext) })
	for shard := range keyspace.ShardID(len(c.manifest.Shards)) {
		group.Go(func() error { return c.copyShard(groupContext, shard) })
	}
	result := make(chan error, 1)
	go func() { result <- group.Wait() }()
	for {
		select {
		case err := <-result:
			if isRepeatable(err) {
				_ = c.saveProgress(ctx) // Without it, a later call repeats the last parts.
			}
			return err
		case <-time.After(progressInterval):
			_ = c.saveProgress(groupContext) // A lasting failure of the storage also fails the parts.
		}
	}
}

func (c *creation) describeFeeds(ctx context.Context) (feed.Catalog, error) {
	return driver.CallWithOptions(ctx, c.loop, requestOptions, (*session.Session).DescribeFeeds)
}

// openCut discards the parts of earlier cuts if a shard has accepted a loss since.
func (c *creation) openCut(ctx context.Context, failedAttemptCount int) (*session.Cut, error) {
	before, err := c.describeFeeds(ctx)
	if err == nil && c.ownFeedName != "" {
		err = c.prepareOwnFeed(ctx, before)
	}
	if err != nil {
		return nil, err
	}
	c.manifest.CreatedAt = time.Now().UTC().Truncate(time.Second)
	cut, err := driver.Call(ctx, c.loop, func(s *session.Session, done func(*session.Cut, error)) {
		s.OpenCut(requestOptions, failedAttemptCount, done)
	})
	if err != nil {
		return nil, err
	}
	after, err := c.describeFeeds(ctx)
	if err != nil {
		c.closeCut(cut)
		return nil, err
	}
	if !maps.Equal(after.RecoveryEpochs, c.recoveryEpochs) {
		clear(c.manifest.Shards)
		c.recoveryEpochs = before.RecoveryEpochs
	}
	c.manifest.Timestamp = cut.Timestamp
	c.manifest.setSlotMap(cut.ShardMap)
	return cut, nil
}

func (c *creation) getPartBytes() int {
	return cmp.Or(c.options.partBytes, getPartBytes(len(c.manifest.Shards)))
}

// copyShard adds the parts that the summary of shard lacks.
func (c *creation) copyShard(ctx context.Context, shard keyspace.ShardID) error {
	for summary := &c.manifest.Shards[shard]; !summary.isComplete(); {
		task := PartTask{
			BackupID: c.set.descriptor.BackupID, SetNumber: c.set.number, Shard: shard, Timestamp: c.manifest.Timestamp, Index: len(summary.Parts),
			PartBytes: c.getPartBytes(), MaxRowsPerSecond: float64(c.options.MaxRowsPerSecond) / float64(len(c.manifest.Shards)),
		}
		if task.Index > 0 {
			task.StartKey = summary.Parts[task.Index-1].EndKey
		}
		result, err := c.runTask(ctx, task)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		summary.addPart(result)
		c.mutex.Unlock()
	}
	return nil
}

func (c *creation) runTask(ctx context.Context, task PartTask) (PartResult, error) {
	if c.options.DelegatePart != nil {
		if result, err := c.options.DelegatePart(ctx, task); err == nil {
			if c.options.OnProgress != nil {
				c.options.OnProgress(result.RowCount + result.OutcomeCount)
			}
			return result, nil
		}
	}
	return copyPart(ctx, c.loop, c.set, task, time.Time{}, c.options.OnProgress)
}

// copyFeeds reads the cursors last, so that they cover every entry that was acknowledged during the copy.
func (c *creation) copyFeeds(ctx context.Context) (err error) {
	stream, err := driver.OpenFeedBacklog(ctx, c.loop, c.manifest.Timestamp)
	if err != nil {
		return err
	}
	if c.manifest.BacklogParts, err = c.writeFrameParts(ctx, backlogPartPrefix, stream, stream.HasReachedPresent); err != nil {
		return err
	}
	c.manifest.BacklogBytes = countPartBytes(c.manifest.BacklogParts)
	c.manifest.ClusterState, err = readClusterState(ctx, c.loop, requestOptions, c.manifest.Timestamp)
	return err
}

// writeFrameParts stores the entries of stream until isComplete.
func (c *creation) writeFrameParts(ctx context.Context, namePrefix string, stream *driver.FeedStream, isComplete func() bool) (parts []Part, _ error) {
	encoder, err := newFrameEncoder(0)
	if err != nil {
		return nil, err
	}
	for content := []byte(nil); !isComplete(); {
		entries, _, err := stream.Poll(ctx, requestOptions, frameEntryBytes)
		if err != nil {
			return nil, err
		}
		if content = append(content, encoder.encodeFrame(entries, stream.GetTimestamp(), nil)...); len(content) >= c.getPartBytes() || isComplete() {
			part, err := c.set.writePart(ctx, fmt.Sprintf("%s-%s-%06d.log", namePrefix, generateWriterID(), len(parts)), content)
			if err != nil {
				return nil, err
			}
			// A new buffer follows, because an HTTP transport may still read this one.
			parts, content = append(parts, part), nil
		}
	}
	return parts, nil
}

// closeCut runs even after the caller's context has ended.
func (c *creation) closeCut(cut *session.Cut) {
	// The only possible error is that of a closed loop, and the shards then close the cut themselves.
	_, _ = driver.Call(context.Background(), c.loop, func(_ *session.Session, done func(struct{}, error)) {
		cut.Close(func() { done(struct{}{}, nil) })
	})
}
