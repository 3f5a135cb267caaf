package transport

import (
	"io"
	"net"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// listenAsUser changes the user of one thread, which ends with its goroutine.
func listenAsUser(t *testing.T, userID uintptr, name string) (listener net.Listener) {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		var err error
		if _, _, errno := unix.RawSyscall(unix.SYS_SETUID, userID, 0, 0); errno != 0 {
			err = errno
		} else {
			listener, err = net.Listen("unix", name)
		}
		result <- err
	}()
	requireNoError(t, <-result)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestSocketOfAnotherUserGetsNoHandshake(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can listen as another user")
	}
	const otherUserID = 65534
	c := newTestCluster(t, 1, Config{Options: Options{UseOnlyTCP: true}})
	listener := listenAsUser(t, otherUserID, c.config.getLocalSocketName(c.addresses[0]))
	c.connectMember(c.startClient(), 0)
	conn, err := listener.Accept()
	requireNoError(t, err)
	defer conn.Close()
	if received, err := io.ReadAll(conn); err != nil || len(received) > 0 {
		t.Errorf("the other user received %q with error %v, expected a closed connection", received, err)
	}
}
