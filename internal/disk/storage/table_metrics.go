package storage

import (
	"github.com/cockroachdb/pebble/v2"
)

// tableMetrics adds the sizes after compression, which Pebble does not know, to its metrics. It is immutable.
type tableMetrics struct {
	*pebble.Metrics
	// fileSizes has the size of each live table by its file number, and diskBytes is their sum.
	fileSizes map[uint64]uint64
	diskBytes uint64
	// compressionRatio is diskBytes divided by the size before compression.
	compressionRatio float64
}

// readTableMetrics reads only the sizes of the files that previous lacks.
func (s *DiskStore) readTableMetrics(previous *tableMetrics) *tableMetrics {
	metrics := &tableMetrics{Metrics: s.database.Metrics(), fileSizes: previous.fileSizes, diskBytes: previous.diskBytes, compressionRatio: previous.compressionRatio}
	if metrics.Total().TablesSize == previous.Total().TablesSize {
		return metrics
	}
	metrics.fileSizes, metrics.diskBytes = map[uint64]uint64{}, 0
	levels, _ := s.database.SSTables() // Without options it has no error.
	for _, tables := range levels {
		for index := range tables {
			number := tables[index].BackingSSTNum
			size, isKnown := previous.fileSizes[uint64(number)]
			if !isKnown {
				info, err := s.config.FS.Stat(s.config.FS.PathJoin(s.getDatabaseDirectory(), number.String()+".sst"))
				if err != nil {
					continue // A compaction has replaced the table, and requests new metrics.
				}
				size = uint64(info.Size())
			}
			metrics.fileSizes[uint64(number)] = size
		}
	}
	for _, size := range metrics.fileSizes {
		metrics.diskBytes += size
	}
	metrics.compressionRatio = min(float64(metrics.diskBytes)/float64(max(metrics.Total().TablesSize, 1)), 1)
	return metrics
}

// requestTableMetrics may be called on any goroutine. It does not block.
func (s *DiskStore) requestTableMetrics() { sendSignal(s.tableMetricsRequests) }

// serveTableMetrics refreshes tableMetrics on request, until the store closes.
func (s *DiskStore) serveTableMetrics() {
	for {
		select {
		case <-s.tableMetricsRequests:
			s.tableMetrics.Store(s.readTableMetrics(s.tableMetrics.Load()))
		case <-s.ctx.Done():
			return
		}
	}
}
