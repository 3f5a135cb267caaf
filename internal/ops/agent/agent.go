// Package agent is the one service of a host in a managed cluster, and the client with which commands reach it.
//
// An agent caches the catalog, derives the nodes' files from it, and keeps those nodes running. The agent beside the
// catalog's leader also runs the controller. Nodes outlive their agent, and it starts them from its cache if the
// catalog is down. See journal/catalog.md.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

const (
	// refreshInterval leaves a node, which reads its tokens each second, time to refuse a revoked one within 2 s.
	refreshInterval = 500 * time.Millisecond
	// bootTimeout is how long an agent tries to learn of a later document before it starts the nodes of its cached one.
	bootTimeout     = 2 * time.Second
	processInterval = 100 * time.Millisecond
	cleanupInterval = time.Second
)

// errRemoved ends the agent of a host that the catalog no longer lists.
var errRemoved = errors.New("the host has been removed from the cluster")

// Config describes an agent.
type Config struct {
	// Directory is the host's cluster directory. No other host shares it.
	Directory string
	// Host is the host's address in the cluster. The default is the one that this machine has.
	Host string
	// Invitation, unless it is empty, lets a directory without a cluster join one.
	Invitation string
	// SeedDirectory, unless it is empty, has the cluster file and the credentials of a cluster that is not adopted yet. The agent
	// then starts the nodes of that file until the adoption, with node.Config.InitializesDirectory if InitializesDirectories.
	SeedDirectory          string
	InitializesDirectories bool
	// StopsNodes makes the agent stop the nodes when ctx ends, because a container's processes are killed after its first one.
	StopsNodes bool
	// InstalledExecutable is the path at which the operator installs builds.
	InstalledExecutable string
	// NodeOptions configure the processes of the nodes. Their Executable must be the running program.
	NodeOptions cluster.Options
	Logger      *slog.Logger
}

type agent struct {
	Config
	directory   directory
	hostID      catalog.HostID
	address     string
	files       pki.Files
	credentials *pki.ServerCredentials
	peers       *Client
	builds      buildStore

	// current is nil until the cluster is adopted. applyMutex serializes its changes, and excludes them while a node starts.
	current                 atomic.Pointer[view]
	applyMutex              sync.Mutex
	processes               processTable
	hasInstalledCredentials atomic.Bool
	// unsaved is the latest view whose files could not be written. See getLatestView.
	unsaved atomic.Pointer[view]
	// documentSendTime belongs to updateOutdatedAgents.
	documentSendTime time.Time
	// The next fields belong to refreshDocument. outageTime is zero while the catalog answers.
	nextPeer   int
	outageTime time.Time

	// recoveryMutex serializes the recoveries that this agent performs.
	recoveryMutex sync.Mutex
	// promisedEpoch is that of promiseFileName. applyMutex serializes its changes.
	promisedEpoch atomic.Uint64

	conflict         atomic.Pointer[catalogConflict]
	deletedInstances atomic.Pointer[[]catalog.InstanceID]
	// report is nil unless this agent runs the controller.
	report     atomic.Pointer[controller.Report]
	problems   problemSet
	backup     backupState
	uploaders  uploaderCache
	management managementCache
	// joinLimiter limits the reads of the catalog for secrets that the cached document lacks.
	joinLimiter *rate.Limiter
	denials     logfile.Limiter
	stop        context.CancelCauseFunc
}

// Run runs an agent until ctx ends, or until its host has left the cluster. It leaves the nodes running, unless config.StopsNodes.
func Run(ctx context.Context, config Config) error {
	a := &agent{Config: config, processes: processTable{starts: map[processKey]startRecord{}, stopping: map[processKey]bool{}}}
	a.problems.logger, a.joinLimiter = config.Logger, rate.NewLimiter(rate.Every(joinRetryInterval), 1)
	var err error
	if a.directory, err = newDirectory(config.Directory); err != nil {
		return err
	}
	unlock, err := a.directory.lock(config.Invitation != "" || config.SeedDirectory != "")
	if err != nil {
		return err
	}
	defer unlock()
	if err := cmp.Or(a.copySeed(), a.openBuildStore()); err != nil {
		return err
	}
	a.reapInheritedNodes()
	ctx, a.stop = context.WithCancelCause(ctx)
	defer a.stop(nil)
	listener, err := a.openHost(ctx)
	if err == nil {
		err = a.runLoops(ctx, listener)
	}
	if current := a.current.Load(); current != nil {
		current.close(nil)
	}
	if err == nil && config.StopsNodes {
		_, err = a.directory.stopAllNodes()
	}
	if errors.Is(err, errRemoved) {
		a.Logger.Info("the host has been removed from the cluster, and has no data left")
		return a.deleteNodeKey()
	}
	return err
}

// openHost loads the host's identity, document and credentials, and binds its port.
func (a *agent) openHost(ctx context.Context) (_ net.Listener, err error) {
	if a.hostID, err = a.directory.loadHostID(); err != nil {
		return nil, err
	}
	promisedEpoch, err := a.directory.loadPromisedEpoch()
	if err != nil {
		return nil, err
	}
	a.promisedEpoch.Store(promisedEpoch)
	document, err := a.directory.loadDocument()
	switch {
	case errors.Is(err, fs.ErrNotExist) && a.Invitation != "":
		document, err = a.joinCluster(ctx)
	case errors.Is(err, fs.ErrNotExist):
		document, err = a.describeFiles()
	case err == nil && document.IsManaged() && document.FindHost(a.hostID) == nil:
		document, err = a.confirmRemoval(ctx, document)
	}
	if err != nil {
		return nil, err
	}
	host, err := a.selectOwnHost(document)
	if err != nil {
		return nil, err
	}
	config, err := document.BuildConfig(catalog.DataGroup, host, string(a.directory))
	if err != nil {
		return nil, err
	}
	a.address, a.files = host.Address, config.Files
	if a.credentials, err = a.files.LoadNodeCredentials(a.Logger); err != nil {
		return nil, err
	}
	a.peers = NewClient(&a.credentials.Credentials)
	if document.IsManaged() {
		if err := a.applyDocument(document); err != nil {
			return nil, err
		}
	}
	listener, err := net.Listen("tcp", host.GetAgentListenAddress())
	if err != nil {
		return nil, fmt.Errorf("open the agent's port: %w", err)
	}
	// An operator's directory, in which an agent fails to start, must not become a host's.
	if err := a.directory.saveHostID(a.hostID); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	a.Logger.Info("agent started", "address", host.GetAgentAddress(), "is_adopted", document.IsManaged())
	return listener, nil
}

// confirmRemoval returns the catalog's current document in place of cached, which lacks the host. cached may be a copy
// from before the host joined, and must not cause the deletion of the node key.
func (a *agent) confirmRemoval(ctx context.Context, cached *catalog.Document) (*catalog.Document, error) {
	config, err := clusterfile.Load(string(a.directory))
	if err != nil {
		return nil, err
	}
	if config.IsSecure() && config.IsNodeKeyAbsent() {
		return cached, nil // The removal has deleted the key.
	}
	managed, err := OpenCluster(string(a.directory))
	if err == nil {
		cached, err = managed.Load(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%s lacks this host; if the host has been removed, delete the directory, and otherwise copy that file from another host: %w", a.directory.getPath(documentFileName), err)
	}
	return cached, nil
}

// describeFiles returns the document of the host's own cluster file and tokens, from which 'cluster adopt' builds the catalog.
func (a *agent) describeFiles() (*catalog.Document, error) {
	config, err := clusterfile.Load(string(a.directory))
	if err != nil {
		return nil, err
	}
	document := catalog.NewDocument(config)
	if config.IsSecure() {
		document.Tokens, err = config.GetTokenDirectory().ListEntries()
	}
	return document, err
}

// selectOwnHost needs evidence that this machine has the host's address. A clone of the machine must not run its nodes.
func (a *agent) selectOwnHost(document *catalog.Document) (*catalog.Host, error) {
	candidates := document.Hosts
	if document.IsManaged() {
		own := document.FindHost(a.hostID)
		if own == nil && a.Invitation != "" {
			return nil, fmt.Errorf("%s belongs to a host that has been removed; delete it before the machine joins again", a.directory)
		} else if own == nil {
			return nil, errRemoved
		}
		candidates = []catalog.Host{*own}
	}
	addresses := make([]string, len(candidates))
	for index, host := range candidates {
		addresses[index] = host.Address
	}
	matches := slices.DeleteFunc(slices.Clone(candidates), func(host catalog.Host) bool {
		return host.Address != a.Host && (a.Host != "" || !node.IsLocalHost(host.Address))
	})
	if len(matches) != 1 {
		return nil, fmt.Errorf("%s can be that of %s, and %d of those match this machine, expected 1; select it with --host", a.directory, strings.Join(addresses, ", "), len(matches))
	}
	return &matches[0], nil
}

func (a *agent) runLoops(ctx context.Context, listener net.Listener) error {
	var loops sync.WaitGroup
	loops.Go(func() { a.stop(a.serveAPI(ctx, listener)) })
	loops.Go(func() { a.credentials.WatchFiles(ctx) })
	bootContext, cancel := context.WithTimeout(ctx, bootTimeout)
	a.refreshDocument(bootContext, true)
	cancel()
	loops.Go(func() { repeatUntilDone(ctx, refreshInterval, func() { a.refreshDocument(ctx, false) }) })
	loops.Go(func() { repeatUntilDone(ctx, processInterval, a.reconcileProcesses) })
	loops.Go(func() { repeatUntilDone(ctx, cleanupInterval, func() { a.deleteFormerInstances(ctx) }) })
	loops.Go(func() { repeatUntilDone(ctx, refreshInterval, func() { a.followRelease(ctx) }) })
	loops.Go(func() { a.runController(ctx) })
	loops.Go(func() { a.runBackup(ctx) })
	loops.Go(func() { repeatUntilDone(ctx, backupRetryInterval, func() { a.checkUploader(ctx) }) })
	loops.Wait()
	a.uploaders.closeUploader()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func repeatUntilDone(ctx context.Context, interval time.Duration, action func()) {
	for ctx.Err() == nil {
		action()
		_ = retry.Sleep(ctx, interval) // The loop's condition has the error.
	}
}
