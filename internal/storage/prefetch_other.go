//go:build !amd64

package storage

import "unsafe"

// prefetchLines does nothing on this architecture.
func prefetchLines(unsafe.Pointer, int) {}
