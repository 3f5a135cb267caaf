package backup

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

const (
	restorePointInterval = time.Second
	// followTimeout limits one request to all shards.
	followTimeout = 3 * time.Second
	// maxPendingFrameCount frames are compressed and written while the next ones are read.
	maxPendingFrameCount = 4
	// maxPendingDeletionCount lists of replaced segments wait for their deletion.
	maxPendingDeletionCount = 64
)

var followOptions = session.Options{Timeout: followTimeout}

// FollowOptions configures Follow. Its callbacks may run on any goroutine.
type FollowOptions struct {
	// Options apply to each full copy.
	Options
	// MaxBytes is kv.Feed.MaxBytes for a new feed.
	MaxBytes int64
	// CopyInterval is the longest time between two full copies. The default is DefaultCopyInterval.
	CopyInterval time.Duration
	// KeepTime is the age up to which restore points are kept. The default is DefaultKeepTime.
	KeepTime time.Duration
	// DefersVerification makes a resumption read only both ends of the log before its first restore point, and check that the other segments
	// and the parts of the last full copy exist. Their content is verified beside the new restore points, and damage is passed to OnFileChange.
	DefersVerification bool
	// OnNewCopy receives the reason for each full copy but the first.
	OnNewCopy func(reason string)
	// OnStart receives the name of the backup's feed, and again if that changes.
	OnStart func(feedName string)
	// OnRestorePoint receives the latest durable restore point, first that of an earlier call.
	OnRestorePoint func(RestorePoint)
	// OnFileChange reports that the last restore point may be invalid, until the next call of OnRestorePoint.
	OnFileChange func(cause error)
	// OnRetry receives the refusal of the cluster, or the failure of the object storage, that delays the backup.
	OnRetry func(cause error)
}

// follower appends the entries of a feed to the change log.
type follower struct {
	FollowOptions
	*archive
	cluster *clusterfile.Config
	// Each loop has connections of its own, so that no page prolongs the time for which shards hold answers.
	feedLoop, pointLoop, copyLoop *driver.Loop
	// backupSet is the last one, and head is its durable head.
	backupSet *backupSet
	head      storedHead
	// feedName is that of head, for other goroutines.
	feedName string
	// hasOpenedFeed is true once this call has found its feed in the cluster.
	hasOpenedFeed bool
	// replacedSegments has the names of segments that no reader needs.
	replacedSegments chan []string
	// durableCursors has the latest cursor that is durable and not acknowledged.
	durableCursors chan string
	// lastCopy is that of backupSet, unless uncopied has that backup set or its copy is in progress.
	lastCopy atomic.Pointer[fullCopy]
	uncopied chan *backupSet
	// nextCopyTime is the earliest start of the copy of uncopied.
	nextCopyTime time.Time
	// obsolete has the backup sets whose deletion waits for a reader, oldest first.
	obsolete []*backupSet
	// isPruningDue is true while the pruning at the start is outstanding.
	isPruningDue bool
	// isVerificationDue is true while the verification that a resumption has deferred is outstanding.
	isVerificationDue bool
	// required has the immutable objects that the next restore point needs.
	required objectVersions

	mutex sync.Mutex
	// points are not written yet, and ascend.
	points []loggedPoint
}

// Follow writes a backup to location, and then extends it with every decision and a restore point each second,
// until ctx ends. It resumes the continuous backup at location, if there is one. The backup's feed remains in the
// cluster, so that a later call loses nothing. It takes further full copies, and deletes those that it no longer needs.
func Follow(ctx context.Context, cluster *clusterfile.Config, location Location, options FollowOptions) error {
	pool, err := driver.Open(cluster, driver.Config{Credentials: options.Credentials, LoopCount: 3})
	if err != nil {
		return err
	}
	defer pool.Close()
	opened, err := openForWriting(ctx, location, cluster.ClusterID)
	if err != nil {
		return err
	}
	defer opened.lock.Release()
	f := &follower{FollowOptions: options, archive: opened, cluster: cluster, feedLoop: pool.GetLoopByIndex(0), pointLoop: pool.GetLoopByIndex(1), copyLoop: pool.GetLoopByIndex(2)}
	if err := f.openLastBackupSet(ctx); err != nil {
		return err
	}
	// An outage at the start is more likely a wrong configuration, so only later ones are retried.
	f.onOutage = f.reportRetry
	f.reportStart()
	f.reportRestorePoint()
	for isRepeatedCopy := false; ; {
		if err = f.followFeed(ctx); errors.Is(err, errFileChanged) {
			if err := f.reopenBackup(ctx, err); err != nil {
				return err
			}
			continue
		}
		if f.isCopyFillingVolume(err) {
			if err := f.postponeFullCopy(ctx, err); err != nil {
				return err
			}
			continue
		}
		// An expiry during the first copy, or during two in a row, means that MaxBytes is too low. An outage can prolong any one.
		// An accepted loss ends the feed at any MaxBytes, so that copy does not count.
		isLost, checkErr := f.isCopyEndedByLoss(ctx, err)
		if checkErr != nil {
			return checkErr
		}
		hasFailedCopy := f.head.Cursor == "" && !isLost
		if hasFailedCopy && (f.backupSet.number == 0 || isRepeatedCopy) {
			return err
		}
		isRepeatedCopy = hasFailedCopy
		if err := f.replaceUnusableFeed(ctx, err); err != nil {
			return err
		}
	}
}

func (f *follower) describeFeeds(ctx context.Context) (catalog feed.Catalog, err error) {
	err = driver.RetryRefusals(ctx, f.OnRetry, func() (err error) {
		catalog, err = driver.CallWithOptions(ctx, f.feedLoop, followOptions, (*session.Session).DescribeFeeds)
		return err
	})
	return catalog, err
}

// followFeed runs until an error.
func (f *follower) followFeed(ctx context.Context) error {
	f.feedName = f.head.FeedName
	stream, err := f.openStream(ctx)
	if err != nil {
		return err
	}
	f.hasOpenedFeed = true
	f.points, f.durableCursors, f.uncopied = nil, make(chan string, 1), make(chan *backupSet, 1)
	f.replacedSegments = make(chan []string, maxPendingDeletionCount)
	if f.lastCopy.Load().number < f.backupSet.number {
		f.uncopied <- f.backupSet
	}
	idleEncoders, frames := make(chan *frameEncoder, maxPendingFrameCount), make(chan pendingFrame, maxPendingFrameCount)
	for range maxPendingFrameCount {
		encoder, err := newFrameEncoder(0)
		if err != nil {
			return err
		}
		idleEncoders <- encoder
	}
	group, ctx := errgroup.WithContext(ctx)
	barriers := make(chan loggedPoint, maxPendingBarrierCount)
	group.Go(func() error { return f.runBarriers(ctx, barriers) })
	group.Go(func() error { return f.completeRestorePoints(ctx, barriers) })
	group.Go(func() error { return f.acknowledgeCursors(ctx) })
	group.Go(func() error { return f.takeFullCopies(ctx) })
	group.Go(func() error { return f.deleteReplacedSegments(ctx) })
	group.Go(func() error { return f.scrubRequiredObjects(ctx) })
	if objectstore.IsRemote(f.Path) {
		group.Go(func() error { return f.checkObjectsPeriodically(ctx) })
	}
	group.Go(func() error { return f.readFrames(ctx, stream, idleEncoders, frames) })
	group.Go(func() error { return f.writeFrames(ctx, frames, idleEncoders) })
	return group.Wait()
}

// openStream returns a stream at the end of the log. A log without a cursor starts with a new feed and a full copy.
func (f *follower) openStream(ctx context.Context) (stream *driver.FeedStream, err error) {
	if f.head.Cursor == "" {
		// The feed comes first, so that it has everything after the copy's cut.
		progress, err := f.loadProgress(ctx, f.backupSet)
		if err == nil && progress == nil {
			err = f.recreateFeed(ctx)
		}
		if err != nil {
			return nil, err
		}
		if err := f.takeFullCopy(ctx, f.backupSet); err != nil {
			return nil, err
		}
	}
	err = driver.RetryRefusals(ctx, f.OnRetry, func() (err error) {
		stream, err = driver.OpenFeed(ctx, f.feedLoop, followOptions, session.FeedPosition{Name: f.head.FeedName, Cursor: f.head.Cursor, HasOutcomes: true})
		return err
	})
	if err == nil && f.head.Cursor == "" {
		err = stream.SkipTo(f.lastCopy.Load().getFirstTimestamp())
	}
	return stream, err
}

func (f *follower) runCall(ctx context.Context, start func(*session.Session, session.Options, func(error))) error {
	return driver.RetryRefusals(ctx, f.OnRetry, func() error { return driver.Run(ctx, f.feedLoop, followOptions, start) })
}

// removePoints returns the restore points up to timestamp.
func (f *follower) removePoints(timestamp uint64) (points []loggedPoint) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for ; len(f.points) > 0 && f.points[0].Timestamp <= timestamp; f.points = f.points[1:] {
		points = append(points, f.points[0])
	}
	return points
}

func (f *follower) hasPendingPoints() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.points) > 0
}

func (f *follower) acknowledgeCursors(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case cursor := <-f.durableCursors:
			if err := f.runCall(ctx, func(s *session.Session, options session.Options, done func(error)) {
				s.AcknowledgeFeed(options, cursor, true, done)
			}); err != nil {
				return err
			}
		}
	}
}

// pendingFrame is a frame that a goroutine encodes.
type pendingFrame struct {
	// encoder is in use until the bytes from encoded are written.
	encoder *frameEncoder
	encoded chan []byte
	cursor  string
	points  []loggedPoint
	// dueCursor, unless it is empty, is acknowledged once the frame is durable.
	dueCursor string
}

// readFrames starts to encode each batch of stream with an encoder from idleEncoders.
func (f *follower) readFrames(ctx context.Context, stream *driver.FeedStream, idleEncoders <-chan *frameEncoder, frames chan<- pendingFrame) error {
	catalog, err := f.describeFeeds(ctx)
	if err != nil {
		return err
	}
	policy := newAcknowledgementPolicy(findFeed(&catalog, f.feedName).MaxBytes)
	for previousTimestamp := stream.GetTimestamp(); ; {
		var entries []format.FeedEntry
		err := driver.RetryRefusals(ctx, f.OnRetry, func() (err error) {
			entries, _, err = stream.Poll(ctx, followOptions, frameEntryBytes)
			return err
		})
		if err != nil {
			return err
		}
		timestamp := stream.GetTimestamp()
		pending := pendingFrame{encoded: make(chan []byte, 1), cursor: stream.GetCursor(), points: f.removePoints(timestamp)}
		if len(entries)+len(pending.points) == 0 {
			continue
		}
		pending.dueCursor = policy.addFrame(entries, pending.cursor, len(pending.points) > 0 || f.hasPendingPoints())
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case pending.encoder = <-idleEncoders:
		}
		pending.encoder.timestamp, previousTimestamp = previousTimestamp, timestamp
		go func() { pending.encoded <- pending.encoder.encodeFrame(entries, timestamp, pending.points) }()
		frames <- pending
	}
}

func (f *follower) reportStart() {
	if f.OnStart != nil {
		f.OnStart(f.head.FeedName)
	}
}

func (f *follower) reportRetry(cause error) {
	if f.OnRetry != nil {
		f.OnRetry(cause)
	}
}

func (f *follower) reportRestorePoint() {
	if f.OnRestorePoint != nil && f.head.LastPoint.Timestamp != 0 {
		f.OnRestorePoint(f.head.LastPoint)
	}
}
