//go:build !linux

package wal

import (
	"errors"
	"os"
)

// aioContext exists only on Linux. Elsewhere openAIO returns nil, and the methods are never called.
type aioContext struct{}

func openAIO(func(descriptor int) error) *aioContext { return nil }

func (*aioContext) submitWrite(uintptr, []byte, int64) (isStarted bool) { return false }

func (*aioContext) readCompletion() (result int64, isDone bool) { return 0, false }

func (*aioContext) close() {}

func openForAIO(string) (*os.File, error) { return nil, errors.ErrUnsupported }
