//go:build !amd64

package prefetch

import "unsafe"

// LoadLines does nothing on this architecture.
func LoadLines(unsafe.Pointer, int) {}

func loadAddresses(*uintptr, int) {}

func loadLinesForWrite(unsafe.Pointer, int) {}
