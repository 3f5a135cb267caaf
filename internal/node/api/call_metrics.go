package api

import (
	"context"
	"path"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
)

// resultOK labels an answer that has neither an error nor a status.
const resultOK = "ok"

// callMetrics has the metrics of the API, which nodes and gateways share.
type callMetrics struct {
	callDuration *prometheus.HistogramVec
	resultCount  *prometheus.CounterVec
	streamCount  *prometheus.GaugeVec
}

func newCallMetrics() *callMetrics {
	return &callMetrics{
		callDuration: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "puckett_api_call_duration_seconds",
			Help:    "Duration of gRPC and HTTP/JSON calls other than streams, by method and by status or error code.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15),
		}, []string{"method", "result"}),
		resultCount: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "puckett_api_batched_requests_total",
			Help: "Finished requests of batches and streams, by method and by status or error code.",
		}, []string{"method", "result"}),
		streamCount: prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "puckett_api_streams", Help: "Open streams, by method."}, []string{"method"}),
	}
}

// ListCollectors returns the metrics of the API.
func (s *Service) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{s.metrics.callDuration, s.metrics.resultCount, s.metrics.streamCount}
}

func (m *callMetrics) observeCalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		startTime := time.Now()
		response, err := next(ctx, request)
		result := resultOK
		if err != nil {
			result = connect.CodeOf(err).String()
		} else if outcome, isOutcome := response.Any().(*puckettv1.Outcome); isOutcome {
			result = outcome.Status.String()
		}
		m.callDuration.WithLabelValues(path.Base(request.Spec().Procedure), result).Observe(time.Since(startTime).Seconds())
		return response, err
	}
}

// resultCounter looks a counter up once for each run of equal results.
type resultCounter struct {
	counters       *prometheus.CounterVec
	method, result string
	runLength      int
}

func (c *resultCounter) addResult(result string) {
	if result != c.result {
		c.flushRun()
		c.result = result
	}
	c.runLength++
}

func (c *resultCounter) flushRun() {
	if c.runLength > 0 {
		c.counters.WithLabelValues(c.method, c.result).Add(float64(c.runLength))
		c.runLength = 0
	}
}
