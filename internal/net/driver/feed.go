package driver

import (
	"context"
	"errors"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// feedPollInterval separates the fetches of a reader that is not behind. A transaction arrives within two.
const feedPollInterval = 100 * time.Millisecond

// FeedStream runs the fetches of a session.FeedReader on a loop, and the merging on the caller's
// goroutine, where it delays no other call. It is not safe for concurrent use.
type FeedStream struct {
	*session.FeedReader
	loop *Loop
	// fetchResult is nil unless a fetch has started whose result Poll has not returned.
	fetchResult   chan error
	lastFetchTime time.Time
	// isCaughtUp is true if the last fetch that Poll has finished left no entries on a shard.
	isCaughtUp bool
	isScanning bool
}

// OpenFeed is session.Session.OpenFeed.
func OpenFeed(ctx context.Context, loop *Loop, options session.Options, position session.FeedPosition) (*FeedStream, error) {
	reader, err := CallWithOptions(ctx, loop, options, func(s *session.Session, options session.Options, done func(*session.FeedReader, error)) {
		s.OpenFeed(options, position, done)
	})
	if err != nil {
		return nil, err
	}
	return &FeedStream{FeedReader: reader, loop: loop}, nil
}

// OpenFeedBacklog is session.Session.OpenFeedBacklog.
func OpenFeedBacklog(ctx context.Context, loop *Loop, timestamp uint64) (*FeedStream, error) {
	return Call(ctx, loop, func(s *session.Session, done func(*FeedStream, error)) {
		done(&FeedStream{FeedReader: s.OpenFeedBacklog(timestamp), loop: loop}, nil)
	})
}

// Poll is TakeEntries, after one fetch if that is needed. After an error it may be called again.
func (f *FeedStream) Poll(ctx context.Context, options session.Options, byteLimit int) (entries []format.FeedEntry, hasAdvanced bool, _ error) {
	if f.fetchResult == nil {
		if entries, hasAdvanced = f.TakeEntries(byteLimit); hasAdvanced {
			return entries, true, nil
		}
		if err := f.startFetch(ctx, options); err != nil {
			return nil, false, err
		}
	}
	select {
	case <-ctx.Done():
		return nil, false, context.Cause(ctx)
	case err := <-f.fetchResult:
		if f.fetchResult = nil; err != nil {
			return nil, false, err
		}
	}
	f.isCaughtUp, f.isScanning = !f.IsBehind(), f.FeedReader.IsScanning()
	entries, hasAdvanced = f.TakeEntries(byteLimit)
	return entries, hasAdvanced, nil
}

// IsCaughtUp is false before the first fetch has finished. Unlike IsBehind, it may be called during a fetch.
func (f *FeedStream) IsCaughtUp() bool { return f.isCaughtUp }

// IsScanning is FeedReader.IsScanning after the last fetch that Poll has finished. It may be called during a fetch.
func (f *FeedStream) IsScanning() bool { return f.isScanning }

func (f *FeedStream) startFetch(ctx context.Context, options session.Options) error {
	if !f.IsBehind() {
		if err := retry.Sleep(ctx, feedPollInterval-time.Since(f.lastFetchTime)); err != nil {
			return err
		}
	}
	result := make(chan error, 1)
	err := f.loop.PostTask(func(*session.Session) { f.Fetch(options, func(err error) { result <- err }) })
	if err == nil {
		f.fetchResult, f.lastFetchTime = result, time.Now()
	}
	return err
}

// Run is CallWithOptions for a call without a result.
func Run(ctx context.Context, loop *Loop, options session.Options, start func(*session.Session, session.Options, func(error))) error {
	_, err := CallWithOptions(ctx, loop, options, func(s *session.Session, options session.Options, done func(struct{}, error)) {
		start(s, options, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// refusalRetryDelay separates the attempts of RetryRefusals.
const refusalRetryDelay = 200 * time.Millisecond

// RetryRefusals repeats call while it returns a *session.RefusedError, which it passes to onRefusal unless that is nil.
func RetryRefusals(ctx context.Context, onRefusal func(error), call func() error) error {
	return retry.RunUntilSuccess(ctx, refusalRetryDelay, func() error {
		err := call()
		if _, isRefused := errors.AsType[*session.RefusedError](err); err != nil && !isRefused {
			return retry.MarkPermanent(err)
		}
		if err != nil && onRefusal != nil {
			onRefusal(err)
		}
		return err
	})
}

func convertSources(sources []clusterfile.Source) (converted []session.SourceCluster) {
	for _, source := range sources {
		converted = append(converted, session.SourceCluster{ClusterID: uint64(source.ClusterID), Timestamp: source.Timestamp})
	}
	return converted
}
