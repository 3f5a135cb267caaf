package transport

import (
	"fmt"
	"net"
	"runtime"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

// Processes on one machine connect through a Unix socket, whose writes cost less than those of loopback
// TCP. The handshake, TLS and injected faults are the same on both, so the socket needs no permissions
// of its own, and a dialer that does not find it uses TCP. So does one that finds another user's socket, since any
// user can bind its name and then stall the connections.

// hasLocalSockets is true where Unix sockets have an abstract namespace, which leaves no file behind.
const hasLocalSockets = runtime.GOOS == "linux"

// streamConn is a *net.TCPConn or a *net.UnixConn.
type streamConn interface {
	net.Conn
	syscall.Conn
}

// getLocalSocketName returns the Unix socket that stands for a TCP address. A name has at most 107 bytes.
func (c *Config) getLocalSocketName(hostPort string) string {
	if c.Options.HasSeparateHosts {
		hostPort += "/" + c.Placement.GetRevision().Locations[c.Self].Host // Only the nodes of one host agree on this name.
	}
	return fmt.Sprintf("@puckett-%016x", xxhash.Sum64String(c.ClusterID+"/"+hostPort))
}

// openLocalListener returns nil if the node has no Unix socket.
func (c *Config) openLocalListener() net.Listener {
	if !hasLocalSockets || c.Options.UseOnlyTCP {
		return nil
	}
	_, port, _ := net.SplitHostPort(c.Listener.Addr().String()) // A TCP listener's address has a port.
	listener, err := net.Listen("unix", c.getLocalSocketName(net.JoinHostPort(c.Placement.GetRevision().Locations[c.Self].Host, port)))
	if err != nil {
		c.Logger.Warn("processes on this machine will connect through TCP", "error", err)
	}
	return listener
}
