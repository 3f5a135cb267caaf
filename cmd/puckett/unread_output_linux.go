package main

import "golang.org/x/sys/unix"

// countUnreadBytes takes the descriptor that writes to a pipe or a socket.
func countUnreadBytes(descriptor int, isSocket bool) (int, error) {
	request := uint(unix.TIOCINQ) // FIONREAD
	if isSocket {
		request = unix.SIOCOUTQ
	}
	byteCount, err := unix.IoctlGetUint32(descriptor, request)
	return int(byteCount), err
}
