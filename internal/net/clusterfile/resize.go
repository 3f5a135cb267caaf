package clusterfile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Resize is a change of the set of hosts.
type Resize struct {
	AddedHosts   []string `yaml:"added_hosts,omitempty"`
	RemovedHosts []string `yaml:"removed_hosts,omitempty"`
}

// IsEqual reports whether both have the same hosts, in any order.
func (r Resize) IsEqual(other Resize) bool {
	haveSameHosts := func(a, b []string) bool {
		return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
	}
	return haveSameHosts(r.AddedHosts, other.AddedHosts) && haveSameHosts(r.RemovedHosts, other.RemovedHosts)
}

// String returns the subcommand and the flag that perform the change.
func (r Resize) String() string {
	if len(r.AddedHosts) > 0 {
		return "add-hosts --hosts " + strings.Join(r.AddedHosts, ",")
	}
	return "remove-hosts --hosts " + strings.Join(r.RemovedHosts, ",")
}

// PlanResize returns a copy of the configuration with the moves that perform resize. It writes nothing.
//
// An added host joins the zone that has the fewest. A replica stays in its zone. Within a zone, the
// node counts of the remaining hosts end up at most one apart, and so do their preferred leaders.
// The ports of a destination count up from basePort or, if that is 0, from the lowest in the file.
func (c *Config) PlanResize(resize Resize, basePort int) (*Config, error) {
	if err := c.validateResize(resize); err != nil {
		return nil, err
	}
	source := c.CloneContent()
	source.Resize = resize
	for _, address := range resize.AddedHosts {
		source.Hosts = append(source.Hosts, HostEntry{Address: address, Zone: new(source.findSmallestZone())})
	}
	spread, hosts := newFollowerSpread(c.ShardCount), c.GetHosts()
	for _, node := range c.Nodes {
		spread.assignNode(node.Address, slices.Index(hosts, node.Host))
	}
	for zone := range keyspace.ReplicaCount {
		assignments, err := c.assignZone(source, zone, spread)
		if err != nil {
			return nil, err
		}
		for _, assignment := range assignments {
			assignment.addIncomingEntries(c, cmp.Or(basePort, c.findLowestPort()))
		}
	}
	return Build(c.Path, source)
}

func (c *Config) validateResize(resize Resize) error {
	named := slices.Concat(resize.AddedHosts, resize.RemovedHosts)
	switch {
	case len(named) == 0:
		return errors.New("no hosts are given")
	case len(c.Incoming) > 0:
		return fmt.Errorf("%d moves of '%v' are pending", len(c.Incoming), c.GetResize())
	case len(c.document.Hosts) == 1:
		return fmt.Errorf("host %q has every replica, so the cluster has no zones; restore a backup on %d or more hosts", c.GetHosts()[0], keyspace.ReplicaCount)
	}
	for index, host := range named {
		_, err := c.GetHostNodes(host)
		switch isAdded := index < len(resize.AddedHosts); {
		case slices.Contains(named[:index], host):
			return fmt.Errorf("host %q is given twice", host)
		case isAdded && err == nil:
			return fmt.Errorf("host %q is already in %s", host, c.Path)
		case !isAdded && err != nil:
			return err
		}
	}
	return nil
}

func (d *Content) findSmallestZone() int {
	hostCounts := make([]int, keyspace.ReplicaCount)
	for _, host := range d.Hosts {
		hostCounts[*host.Zone]++
	}
	return slices.Index(hostCounts, slices.Min(hostCounts))
}

func (c *Config) findLowestPort() int {
	port := math.MaxUint16
	for _, node := range c.Nodes {
		port = min(port, node.HTTPPort, node.BinaryPort)
	}
	return port
}

// FindSeed returns the node of host with the lowest HTTP port, or nil if the host has no node. It moves only
// when its host is removed, so clients, load balancers and bookmarks can rely on its address.
func (c *Config) FindSeed(host string) (seed *Node) {
	for index := range c.Nodes {
		if node := &c.Nodes[index]; node.Host == host && (seed == nil || node.HTTPPort < seed.HTTPPort) {
			seed = node
		}
	}
	return seed
}

// hostAssignment has the nodes that a host will hold.
type hostAssignment struct {
	host               *HostEntry
	hostIndex          int
	leaders, followers []wire.Address
	// seed is the result of Config.FindSeed. It does not move.
	seed *Node
}

func (a *hostAssignment) countLeaders() int { return len(a.leaders) }

func (a *hostAssignment) countNodes() int { return len(a.leaders) + len(a.followers) }

func (a *hostAssignment) isSeed(node wire.Address) bool {
	return a.seed != nil && a.seed.Address == node
}

// assignZone returns the assignment of each host of zone that remains.
func (c *Config) assignZone(source *Content, zone int, spread *followerSpread) ([]*hostAssignment, error) {
	var remaining []*hostAssignment
	var displaced hostAssignment
	for index := range source.Hosts {
		host := &source.Hosts[index]
		if *host.Zone != zone {
			continue
		}
		assignment := &displaced
		if !slices.Contains(source.Resize.RemovedHosts, host.Address) {
			assignment = &hostAssignment{host: host, hostIndex: index, seed: c.FindSeed(host.Address)}
			remaining = append(remaining, assignment)
		}
		for _, node := range c.Nodes {
			switch {
			case node.Host != host.Address:
			case keyspace.GetPreferredLeader(node.Address.GetShard()) == zone:
				assignment.leaders = append(assignment.leaders, node.Address)
			default:
				assignment.followers = append(assignment.followers, node.Address)
			}
		}
	}
	if len(remaining) == 0 || len(remaining) > c.ShardCount {
		return nil, fmt.Errorf("zone %d would have %d hosts, expected 1 to %d, because it has one replica of each shard", zone, len(remaining), c.ShardCount)
	}
	spread.balanceNodes(remaining, displaced.leaders, (*hostAssignment).countLeaders, func(a *hostAssignment) *[]wire.Address { return &a.leaders })
	spread.balanceNodes(remaining, displaced.followers, (*hostAssignment).countNodes, func(a *hostAssignment) *[]wire.Address { return &a.followers })
	return remaining, nil
}

// balanceNodes adds displaced to the lists that getList selects, and moves nodes among those lists,
// until the results of getCount are at most one apart.
func (s *followerSpread) balanceNodes(assignments []*hostAssignment, displaced []wire.Address, getCount func(*hostAssignment) int, getList func(*hostAssignment) *[]wire.Address) {
	compareCounts := func(a, b *hostAssignment) int {
		return cmp.Or(cmp.Compare(getCount(a), getCount(b)), cmp.Compare(a.countNodes(), b.countNodes()))
	}
	for {
		lowest, highest := slices.MinFunc(assignments, compareCounts), slices.MaxFunc(assignments, compareCounts)
		from, to := &displaced, getList(lowest)
		if len(displaced) == 0 {
			if getCount(highest)-getCount(lowest) <= 1 {
				return
			}
			if from = getList(highest); len(*from) == 1 && highest.isSeed((*from)[0]) {
				// The seed is the only follower, so the host also has more leaders than the lowest.
				from, to = &highest.leaders, &lowest.leaders
			}
		}
		index := findMinIndex(*from, func(node wire.Address) int {
			if highest.isSeed(node) {
				return math.MaxInt
			}
			return s.countFollowers(node, lowest.hostIndex) - s.countFollowers(node, s.hostIndexes[node])
		})
		node := (*from)[index]
		*to, *from = append(*to, node), slices.Delete(*from, index, index+1)
		s.assignNode(node, lowest.hostIndex)
	}
}

// addIncomingEntries plans the move of each assigned node that the host does not hold in current.
func (a *hostAssignment) addIncomingEntries(current *Config, basePort int) {
	host, port := a.host, basePort
	for _, node := range slices.Sorted(slices.Values(slices.Concat(a.leaders, a.followers))) {
		if current.Nodes[node].Host == host.Address {
			continue
		}
		for slices.ContainsFunc(host.Nodes, func(entry NodeEntry) bool { return entry.usesPort(port) || entry.usesPort(port+1) }) {
			port += PortsPerNode
		}
		host.Incoming = append(host.Incoming, NodeEntry{
			ID: node.String(), HTTPPort: port, BinaryPort: port + 1, Generation: current.Nodes[node].Generation + 1,
		})
		port += PortsPerNode
	}
}
