//go:build !linux

package node

import (
	"errors"
	"time"
)

func readCPUTimes() (cpuTimes, error) { return cpuTimes{}, errors.ErrUnsupported }

func measureSleeps(sleeps [probeSleepCount]time.Duration) [probeSleepCount]time.Duration {
	return sleeps
}
