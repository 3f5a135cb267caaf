package uncached

import "golang.org/x/sys/unix"

func bypassPageCache(descriptor uintptr) {
	_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT) // See FS.
}
