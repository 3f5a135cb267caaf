package node

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// IP_FREEBIND is ip_nonlocal_bind for one socket. No packet is sent to the documentation addresses.
func TestAddressThatCanBeBoundNeedNotBeLocal(t *testing.T) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_FREEBIND, 1)
		})
		return errors.Join(controlErr, err)
	}}
	for address, expected := range map[string]bool{"127.0.0.1": true, "127.0.0.9": true, "::ffff:127.0.0.1": true, "203.0.113.1": false, "2001:db8::1": false} {
		if actual := isLocalAddress(dialer, netip.MustParseAddr(address)); actual != expected {
			t.Errorf("isLocalAddress(%s) is %t, expected %t", address, actual, expected)
		}
	}
}
