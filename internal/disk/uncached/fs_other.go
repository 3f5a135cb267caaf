//go:build !linux

package uncached

func bypassPageCache(uintptr) {}
