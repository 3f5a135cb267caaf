package httpserver

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// recordingListener keeps the last connection that it has accepted.
type recordingListener struct {
	net.Listener
	accepted net.Conn
}

func (l *recordingListener) Accept() (_ net.Conn, err error) {
	l.accepted, err = l.Listener.Accept()
	return l.accepted, err
}

func TestAcceptedConnectionHasUserTimeout(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	tcpListener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(err)
	recorder := &recordingListener{Listener: tcpListener}
	listener := newLimitingListener(recorder, 1)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	requireSuccess(err)
	defer dialed.Close()
	connection, err := listener.Accept()
	requireSuccess(err)
	defer connection.Close()

	rawSocket, err := recorder.accepted.(*net.TCPConn).SyscallConn()
	requireSuccess(err)
	var milliseconds int
	requireSuccess(rawSocket.Control(func(descriptor uintptr) {
		milliseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	}))
	if err != nil || int64(milliseconds) != UnreadTimeout.Milliseconds() {
		t.Errorf("TCP_USER_TIMEOUT is %d ms with error %v, expected %v", milliseconds, err, UnreadTimeout)
	}
}

func TestListenersDoNotUseMultipathTCP(t *testing.T) {
	if new(net.ListenConfig).MultipathTCP() {
		t.Error("listeners use Multipath TCP by default, expected multipathtcp=0 from go.mod")
	}
}

// The zero net.TCPConn refuses every option.
func TestSocketThatRefusesTheUserTimeoutIsServed(t *testing.T) {
	inner := &pipeListener{connections: make(chan net.Conn, 1)}
	inner.connections <- new(net.TCPConn)
	close(inner.connections)
	if _, err := newLimitingListener(inner, 1).Accept(); err != nil {
		t.Errorf("Accept returned %v, expected the connection", err)
	}
}
