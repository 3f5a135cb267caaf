//go:build !linux

package node

import "time"

func sleep(duration time.Duration) { time.Sleep(duration) }
