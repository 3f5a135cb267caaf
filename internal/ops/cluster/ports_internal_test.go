package cluster

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
)

func TestTemporaryPortsEndBelowTheEphemeralRange(t *testing.T) {
	for ephemeralRange, expected := range map[string]int{"32768\t60999\n": 32767, "16384\t65535\n": 16383, "1024\t65535\n": 32767, "": 32767} {
		if actual := getLastTemporaryPort(ephemeralRange); actual != expected {
			t.Errorf("last port for the ephemeral range %q is %d, expected %d", ephemeralRange, actual, expected)
		}
	}
}

func TestReservationSkipsListenerOnOtherLoopbackAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.4:0")
	if err != nil {
		t.Skipf("127.0.0.4 is not a loopback address here: %v", err)
	}
	defer listener.Close()
	reservation := &PortReservation{BasePort: int(netip.MustParseAddrPort(listener.Addr().String()).Port())}
	defer reservation.Release()
	if err := reservation.acquirePorts(1); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("the reservation of port %d returned %v, expected EADDRINUSE", reservation.BasePort, err)
	}
}
