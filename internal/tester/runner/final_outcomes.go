package runner

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

const (
	// maxSampledIDCount limits the final outcome queries of one worker. It is even.
	maxSampledIDCount = 100_000
	// concurrentOutcomeQueryCount limits those that run at a time.
	concurrentOutcomeQueryCount = 1024
)

// idSample has the ID of every 2^strideBits-th final answer, from the first.
type idSample struct {
	ids                     []workload.TransactionID
	answerCount, strideBits int
}

func (s *idSample) offerCall(c *call) {
	if !c.outcome.Status.IsFinal() {
		return
	}
	isSampled := s.answerCount&(1<<s.strideBits-1) == 0
	if s.answerCount++; !isSampled {
		return
	}
	if len(s.ids) == maxSampledIDCount {
		for index := range maxSampledIDCount / 2 {
			s.ids[index] = s.ids[2*index]
		}
		s.ids, s.strideBits = s.ids[:maxSampledIDCount/2], s.strideBits+1
	}
	s.ids = append(s.ids, c.request.ID)
}

// recordFinalOutcomes calls GetOutcome for r.finalIDs, so that the checker detects a forgotten or changed outcome.
func (r *run) recordFinalOutcomes(ctx context.Context) error {
	start, recorder := time.Now(), r.history.NewRecorder()
	var recorderMutex sync.Mutex
	recordOutcome := func(ctx context.Context, id workload.TransactionID) (err error) {
		query := history.OutcomeQuery{Interval: history.Interval{Invoked: r.clock.getElapsed()}, TransactionID: id.String()}
		if query.Outcome, err = r.bulkClient.GetOutcome(ctx, query.TransactionID); errors.Is(err, client.ErrIDExpired) {
			if r.hasOutcomeRetention {
				return nil
			}
			return retry.MarkPermanent(fmt.Errorf("transaction %q, without outcome_retention: %w", query.TransactionID, err))
		} else if err != nil {
			return err
		}
		query.Completed = r.clock.getElapsed()
		recorderMutex.Lock()
		defer recorderMutex.Unlock()
		recorder.RecordOutcomeQuery(&query)
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentOutcomeQueryCount)
	for _, id := range r.finalIDs {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return retryFinalRead(ctx, func(ctx context.Context) error { return recordOutcome(ctx, id) })
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("query the final outcomes: %w", err)
	}
	r.logger.Printf("queried %d final outcomes in %.1f s", len(r.finalIDs), time.Since(start).Seconds())
	return nil
}
