//go:build !amd64

package prefetch

import "unsafe"

// Lines does nothing on this architecture.
func Lines(unsafe.Pointer, int) {}
