package node

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/format1"
)

// This file decides which host of the cluster file this machine is. See journal/evidence-for-a-start.md.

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

// readRecordedHost returns the host on which a node last used directory, or "".
func readRecordedHost(directory string) string {
	content, _ := os.ReadFile(filepath.Join(directory, hostFileName)) // An unused directory has no such file.
	return strings.TrimSpace(string(content))
}

// isUsedFormat1Directory reports whether a node of format 1, which records no host, has run on the directory of instance.
func isUsedFormat1Directory(cluster *clusterfile.Config, instance *clusterfile.Node) bool {
	identity, _, err := wal.ReadIdentity(filepath.Join(instance.DataDirectory, LogDirectoryName))
	return err == nil && identity == format1.FormatIdentity(cluster, instance.Address) && hasEntry(instance.DataDirectory, StoreDirectoryName)
}

func isUsedDirectory(cluster *clusterfile.Config, instance *clusterfile.Node) bool {
	return hasEntry(instance.DataDirectory, hostFileName) || isUsedFormat1Directory(cluster, instance)
}

func isOnThisMachine(instance *clusterfile.Node) bool {
	return readRecordedHost(instance.DataDirectory) == instance.Host || IsLocalHost(instance.Host)
}

// isFirstInstanceOnThisMachine is for a replica that has never moved. It accepts the evidence that a machine behind
// NAT has: its listen_address, a directory of format 1, or another node's directory that was used on the same host.
func isFirstInstanceOnThisMachine(cluster *clusterfile.Config, instance *clusterfile.Node) bool {
	listenAddress, err := netip.ParseAddrPort(instance.HTTPListenAddress)
	if address := listenAddress.Addr(); err == nil && !address.IsUnspecified() && !address.IsLoopback() && isLocalAddress(net.Dialer{}, address) {
		return true
	}
	return isUsedFormat1Directory(cluster, instance) || slices.ContainsFunc(cluster.Nodes, func(other clusterfile.Node) bool {
		return other.Host == instance.Host && readRecordedHost(other.DataDirectory) == instance.Host
	})
}

// hasOnlyOutdatedPeerCopies reports whether the used directories of instance's peers, of which there is at least one, are of
// format 1 and lack an entry that instance has committed. The peers then run elsewhere. A restore of format 1 leaves
// such copies on every machine, because it runs nodes on the directories.
func hasOnlyOutdatedPeerCopies(cluster *clusterfile.Config, instance *clusterfile.Node) bool {
	var logDirectories []string
	for _, address := range instance.Address.ListPeers() {
		if peer := &cluster.Nodes[address]; isUsedFormat1Directory(cluster, peer) {
			logDirectories = append(logDirectories, filepath.Join(peer.DataDirectory, LogDirectoryName))
		}
	}
	if len(logDirectories) == 0 {
		return false
	}
	state, err := replica.DescribeState(wal.FindLastState(filepath.Join(instance.DataDirectory, LogDirectoryName)))
	hasCommit := func(directory string) bool { return wal.HasIndexAbove(directory, state.GetCommitIndex()-1) }
	hasHostFile := func(peer wire.Address) bool { return hasEntry(cluster.Nodes[peer].DataDirectory, hostFileName) }
	// hasHostFile is last, because a peer on a shared volume may start meanwhile. It writes that file before it changes its log.
	return err == nil && state.GetCommitIndex() > 0 && !slices.ContainsFunc(logDirectories, hasCommit) && !slices.ContainsFunc(instance.Address.ListPeers(), hasHostFile)
}

// checkMachineIsNotAnotherHost guards the first use of the data directory of self, which is an unused copy from the
// installation, of format 1, or absent. It fails if this machine has the data of another host, as it does after machines have
// exchanged addresses or disks. Hosts may share a cluster directory if one machine has the addresses of both, or
// if the replicas of a shard do, as on the volume of several containers.
func checkMachineIsNotAnotherHost(cluster *clusterfile.Config, self wire.Address) error {
	// lastEmptyIndex is the highest log index of a new or restored shard that has committed nothing.
	const lastEmptyIndex = 1
	own := &cluster.Nodes[self]
	isUsedHere := func(node wire.Address) bool { return isUsedDirectory(cluster, &cluster.Nodes[node]) }
	for _, other := range cluster.Nodes {
		switch {
		case other.Host == own.Host, readRecordedHost(other.DataDirectory) != other.Host:
		case (isUsedHere(self) || slices.ContainsFunc(other.Address.ListPeers(), isUsedHere)) && !hasOnlyOutdatedPeerCopies(cluster, &other):
		case IsLocalHost(own.Host) && IsLocalHost(other.Host):
		case wal.HasIndexAbove(filepath.Join(other.DataDirectory, LogDirectoryName), lastEmptyIndex):
			return fmt.Errorf("node %v of host %s has never used %s, and %s has the data of host %s; if hosts are swapped, correct the addresses, "+
				"the disks or --host, and if this machine is no longer %[5]s, move the data directories of both hosts away",
				self, own.Host, own.DataDirectory, other.DataDirectory, other.Host)
		}
	}
	return nil
}
