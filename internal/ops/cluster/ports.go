package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"strconv"
	"syscall"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

const (
	// firstTemporaryPort leaves the default ports to a cluster of up to 1,400 nodes.
	firstTemporaryPort        = 10240
	defaultFirstEphemeralPort = 32768
	minTemporaryPortCount     = 2048
	portsPerBlock             = 32
	maxReservationTries       = 200
)

var errPortInUse = errors.New("already in use")

// getLastTemporaryPort returns the last port below the ephemeral range, where no outgoing connection
// can occupy the port of a stopped node. ephemeralRange is the text of Linux's ip_local_port_range.
// If that leaves too few ports, the default range applies, and a collision is reported at the start.
func getLastTemporaryPort(ephemeralRange string) int {
	var firstEphemeralPort int
	if _, err := fmt.Sscan(ephemeralRange, &firstEphemeralPort); err != nil || firstEphemeralPort < firstTemporaryPort+minTemporaryPortCount {
		firstEphemeralPort = defaultFirstEphemeralPort
	}
	return firstEphemeralPort - 1
}

// PortReservation is a range of free TCP ports that no other PortReservation on this machine
// overlaps. It holds a UDP socket on the first port of each block, which ends with the process.
type PortReservation struct {
	BasePort int
	sockets  []net.PacketConn
}

// ReservePorts finds portCount consecutive TCP ports that are unused on every IPv4 address of this machine, since
// a cluster can move to any loopback address.
func ReservePorts(portCount int) (*PortReservation, error) {
	ephemeralRange, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Other systems have no such file.
	lastTemporaryPort := getLastTemporaryPort(string(ephemeralRange))
	totalBlockCount := (lastTemporaryPort + 1 - firstTemporaryPort) / portsPerBlock
	startCount := totalBlockCount - (portCount+portsPerBlock-1)/portsPerBlock + 1
	err := errors.New("the range is too small")
	for try := 0; try < maxReservationTries && startCount > 0; try++ {
		reservation := &PortReservation{BasePort: firstTemporaryPort + portsPerBlock*rand.IntN(startCount)}
		if err = reservation.acquirePorts(portCount); err == nil {
			return reservation, nil
		}
		reservation.Release()
	}
	return nil, fmt.Errorf("find %d consecutive free ports from %d to %d: %w", portCount, firstTemporaryPort, lastTemporaryPort, err)
}

func (r *PortReservation) acquirePorts(portCount int) error {
	for offset := range portCount {
		port := strconv.Itoa(r.BasePort + offset)
		if offset%portsPerBlock == 0 {
			socket, err := net.ListenPacket("udp", net.JoinHostPort(clusterfile.DefaultHost, port))
			if err != nil {
				return err
			}
			r.sockets = append(r.sockets, socket)
		}
		if err := checkNoListener(r.BasePort + offset); err != nil {
			return fmt.Errorf("port %s: %w", port, err)
		}
	}
	return nil
}

// Release ends the reservation.
func (r *PortReservation) Release() {
	for _, socket := range r.sockets {
		_ = socket.Close() // Nothing was sent, so nothing can be lost.
	}
	r.sockets = nil
}

// checkNoListener binds the wildcard address, which conflicts with a listener on any address. It does not
// listen, so the port is never reachable from the network.
func checkNoListener(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	if runtime.GOOS == "linux" {
		// This ignores closed connections. Other systems would ignore the listeners too.
		err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	return errors.Join(err, syscall.Bind(socket, &syscall.SockaddrInet4{Port: port}), syscall.Close(socket))
}

func checkPortIsFree(address string) error {
	// A child that is forked meanwhile would keep the port bound until it calls exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return fmt.Errorf("port %s is %w", address, errPortInUse)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return fmt.Errorf("%s is not an address of this machine", address)
	case err != nil:
		return err
	}
	return listener.Close()
}
