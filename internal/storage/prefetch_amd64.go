package storage

import "unsafe"

// prefetchLines starts to load lineCount cache lines from address, and does not wait for them.
// It never faults. lineCount must be positive.
//
//go:noescape
func prefetchLines(address unsafe.Pointer, lineCount int)
