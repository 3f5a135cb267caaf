//go:build !linux

package node

import "time"

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }
