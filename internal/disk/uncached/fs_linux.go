package uncached

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// SetDirect makes file bypass the page cache, or use it again. It returns false if the file system does not support that.
func SetDirect(file vfs.File, isDirect bool) (isSet bool) {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	flags := 0
	if isDirect {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	return err == nil
}
