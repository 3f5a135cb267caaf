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

// readDescriptorBudget divides RLIMIT_NOFILE, which the Go runtime has raised to its hard limit.
func readDescriptorBudget(nodeCount int) (descriptorBudget, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return descriptorBudget{}, fmt.Errorf("read the limit of open files: %w", err)
	}
	return computeDescriptorBudget(int(min(limit.Cur, 1<<30)), nodeCount)
}

func computeDescriptorBudget(limit, nodeCount int) (descriptorBudget, error) {
	requiredCount := fixedDescriptorCount + descriptorsPerNode*nodeCount + storage.MinOpenTableCount + minConnectionCount
	if limit < requiredCount {
		return descriptorBudget{}, fmt.Errorf(
			"the limit of open files is %d, expected at least %d for a cluster of %d nodes; raise it with ulimit -n or LimitNOFILE",
			limit, requiredCount, nodeCount)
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
