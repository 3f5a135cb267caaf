//go:build !linux

package storage

// adviseHugePages does nothing, because only Linux has transparent huge pages.
func adviseHugePages([]byte) {}

// populatePages does nothing, so pages become resident on first use.
func populatePages([]byte) {}
