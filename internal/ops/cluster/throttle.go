package cluster

import (
	"context"
	"os"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// throttlePeriod is the cycle of Throttle.
const throttlePeriod = 10 * time.Millisecond

// Throttle lets node run only for the first runFraction of every 10 ms, until stop is called or the
// process ends. All nodes have the same cycle, as on one slow machine. When stop returns, the process runs.
func (s *Supervisor) Throttle(node wire.Address, runFraction float64) (stop func(), err error) {
	process, err := findLiveProcess(s.getPIDPath(node))
	if process == nil {
		return func() {}, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		defer process.Release()
		runThrottle(ctx, process, time.Duration(runFraction*float64(throttlePeriod)))
	}()
	return func() { cancel(); <-stopped }, nil
}

// runThrottle returns early once a signal fails, which means that the process has ended.
func runThrottle(ctx context.Context, process *os.Process, runTime time.Duration) {
	sleepUntilPhase := func(phase time.Duration) {
		time.Sleep((phase - time.Duration(time.Now().UnixNano())%throttlePeriod + throttlePeriod) % throttlePeriod)
	}
	for ctx.Err() == nil {
		if sleepUntilPhase(runTime); process.Signal(syscall.SIGSTOP) != nil {
			return
		}
		if sleepUntilPhase(0); process.Signal(syscall.SIGCONT) != nil {
			return
		}
	}
}
