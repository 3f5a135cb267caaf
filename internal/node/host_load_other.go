//go:build !linux

package node

import "errors"

func readCPUTimes() (cpuTimes, error) { return cpuTimes{}, errors.ErrUnsupported }
