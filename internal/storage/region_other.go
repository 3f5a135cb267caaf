//go:build !linux

package storage

// adviseHugePages does nothing, because only Linux has transparent huge pages.
func adviseHugePages([]byte) {}
