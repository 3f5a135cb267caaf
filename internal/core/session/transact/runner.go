// Package transact runs transactions that read rows. An attempt fetches rows into a ReadSet, and then either commits
// with it or validates it. If a row has changed in between, the attempt conflicts and another follows.
//
// Read and Transact repeat attempts themselves. With Fetch, CommitReadSet and ValidateReadSet the caller does,
// and may continue the transaction in another process.
package transact

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/session/barrier"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
)

// Runner runs the transactions that read.
type Runner struct {
	partialBudget exchange.PartialBudget

	router       *exchange.Router
	barrierReads *barrier.ReadScheduler
	// lockQueueEnd is the time until which IsInLockQueue is true.
	lockQueueEnd time.Duration
	hashBuffer   []byte
}

// NewRunner returns a Runner that reads hot rows through barrierReads, and sends its other requests through router.
func NewRunner(router *exchange.Router, barrierReads *barrier.ReadScheduler) *Runner {
	return &Runner{router: router, barrierReads: barrierReads}
}
