//go:build !linux

package node

import (
	"errors"
	"time"
)

func readCPUTimes() (cpuTimes, error) { return cpuTimes{}, errors.ErrUnsupported }

func measureSleeps([probeSleepCount]time.Duration, time.Duration) []time.Duration { return nil }
