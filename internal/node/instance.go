package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/move"
)

// ErrMoved means that this machine does not hold the replica, or no longer does. A restart would not change that.
var ErrMoved = move.ErrMoved

// errUnknownHost means that the process cannot tell which host it runs on. A name may be mistyped or an address not yet
// assigned, so unlike ErrMoved it must not end the restarts. It is also the state of a host that has been removed.
var errUnknownHost = errors.New("this machine is not a host of the cluster")

// MovedExitCode is the exit status of a node process that ends with ErrMoved.
const MovedExitCode = 3

// selectInstance returns the entry of self that this process is: the one on host or, if host is empty,
// the one on this machine. Two machines must never be the same instance, so that needs evidence.
func selectInstance(cluster *clusterfile.Config, self wire.Address, host string) (*clusterfile.Node, error) {
	instance, incoming := &cluster.Nodes[self], cluster.FindIncoming(self)
	machine := newMachine(cluster)
	isOnThisMachine := func(candidate *clusterfile.Node) bool {
		return machine.FindManifest(candidate.DataDirectory).Host == candidate.Host || IsLocalHost(candidate.Host)
	}
	switch {
	case host == instance.Host, host == "" && isOnThisMachine(instance):
		return instance, nil
	case incoming != nil && (host == incoming.Host || host == "" && isOnThisMachine(incoming)):
		return incoming, nil
	case host != "":
		return nil, fmt.Errorf("%w: %s assigns node %v to %s, not to %s", classifyOtherHost(cluster, host), cluster.Path, self, instance.Host, host)
	case instance.Generation == 0 && incoming == nil && isFirstInstanceOnThisMachine(machine, instance):
		return instance, nil
	}
	// The name may resolve at the next start, so this is not ErrMoved.
	if _, err := resolveHost(instance.Host); err != nil {
		return nil, fmt.Errorf("%s assigns node %v to %s; if this is that host, pass --host: %w", cluster.Path, self, instance.Host, err)
	}
	return nil, fmt.Errorf("%w: %s assigns node %v to %s, which is not an address of this machine; if this is that host, pass --host",
		classifyOtherHost(cluster, ""), cluster.Path, self, instance.Host)
}

// classifyOtherHost returns ErrMoved if the host of this process is known, and otherwise errUnknownHost. host may be empty.
func classifyOtherHost(cluster *clusterfile.Config, host string) error {
	hosts := cluster.GetHosts()
	if host == "" && slices.ContainsFunc(hosts, IsLocalHost) || host != "" && (slices.Contains(hosts, host) || IsLocalHost(host)) {
		return ErrMoved
	}
	return errUnknownHost
}

// getInstance returns the entry of this process.
func (n *node) getInstance() *clusterfile.Node { return &n.Cluster.Nodes[n.Self] }

// IsLocalHost reports whether host is an address of this machine.
func IsLocalHost(host string) bool {
	addresses, _ := resolveHost(host) // A name that does not resolve has no address.
	return slices.ContainsFunc(addresses, func(address netip.Addr) bool { return isLocalAddress(net.Dialer{}, address) })
}

func resolveHost(host string) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}, nil // The resolver would drop an IPv6 zone.
	}
	return net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
}

// isLocalAddress connects a UDP socket to address, which sends no packet, and reports whether address is
// its source too. A bind alone proves nothing with ip_nonlocal_bind, and a list of the interfaces needs
// a netlink socket, which the systemd unit forbids.
func isLocalAddress(dialer net.Dialer, address netip.Addr) bool {
	const discardPort = 9
	address = address.Unmap()
	// IPv6 selects a local destination as the source. IPv4 may select another, but refuses a source that is not local.
	if address.Is4() {
		dialer.LocalAddr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0))
	}
	socket, err := dialer.Dial("udp", netip.AddrPortFrom(address, discardPort).String())
	if err != nil {
		return false
	}
	defer socket.Close()
	return socket.LocalAddr().(*net.UDPAddr).IP.Equal(address.AsSlice())
}

// isFirstInstanceOnThisMachine is for a replica that has never moved. It accepts the evidence that a machine behind
// NAT has: its listen_address, a used directory that names no host, or another node's directory that was used on the same host.
func isFirstInstanceOnThisMachine(machine *datadir.Machine, instance *clusterfile.Node) bool {
	listenAddress, err := netip.ParseAddrPort(instance.HTTPListenAddress)
	if address := listenAddress.Addr(); err == nil && !address.IsUnspecified() && !address.IsLoopback() && isLocalAddress(net.Dialer{}, address) {
		return true
	}
	return machine.FindManifest(instance.DataDirectory).Host == datadir.UnknownHost || slices.ContainsFunc(machine.Instances, func(other datadir.Instance) bool {
		return other.Host == instance.Host && machine.FindManifest(other.Directory).Host == instance.Host
	})
}
