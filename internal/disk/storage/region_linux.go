package storage

import "golang.org/x/sys/unix"

// adviseHugePages requests transparent huge pages, which remove most TLB misses from lookups.
func adviseHugePages(mapping []byte) {
	// A kernel without huge pages rejects the advice, and the mapping works as it is.
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE)
}

// populatePages makes the pages of mapping resident, and does not change their content.
func populatePages(mapping []byte) {
	// If the kernel is too old or the range has been unmapped, nothing is populated.
	_ = unix.Madvise(mapping, unix.MADV_POPULATE_WRITE)
}
