package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// formatGate has the highest format that the node may advertise, write or accept: the highest of the manifest, the
// cluster's active-format file, and what a peer uses. It is safe for concurrent use.
//
// Invariant: the manifest durably has that format first. An earlier build then refuses the directory, and
// does not take its files for corrupt.
type formatGate struct {
	directory *datadir.Directory
	// maxVersion is format.CurrentVersion, except in tests.
	maxVersion format.Version
	// mutex serializes activateFormat.
	mutex sync.Mutex
	// version is below datadir.BaseFormat until the directory has been migrated.
	version atomic.Uint32
}

func (g *formatGate) getVersion() format.Version { return format.Version(g.version.Load()) }

// activateFormat raises the active format to at least version, and to that of the manifest. It waits for the disk.
func (g *formatGate) activateFormat(version format.Version) error {
	if version > g.maxVersion {
		return fmt.Errorf("the cluster uses format %d, but this build supports at most format %d; install the later build", version, g.maxVersion)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	err := g.directory.UpdateManifest(func(manifest *datadir.Manifest) {
		version = max(version, manifest.FormatVersion, g.getVersion())
		manifest.FormatVersion = version
	})
	if err != nil {
		return fmt.Errorf("activate format %d: %w", version, err)
	}
	g.version.Store(uint32(version))
	return nil
}

// loadConfiguredFormat returns the format of the cluster's active-format file, or an error if this build cannot run with it.
func loadConfiguredFormat(cluster *clusterfile.Config) (format.Version, error) {
	version, err := cluster.LoadActiveFormat()
	if err == nil && version > format.CurrentVersion {
		return 0, fmt.Errorf("%s has format %d, but this build supports at most format %d; install the later build", cluster.GetActiveFormatPath(), version, format.CurrentVersion)
	}
	return version, err
}

// FinalizeFormat implements admin.Node.
func (n *node) FinalizeFormat(_ context.Context, finalization admin.Finalization) error {
	if clusterID := n.Cluster.ClusterID.String(); finalization.ClusterID != clusterID {
		return fmt.Errorf("the request is for cluster %q, but this node is in cluster %q", finalization.ClusterID, clusterID)
	}
	if n.formatGate.getVersion() < datadir.BaseFormat {
		return errors.New("the node has not opened its data directory")
	}
	return n.raiseFormat(finalization.Format)
}

// syncFormatFile raises the active format and the cluster directory's active-format file to the higher of the two.
func (n *node) syncFormatFile() error {
	version, err := loadConfiguredFormat(n.Cluster)
	if err != nil || n.formatGate.getVersion() < datadir.BaseFormat {
		return err
	}
	// A read-only cluster directory cannot have the file, and the peers still refuse an earlier build.
	if err = n.raiseFormat(version); datadir.IsReadOnlyError(err) && n.formatGate.getVersion() >= version {
		return nil
	}
	return err
}

// raiseFormat activates at least version, and saves the active format in the cluster directory. That file refuses an
// earlier build even if the data directory is lost. Without it, a directory has datadir.BaseFormat.
func (n *node) raiseFormat(version format.Version) error {
	if version > n.formatGate.getVersion() {
		if err := n.formatGate.activateFormat(version); err != nil {
			return err
		}
		n.Logger.Info("activated a format", "format", version)
	}
	if active := n.formatGate.getVersion(); active > datadir.BaseFormat {
		return n.Cluster.SaveActiveFormat(active)
	}
	return nil
}

// exchangeFormats runs on the event loop before each iteration. It gives the replica the durable active
// format, and begins to activate any higher one that a peer uses.
func (n *node) exchangeFormats(loop *eventLoop) {
	loop.Replica.ActivateFormat(n.formatGate.getVersion())
	if requested := loop.Replica.GetRequestedFormat(); requested > max(loop.requestedFormat, n.formatGate.getVersion()) {
		loop.requestedFormat = requested
		go n.followPeerFormat(loop, requested)
	}
}

func (n *node) followPeerFormat(loop *eventLoop, version format.Version) {
	switch err := n.fs.RetryOperation(func() error { return n.formatGate.activateFormat(version) }); {
	case err == nil:
		n.Logger.Info("activated the format of a peer", "format", version)
		loop.transport.Wake()
	case version > n.formatGate.maxVersion:
		n.Logger.Error("cannot follow a peer", "error", err)
	default:
		loop.requestStop(err)
	}
}
