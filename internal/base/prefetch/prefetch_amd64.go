package prefetch

import "unsafe"

// LoadLines prefetches lineCount cache lines from address. It never faults. lineCount must be positive.
//
//go:noescape
func LoadLines(address unsafe.Pointer, lineCount int)
