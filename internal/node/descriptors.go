package node

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/disk/storage"
)

const (
	// fixedDescriptorCount covers the listeners, the pollers, the log, and the files that the store
	// and the node open briefly.
	fixedDescriptorCount = 128
	// descriptorsPerNode covers, for each node of the cluster, the connections of the transport, the
	// relay, the API's client and the dashboard's monitor.
	descriptorsPerNode = 4
	// minConnectionCount is the least number of descriptors that a node requires for its clients.
	minConnectionCount = 64

	// The limits of a descriptorBudget where descriptors are not scarce. They bound memory.
	maxTableCount          = 1000
	maxHTTPConnectionCount = 4096
	maxClientCount         = 16_384
	maxHandshakeCount      = 1024
)

// descriptorBudget divides the descriptor limit of the process, so that no number of incoming
// connections takes a descriptor that the log, the store or a peer needs.
type descriptorBudget struct {
	// tableCount limits the tables that the store keeps open.
	tableCount          int
	httpConnectionCount int
	// clientCount and handshakeCount limit the established and the pending connections of the binary port.
	clientCount, handshakeCount int
}

// readDescriptorLimit returns RLIMIT_NOFILE, which the Go runtime has raised to its hard limit.
func readDescriptorLimit() (int, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit of open files: %w", err)
	}
	return int(min(limit.Cur, 1<<30)), nil
}

func readDescriptorBudget(nodeCount int) (descriptorBudget, error) {
	limit, err := readDescriptorLimit()
	if err != nil {
		return descriptorBudget{}, err
	}
	return computeDescriptorBudget(limit, nodeCount)
}

// computeGatewayConnectionCount returns the HTTP connections that limit leaves to a gateway, whose
// loops may each connect to every node.
func computeGatewayConnectionCount(limit, nodeCount, loopCount int) (int, error) {
	reservedCount := fixedDescriptorCount + loopCount*nodeCount
	return min(limit-reservedCount, maxClientCount), checkDescriptorLimit(limit, reservedCount+minConnectionCount, nodeCount)
}

func checkDescriptorLimit(limit, requiredCount, nodeCount int) error {
	if limit < requiredCount {
		return fmt.Errorf(
			"the limit of open files is %d, expected at least %d for a cluster of %d nodes; raise it with ulimit -n or LimitNOFILE",
			limit, requiredCount, nodeCount)
	}
	return nil
}

func computeDescriptorBudget(limit, nodeCount int) (descriptorBudget, error) {
	requiredCount := fixedDescriptorCount + descriptorsPerNode*nodeCount + storage.MinOpenTableCount + minConnectionCount
	if err := checkDescriptorLimit(limit, requiredCount, nodeCount); err != nil {
		return descriptorBudget{}, err
	}
	surplusCount := limit - requiredCount
	extraTableCount := min(surplusCount/4, maxTableCount-storage.MinOpenTableCount)
	connectionCount := minConnectionCount + surplusCount - extraTableCount
	httpConnectionCount, handshakeCount := min(connectionCount/2, maxHTTPConnectionCount), min(connectionCount/8, maxHandshakeCount)
	return descriptorBudget{
		tableCount: storage.MinOpenTableCount + extraTableCount, httpConnectionCount: httpConnectionCount,
		handshakeCount: handshakeCount, clientCount: min(connectionCount-httpConnectionCount-handshakeCount, maxClientCount),
	}, nil
}
