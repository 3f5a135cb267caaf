// Package monitor observes all nodes of a cluster through their administrative interfaces, and
// summarizes their statuses for the dashboard and the command line.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

const statusTimeout = 2 * time.Second

// ErrIncompatible means that a node of the cluster has another shard count or no common protocol version.
var ErrIncompatible = errors.New("incompatible node")

// Monitor reaches the administrative interface of every node of a cluster, local or remote.
type Monitor struct {
	// ListKnownMoves, if it is set before the first call, returns moves that the process has learned in another way.
	ListKnownMoves func() []placement.Entry
	// FollowsGroups, if it is set before the first call, makes RefreshPlacement also add and remove the groups of 'cluster reshard'.
	// A process that starts or deletes nodes must follow only its cluster file.
	FollowsGroups bool
	// MaxConnectionCount, if it is set before the first call, limits the connections of QueryTopology. A node has few spare descriptors.
	MaxConnectionCount int

	config atomic.Pointer[clusterfile.Config]
	// mergeMutex serializes the changes of config.
	mergeMutex sync.Mutex
	// latestGroups requires mergeMutex. It is nil until a node has reported any.
	latestGroups *clusterfile.Groups
	credentials  *pki.Credentials
	httpClient   *http.Client
}

// New returns a monitor that authenticates with credentials. It connects on demand.
func New(config *clusterfile.Config, credentials *pki.Credentials) *Monitor {
	monitor := &Monitor{credentials: credentials, httpClient: admin.NewHTTPClient(credentials.DialTLS, time.Minute)}
	monitor.config.Store(config)
	return monitor
}

// GetConfig returns the cluster's configuration.
func (m *Monitor) GetConfig() *clusterfile.Config { return m.config.Load() }

// GetClient returns the administrative client of node. All its calls fail if the shard has been removed.
func (m *Monitor) GetClient(node wire.Address) admin.Client {
	instance := m.GetConfig().FindNode(node)
	if instance == nil {
		return admin.Client{HTTPClient: m.httpClient}
	}
	return m.newClient(instance.HTTPAddress)
}

// GetInstanceClient is GetClient for any instance of a replica, such as either end of a move.
func (m *Monitor) GetInstanceClient(location placement.Location) admin.Client {
	return m.newClient(location.GetHTTPAddress())
}

func (m *Monitor) newClient(httpAddress string) admin.Client {
	return admin.Client{BaseURL: m.GetConfig().FormatURL(httpAddress), Token: m.credentials.ReadToken(), HTTPClient: m.httpClient}
}

// GetStatus returns the status of node. It fails if another cluster, node or instance answers at its
// address. With ErrIncompatible it returns the status too.
func (m *Monitor) GetStatus(ctx context.Context, node wire.Address) (admin.Status, error) {
	instance := m.GetConfig().FindNode(node)
	if instance == nil {
		return admin.Status{}, fmt.Errorf("the shard of node %v has been removed", node)
	}
	return m.queryStatus(ctx, m.newClient(instance.HTTPAddress), node, instance.Generation)
}

// GetInstanceStatus is GetStatus for any instance of a replica.
func (m *Monitor) GetInstanceStatus(ctx context.Context, instance placement.Entry) (admin.Status, error) {
	return m.queryStatus(ctx, m.GetInstanceClient(instance.Location), instance.Node, instance.Generation)
}

func (m *Monitor) queryStatus(ctx context.Context, client admin.Client, node wire.Address, generation replica.Generation) (admin.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := client.GetStatus(ctx)
	if err == nil && (status.ClusterID != m.GetConfig().ClusterID.String() || status.Address != node) {
		return admin.Status{}, fmt.Errorf("%s is node %v of cluster %s, expected node %v of cluster %v",
			client.BaseURL, status.Address, status.ClusterID, node, m.GetConfig().ClusterID)
	}
	if err == nil && status.Generation != generation {
		return admin.Status{}, fmt.Errorf("%s is generation %d of node %v, expected generation %d", client.BaseURL, status.Generation, node, generation)
	}
	if err != nil {
		return status, err
	}
	if err := transport.CheckPeerVersions(status.ProtocolVersions); err != nil {
		return status, fmt.Errorf("%w %v: %w", ErrIncompatible, node, err)
	}
	if config := m.GetConfig(); status.ShardCount != config.InitialShardCount {
		return status, fmt.Errorf("%w %v: it has shard_count %d, and %s has shard_count %d", ErrIncompatible, node, status.ShardCount, config.Path, config.InitialShardCount)
	}
	return status, nil
}

// CheckCompatible fails only if node answers and GetStatus reports ErrIncompatible.
func (m *Monitor) CheckCompatible(ctx context.Context, node wire.Address) error {
	if _, err := m.GetStatus(ctx, node); errors.Is(err, ErrIncompatible) {
		return err
	}
	return nil
}

// CloseConnections closes the idle connections to the nodes.
func (m *Monitor) CloseConnections() { m.httpClient.CloseIdleConnections() }

// CheckListening fails unless node answers on its HTTP port, ready or not.
func (m *Monitor) CheckListening(ctx context.Context, node wire.Address) error {
	_, err := m.GetStatus(ctx, node)
	return err
}

// CheckServing fails with the reason unless node is available and its shard has a serving leader.
func (m *Monitor) CheckServing(ctx context.Context, node wire.Address) error {
	status, err := m.GetStatus(ctx, node)
	switch {
	case err != nil:
		return err
	case status.CheckAvailable() != nil:
		return status.CheckAvailable()
	case status.IsServing:
		return nil
	case status.Leader == wire.NoLeader:
		return errors.New("the shard has no leader")
	}
	leader := wire.GetNodeAddress(node.GetShard(), status.Leader)
	if status, err = m.GetStatus(ctx, leader); err == nil && !status.IsServing {
		return fmt.Errorf("leader %v does not serve yet", leader)
	}
	return err
}
