//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// aioContext exists only on Linux. Elsewhere openAIO returns nil, and the methods are never called.
type aioContext struct{}

func openAIO(func(descriptor int) error) *aioContext { return nil }

func (*aioContext) submit(uintptr, []byte, int64) (isStarted bool) { return false }

func (*aioContext) reap() (result int64, isDone bool) { return 0, false }

func (*aioContext) close() {}

func enableDirectIO(vfs.File) (isEnabled bool) { return false }
