package backup

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var lagDescription = prometheus.NewDesc("puckett_backup_lag_seconds", "Age of the last durable restore point.", nil, nil)

// NewLagCollector exports the age of lastPoint, which is infinite while that is zero. It exports nothing unless isWriter.
func NewLagCollector(getState func() (lastPoint time.Time, isWriter bool)) prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		lastPoint, isWriter := getState()
		lag := math.Inf(1)
		if !lastPoint.IsZero() {
			lag = time.Since(lastPoint).Seconds()
		}
		if isWriter {
			metrics <- prometheus.MustNewConstMetric(lagDescription, prometheus.GaugeValue, lag)
		}
	})
}
