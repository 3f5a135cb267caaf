package floods

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// floodTimeout is that of each request of a flood.
	floodTimeout = 1500 * time.Millisecond
	// Other tests saturate the machine, which alone can cause an election at defaultElectionTimeout. The benchmark has that one.
	testElectionTimeout, defaultElectionTimeout = 3 * time.Second, 500 * time.Millisecond
)

// floodCase is one of the largest requests of an operation kind or API method.
type floodCase struct {
	// subject is the name of that kind or method.
	subject, variant string
	// callCount is the number of concurrent calls of the flood.
	callCount int
	// prepare stores the rows. Its result sends the request, and returns nil for the expected response.
	prepare func(*fixture) sendFunc
}

type sendFunc func(ctx context.Context, callIndex int) error

func (c *floodCase) getName() string { return c.subject + "/" + cmp.Or(c.variant, "largest") }

var errNotFinal = errors.New("no final result")

// checkOutcome accepts any final status if expectedStatuses is empty.
func checkOutcome(outcome kv.Outcome, err error, expectedStatuses ...kv.Status) error {
	switch {
	case err != nil:
		return err
	case !outcome.Status.IsFinal():
		return fmt.Errorf("%w: status %v, refusal %v", errNotFinal, outcome.Status, outcome.Refusal)
	case len(expectedStatuses) > 0 && !slices.Contains(expectedStatuses, outcome.Status):
		return fmt.Errorf("status %v with failure %+v, expected one of %v", outcome.Status, outcome.Failure, expectedStatuses)
	}
	return nil
}

// isRetryable is false for an error that rejects a request, which would mean that a documented limit is false.
func isRetryable(err error) bool {
	_, isRefused := errors.AsType[*client.RefusedError](err)
	code := connect.CodeOf(err)
	return isRefused || errors.Is(err, errNotFinal) || errors.Is(err, context.DeadlineExceeded) || code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded
}

// runCase sends the request alone and then in a flood, and returns the latency of the slowest purchase beside either.
func (f *fixture) runCase(c *floodCase) (loneLatency, floodLatency time.Duration) {
	send, electionCount := c.prepare(f), f.countElections()
	loneLatency = f.runBesidePurchases(func() {
		f.repeatUntilSuccess(c.getName(), func(ctx context.Context) error { return send(ctx, 0) })
	})
	floodLatency = f.runBesidePurchases(func() {
		ctx, cancel := context.WithTimeout(f.tb.Context(), floodTimeout)
		defer cancel()
		var group sync.WaitGroup
		var report sync.Once
		for index := range c.callCount {
			group.Go(func() {
				if err := send(ctx, 1+index); err != nil && !isRetryable(err) && ctx.Err() == nil {
					report.Do(func() { f.tb.Errorf("%s in a flood: %v", c.getName(), err) })
				}
			})
		}
		group.Wait()
	})
	if f.requireRunningNodes(); f.countElections() > electionCount {
		f.tb.Errorf("%s caused an election", c.getName())
	}
	return loneLatency, floodLatency
}

func TestEveryOperationAndMethodHasACase(t *testing.T) {
	var subjects []string
	for _, kind := range kv.ListOperationKinds() {
		subjects = append(subjects, kind.String())
	}
	methods := puckettv1.File_puckett_v1_store_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		subjects = append(subjects, string(methods.Get(index).Name()))
	}
	for _, subject := range subjects {
		if !slices.ContainsFunc(slices.Concat(operationCases, methodCases), func(c floodCase) bool { return c.subject == subject }) {
			t.Errorf("%s has no floodCase; add its largest requests to operationCases or methodCases", subject)
		}
	}
}

func TestLargestRequestsStopNoShard(t *testing.T) {
	for name, cases := range map[string][]floodCase{"operations": operationCases, "methods": methodCases} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, testElectionTimeout)
			for index := range cases {
				startTime := time.Now()
				loneLatency, floodLatency := f.runCase(&cases[index])
				t.Logf("%s took %v: purchases up to %v beside one, and %v beside a flood", cases[index].getName(), time.Since(startTime), loneLatency, floodLatency)
			}
		})
	}
}

// BenchmarkPurchaseBesideLargestRequests reports the slowest purchase, and the highest peak memory of a node.
func BenchmarkPurchaseBesideLargestRequests(b *testing.B) {
	for _, c := range slices.Concat(operationCases, methodCases) {
		b.Run(c.getName(), func(b *testing.B) {
			f, peakBytes := newFixture(b, defaultElectionTimeout), uint64(0)
			var maxLoneLatency, maxFloodLatency time.Duration
			for b.Loop() {
				loneLatency, floodLatency := f.runCase(&c)
				maxLoneLatency, maxFloodLatency = max(maxLoneLatency, loneLatency), max(maxFloodLatency, floodLatency)
			}
			for _, node := range f.cluster.GetConfig().GetAllNodes() {
				status, err := f.cluster.GetClient(node).GetStatus(b.Context())
				f.requireSuccess(err)
				peakBytes = max(peakBytes, status.Process.PeakMemoryBytes)
			}
			b.ReportMetric(float64(maxLoneLatency.Milliseconds()), "lone-ms")
			b.ReportMetric(float64(maxFloodLatency.Milliseconds()), "flood-ms")
			b.ReportMetric(float64(peakBytes>>20), "peak-MiB")
		})
	}
}
