package prefetch

import "unsafe"

// LoadLines prefetches lineCount cache lines from address. It never faults. lineCount must be positive.
//
//go:noescape
func LoadLines(address unsafe.Pointer, lineCount int)

// loadAddresses prefetches one cache line for each of count addresses. count must be positive.
//
//go:noescape
func loadAddresses(addresses *uintptr, count int)

// loadLinesForWrite is LoadLines, and also takes the lines from the caches of other cores.
//
//go:noescape
func loadLinesForWrite(address unsafe.Pointer, lineCount int)
