package httpserver

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// setUserTimeout makes the kernel close a connection whose output has not been acknowledged for UnreadTimeout.
// Small writes fit in the socket's buffer, so no write deadline expires, and TCP sends no keepalives meanwhile.
func setUserTimeout(socket net.Conn) error {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	rawSocket, err := tcpSocket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = rawSocket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(UnreadTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
