package prefetch

import "unsafe"

// Lines prefetches lineCount cache lines from address. It never faults. lineCount must be positive.
//
//go:noescape
func Lines(address unsafe.Pointer, lineCount int)
