package catalog

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// HostID is the random ID of an agent's directory. In a cluster without agents it is the host's address.
type HostID string

// HostState says what the controller may do with a host.
type HostState string

// The states of a host.
const (
	HostActive HostState = "active"
	// HostMaintenance means that the host neither receives nor loses a replica, however long it is down.
	HostMaintenance HostState = "maintenance"
	// HostDraining means that its replicas move away, or are replaced at once if it is down.
	HostDraining HostState = "draining"
	// HostRemoved means that it has only former instances, which it deletes if it returns.
	HostRemoved HostState = "removed"
)

// NoZone is the zone of a spare, and of the only host of a cluster.
const NoZone = -1

// ReservedPortCount is the number of ports below Host.BasePort: those of the catalog's nodes, and then that of the agent.
const ReservedPortCount = keyspace.ReplicaCount*clusterfile.PortsPerNode + agentPortOffset

// agentPortOffset skips the port just below Host.BasePort, which is the default of a gateway.
const agentPortOffset = 2

// Host is one machine.
type Host struct {
	ID HostID `json:"id"`
	// Address and ListenAddress are those of clusterfile.HostEntry.
	Address       string    `json:"address"`
	ListenAddress string    `json:"listen_address,omitempty"`
	Zone          int       `json:"zone"`
	State         HostState `json:"state"`
	// DataDirectory and CredentialsDirectory are those of the host's cluster file.
	DataDirectory        string `json:"data_directory"`
	CredentialsDirectory string `json:"credentials_directory,omitempty"`
	// BasePort is the lowest port of a new data node.
	BasePort int `json:"base_port"`
	// MaxNodeCount limits the data nodes that the host receives, unless it is 0.
	MaxNodeCount int `json:"max_nodes,omitempty"`
	// IsZoneProvisional marks a spare that has taken its zone for a removal, until it has a replica. It requires format.FeatureProvisionalZone.
	IsZoneProvisional bool `json:"is_zone_provisional,omitempty"`
}

// GetAgentAddress returns the HOST:PORT of the host's agent.
func (h *Host) GetAgentAddress() string {
	return net.JoinHostPort(h.Address, strconv.Itoa(h.BasePort-agentPortOffset))
}

// GetAgentListenAddress returns the HOST:PORT that the host's agent binds.
func (h *Host) GetAgentListenAddress() string {
	entry := clusterfile.HostEntry{Address: h.Address, ListenAddress: h.ListenAddress}
	return net.JoinHostPort(entry.GetListenHost(), strconv.Itoa(h.BasePort-agentPortOffset))
}

// FindHost returns the host with id, or nil.
func (d *Document) FindHost(id HostID) *Host {
	if index := slices.IndexFunc(d.Hosts, func(host Host) bool { return host.ID == id }); index >= 0 {
		return &d.Hosts[index]
	}
	return nil
}

// GetHostByAddress returns the host at address that is not removed.
func (d *Document) GetHostByAddress(address string) (*Host, error) {
	if index := slices.IndexFunc(d.Hosts, func(host Host) bool { return host.Address == address && host.State != HostRemoved }); index >= 0 {
		return &d.Hosts[index], nil
	}
	return nil, fmt.Errorf("host %q is not in the cluster, which has %s", address, strings.Join(d.ListAddresses(), ", "))
}

// ListAddresses returns the addresses of the hosts that are not removed.
func (d *Document) ListAddresses() (addresses []string) {
	for _, host := range d.Hosts {
		if host.State != HostRemoved {
			addresses = append(addresses, host.Address)
		}
	}
	return addresses
}

// GetLocation returns the address of instance.
func (d *Document) GetLocation(instance Instance) placement.Location {
	return placement.Location{Generation: instance.Generation, Host: d.FindHost(instance.HostID).Address, HTTPPort: instance.HTTPPort, BinaryPort: instance.BinaryPort}
}

// CountZoneHosts returns the number of hosts of each zone that are neither draining nor removed.
func (d *Document) CountZoneHosts() []int {
	hostCounts := make([]int, keyspace.ReplicaCount)
	for _, host := range d.Hosts {
		if host.Zone != NoZone && (host.State == HostActive || host.State == HostMaintenance) {
			hostCounts[host.Zone]++
		}
	}
	return hostCounts
}

// FindSmallestZone returns the lowest of the zones with the fewest hosts.
func (d *Document) FindSmallestZone() int {
	hostCounts := d.CountZoneHosts()
	return slices.Index(hostCounts, slices.Min(hostCounts))
}

// CheckHasZones fails if one host has every replica.
func (d *Document) CheckHasZones() error {
	if host := d.FindHost(d.Data.Replicas[0].Instance.HostID); host.Zone == NoZone {
		return fmt.Errorf("host %q has every replica, so the cluster has no zones; restore a backup on %d or more hosts", host.Address, keyspace.ReplicaCount)
	}
	return nil
}

// AddHost adds an active host without replicas.
func (d *Document) AddHost(host Host) error {
	if _, err := d.GetHostByAddress(host.Address); err == nil || d.FindHost(host.ID) != nil {
		return fmt.Errorf("host %q is already in the cluster", host.Address)
	}
	host.State = HostActive
	d.Hosts = append(d.Hosts, host)
	return d.CheckHasZones()
}

// DrainHosts marks the hosts at addresses as draining. It fails if a zone would keep no host.
func (d *Document) DrainHosts(addresses []string) error {
	for _, address := range addresses {
		host, err := d.GetHostByAddress(address)
		if err != nil {
			return err
		}
		host.State = HostDraining
	}
	if err := d.CheckHasZones(); err != nil {
		return err
	}
	if zone := slices.Index(d.CountZoneHosts(), 0); zone >= 0 {
		return fmt.Errorf("zone %d would have 0 hosts, expected 1 to %d, because it has one replica of each shard", zone, len(d.Data.Replicas)/keyspace.ReplicaCount)
	}
	return nil
}

// AssignSpares gives each zone that has no host besides those at addresses a spare that isEligible accepts, if there is one.
func (d *Document) AssignSpares(addresses []string, isEligible func(*Host) bool) {
	isRemaining := func(host Host) bool {
		return (host.State == HostActive || host.State == HostMaintenance) && !slices.Contains(addresses, host.Address)
	}
	for zone := range keyspace.ReplicaCount {
		hasHost := slices.ContainsFunc(d.Hosts, func(host Host) bool { return host.Zone == zone && isRemaining(host) })
		index := slices.IndexFunc(d.Hosts, func(host Host) bool {
			return host.Zone == NoZone && host.State == HostActive && isRemaining(host) && isEligible(&host)
		})
		if !hasHost && index >= 0 && d.CheckHasZones() == nil {
			d.Hosts[index].Zone = zone
		}
	}
}

// CancelMoves makes the draining hosts active, drops the planned moves, and has the controller cancel the running ones.
// It returns the number of those hosts, and the destinations of all moves.
func (d *Document) CancelMoves() (hostCount int, destinations []InstanceID) {
	for index := range d.Hosts {
		if host := &d.Hosts[index]; host.State == HostDraining {
			host.State, hostCount = HostActive, hostCount+1
		}
	}
	for _, id := range d.ListReplicas() {
		entry := d.GetReplica(id)
		if !entry.Operation.Phase.IsMove() {
			continue
		}
		destinations = append(destinations, InstanceID{id, entry.Operation.Destination.Generation})
		if entry.Operation.Phase == PhasePlanned {
			entry.DropMove()
		} else {
			entry.Operation.Phase = PhaseCancelling
		}
	}
	return hostCount, destinations
}

// AllocateInstance assigns the next generation of the replica with id to a new directory on host, which takes the
// replica's zone if it is a spare. The caller stores the result in the document before the next call.
func (d *Document) AllocateInstance(id ReplicaID, host *Host) Instance {
	entry := d.GetReplica(id)
	entry.NextGeneration++
	return d.PlaceInstance(id, host, entry.NextGeneration-1)
}

// PlaceInstance is AllocateInstance for a generation that no cluster file has shown yet.
func (d *Document) PlaceInstance(id ReplicaID, host *Host, generation replica.Generation) Instance {
	host.Zone = id.Address.GetReplica()
	port := getCatalogPort(host, id.Address.GetReplica())
	if id.Group == DataGroup {
		port = d.findFreePorts(host)
	}
	return Instance{HostID: host.ID, Generation: generation, HTTPPort: port, BinaryPort: port + 1}
}

func getCatalogPort(host *Host, zone int) int {
	return host.BasePort - ReservedPortCount + zone*clusterfile.PortsPerNode
}

// findFreePorts returns the first of two consecutive ports of host that no assigned instance has.
func (d *Document) findFreePorts(host *Host) int {
	isUsed := map[int]bool{}
	for index := range d.Data.Replicas {
		for _, instance := range d.Data.Replicas[index].ListAssignedInstances() {
			if instance.HostID == host.ID {
				isUsed[instance.HTTPPort], isUsed[instance.BinaryPort] = true, true
			}
		}
	}
	port := host.BasePort
	for isUsed[port] || isUsed[port+1] {
		port += clusterfile.PortsPerNode
	}
	return port
}

// AssignCatalog makes a new catalog cluster with clusterID, on the first host of each zone that isEligible accepts, or else on a spare.
func (d *Document) AssignCatalog(clusterID clusterfile.ID, isEligible func(*Host) bool) error {
	d.Catalog = Group{ClusterID: clusterID, Replicas: make([]Replica, keyspace.ReplicaCount)}
	for zone := range d.Catalog.Replicas {
		findHost := func(hostZone int) int {
			return slices.IndexFunc(d.Hosts, func(host Host) bool { return host.Zone == hostZone && host.State != HostRemoved && isEligible(&host) })
		}
		index := findHost(zone)
		if index < 0 {
			// The only host of a cluster has no zone either, and gets none.
			if index = findHost(NoZone); index < 0 {
				return fmt.Errorf("zone %d has no host with a running agent, but the catalog needs one in each zone", zone)
			} else if d.CheckHasZones() == nil {
				d.Hosts[index].Zone = zone
			}
		}
		d.Catalog.Replicas[zone] = newCatalogReplica(&d.Hosts[index], zone)
	}
	return nil
}

func newCatalogReplica(host *Host, zone int) Replica {
	port := getCatalogPort(host, zone)
	return Replica{Instance: Instance{HostID: host.ID, HTTPPort: port, BinaryPort: port + 1}, NextGeneration: 1}
}
