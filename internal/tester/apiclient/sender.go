package apiclient

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/retry"
)

// reconnectDelay is the time between two links to one server.
const reconnectDelay = 100 * time.Millisecond

// linkFunction connects to the server of s, and runs one protocol until it fails or ctx ends. It calls
// s.sendBatches once the server is reachable, and s.finishRequest for each answer. It starts its
// goroutines in group, so the first error ends ctx. Only one that wraps errPermanent prevents a resend.
type linkFunction[Call callback] func(ctx context.Context, s *sender[Call], group *errgroup.Group) error

// sender keeps one link to one server open, and tracks its unanswered requests. A link numbers its requests from 0.
type sender[Call callback] struct {
	pipeline *pipeline[Call]
	server   target
	// markStarted is called once the first link is open or has failed.
	markStarted func()

	mutex sync.Mutex
	// sent has the batches with unanswered requests, in the order of their indexes.
	sent []*batch[Call]
}

func (s *sender[Call]) runLinks(ctx context.Context, runLink linkFunction[Call]) {
	for isRunning := true; isRunning; isRunning = retry.Sleep(ctx, reconnectDelay) == nil {
		group, linkContext := errgroup.WithContext(ctx)
		group.Go(func() error { return runLink(linkContext, s, group) })
		err := group.Wait()
		s.markStarted()
		s.mutex.Lock()
		unanswered := s.sent
		s.sent = nil
		s.mutex.Unlock()
		if !errors.Is(err, errPermanent) {
			for _, b := range unanswered {
				s.pipeline.resendBatch(b)
			}
			continue
		}
		// A link that is refused at once has sent nothing, so the error also ends the next queued requests.
		if b, _ := s.pipeline.takeDueBatch(); b != nil {
			unanswered = append(unanswered, b)
		}
		s.pipeline.failBatches(unanswered, err, true)
	}
}

// sendBatches passes each batch to send, with the index of its first request and the time to its
// deadline. It returns the first error of send or ctx.
func (s *sender[Call]) sendBatches(ctx context.Context, send func(requests iter.Seq[[]byte], firstIndex uint64, timeout time.Duration) error) error {
	s.markStarted()
	for nextIndex := uint64(0); ; {
		b := s.pipeline.takeBatch(ctx)
		if b == nil {
			return ctx.Err()
		}
		timeout := time.Until(b.deadline)
		if timeout < time.Millisecond {
			s.pipeline.failBatches([]*batch[Call]{b}, errTimeout, false)
			continue
		}
		requests, firstIndex := b.iterateRequests(), nextIndex
		b.firstIndex, b.unansweredCount = nextIndex, len(b.calls)
		nextIndex += uint64(len(b.calls))
		s.mutex.Lock()
		s.sent = append(s.sent, b)
		s.mutex.Unlock()
		if err := send(requests, firstIndex, timeout); err != nil {
			return err
		}
	}
}

// finishRequest passes the callback of request index to finish, unless the request has ended.
func (s *sender[Call]) finishRequest(index uint64, finish func(call Call, wasResent bool)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := sort.Search(len(s.sent), func(position int) bool { return s.sent[position].firstIndex > index }) - 1
	if position < 0 {
		return
	}
	b := s.sent[position]
	if offset := index - b.firstIndex; offset < uint64(len(b.calls)) && !b.calls[offset].isAnswered {
		b.calls[offset].isAnswered = true
		finish(b.calls[offset].call, b.wasResent)
		if b.unansweredCount--; b.unansweredCount == 0 {
			s.sent = slices.Delete(s.sent, position, position+1)
			s.pipeline.releaseBatch(b)
		}
	}
}

func (s *sender[Call]) takeExpired() (expired []*batch[Call]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sent, expired = splitExpired(s.sent)
	return expired
}
