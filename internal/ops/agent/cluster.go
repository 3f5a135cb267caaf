package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/controller"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// queryTimeout limits a call that an agent answers from memory.
	queryTimeout = 3 * time.Second
	// syncTimeout limits a call for which an agent syncs files.
	syncTimeout = time.Minute
	// loadTimeout is how long a command waits for the catalog to have a leader.
	loadTimeout = 15 * time.Second
	// changeTimeout is how long a command tries to learn the outcome of its change.
	changeTimeout    = 2 * time.Minute
	waitPollInterval = 250 * time.Millisecond
)

var errCatalogUnavailable = errors.New("no agent can read the catalog")

// Cluster is a managed cluster as a command sees it, from any of its cluster directories. It is the catalog.Store, which it
// reaches through the agents. It is not safe for concurrent use.
type Cluster struct {
	directory directory
	config    *clusterfile.Config
	client    *Client
	// known is the latest document that the command has seen, and source the host that has answered with it.
	known  *catalog.Document
	source catalog.Host

	// QuorumTimeout, unless it is 0, ends a change at its first attempt after that duration that lacks a quorum of the agents.
	QuorumTimeout time.Duration
	// OnQuorumWait, unless it is nil, receives the first such failure of a change that continues.
	OnQuorumWait func(error)
}

// IsManaged reports whether the cluster directory at path belongs to a cluster that agents run.
func IsManaged(path string) bool {
	d, err := newDirectory(path)
	return err == nil && d.hasFile(documentFileName)
}

// OpenCluster returns the cluster of the directory at path. It authenticates with the node key if the directory has that, and otherwise with a token.
func OpenCluster(path string) (*Cluster, error) {
	c, err := openDirectory(path)
	if err != nil {
		return nil, err
	}
	if !c.directory.hasFile(documentFileName) {
		return nil, fmt.Errorf("%s has no %s; start an agent on each host, and run 'puckett cluster adopt'", c.directory, documentFileName)
	}
	c.known, err = c.directory.loadDocument()
	return c, err
}

func openDirectory(path string) (_ *Cluster, err error) {
	c := &Cluster{}
	if c.config, err = clusterfile.Load(path); err != nil {
		return nil, err
	}
	c.directory = directory(c.config.GetDirectory())
	if own, err := c.config.LoadNodeCredentials(nil); err == nil {
		c.client = NewClient(&own.Credentials)
		return c, nil
	}
	credentials, err := c.config.LoadClientCredentials()
	if err != nil {
		return nil, err
	}
	c.client = NewClient(credentials)
	return c, nil
}

// Load implements catalog.Store. It takes the first answer, so that a dead host causes no delay.
func (c *Cluster) Load(ctx context.Context) (*catalog.Document, error) {
	return c.loadWithTimeout(ctx, loadTimeout)
}

func (c *Cluster) loadWithTimeout(ctx context.Context, timeout time.Duration) (*catalog.Document, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	document, err := c.raceAgents(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errCatalogUnavailable, err)
	}
	return document.Clone(), c.rememberDocument(document)
}

// raceAgents asks each agent repeatedly and independently, so that a silent host delays no other. It fails when ctx
// ends, or once every agent has failed and one of them has denied the request.
func (c *Cluster) raceAgents(ctx context.Context) (*catalog.Document, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		hostIndex int
		document  *catalog.Document
		err       error
	}
	known, answers := c.known, make(chan answer)
	for index := range known.Hosts {
		go repeatUntilDone(ctx, waitPollInterval, func() {
			document, err := c.queryCatalog(ctx, &known.Hosts[index], known.Version.Epoch)
			select {
			case answers <- answer{index, document, err}:
			case <-ctx.Done():
			}
		})
	}
	hostErrors := make([]error, len(known.Hosts))
	for {
		select {
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), errors.Join(hostErrors...))
		case result := <-answers:
			if result.err == nil {
				c.source = known.Hosts[result.hostIndex]
				return result.document, nil
			} else if ctx.Err() == nil {
				hostErrors[result.hostIndex] = result.err
			}
			if err := errors.Join(hostErrors...); !slices.Contains(hostErrors, nil) && errors.Is(err, admin.ErrDenied) {
				return nil, err
			}
		}
	}
}

// queryCatalog reads the catalog through the agent of host, and refuses one before minEpoch.
func (c *Cluster) queryCatalog(ctx context.Context, host *catalog.Host, minEpoch uint64) (*catalog.Document, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*storeTimeout)
	defer cancel()
	document, err := c.client.queryDocument(ctx, host, catalogPath)
	if err == nil && (document.Data.ClusterID != c.config.ClusterID || document.Version.Epoch < minEpoch) {
		return nil, fmt.Errorf("agent %s has another cluster or an earlier catalog", host.GetAgentAddress())
	}
	return document, err
}

// rememberDocument also keeps the files of an operator's directory current. Those of a host belong to its agent.
func (c *Cluster) rememberDocument(document *catalog.Document) error {
	if c.known = document; c.directory.hasFile(hostFileName) {
		return nil
	}
	content := c.config.CloneContent()
	config, err := document.BuildConfig(catalog.DataGroup, &catalog.Host{DataDirectory: content.DataDirectory, CredentialsDirectory: content.CredentialsDirectory}, string(c.directory))
	if err != nil {
		return err
	}
	return ignoreReadOnlyError(errors.Join(c.directory.saveDocument(document), saveClusterFile(config), c.saveTokens()))
}

// ignoreReadOnlyError lets a command work in a directory that it cannot write.
func ignoreReadOnlyError(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return nil
	}
	return err
}

// CompareAndSwap implements catalog.Store. It follows a Load. It repeats the change under one transaction ID, through
// any agent that reaches the catalog, until it knows the outcome or changeTimeout has passed.
func (c *Cluster) CompareAndSwap(ctx context.Context, next *catalog.Document) error {
	if err := catalog.ValidateChange(c.known, next); err != nil {
		return err
	}
	content, err := next.EncodeConfirmed() // The agent sets PreviousVoters.
	if err == nil {
		content, err = json.Marshal(changeRequest{TransactionID: client.NewTransactionID(), Document: content})
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	isFinal := func(err error) bool {
		return err == nil || errors.Is(err, catalog.ErrConflict) || errors.Is(err, kv.ErrInvalid)
	}
	err = c.repeatChange(ctx, func() error {
		callContext, cancel := context.WithTimeout(ctx, 2*storeTimeout)
		defer cancel()
		_, err := c.client.sendRequest(callContext, c.source.GetAgentAddress(), http.MethodPut, catalogPath, content)
		if err == nil {
			return nil
		} else if isFinal(err) || errors.Is(err, admin.ErrDenied) {
			return retry.MarkPermanent(err)
		}
		raceContext, cancel := context.WithTimeout(ctx, 2*storeTimeout)
		defer cancel()
		_, _ = c.raceAgents(raceContext) // Without an answer, the source stays.
		return err
	})
	if !isFinal(err) {
		return fmt.Errorf("the change may not have taken effect: %w", err)
	} else if err != nil {
		return err
	}
	// The change is confirmed, so no recovery can start from its predecessor.
	next.PreviousVoters = nil
	next.Version.Revision++
	return c.rememberDocument(next.Clone())
}

// repeatChange is retry.RunUntilSuccess with QuorumTimeout and OnQuorumWait.
func (c *Cluster) repeatChange(ctx context.Context, attempt func() error) error {
	startTime, hasReportedWait := time.Now(), false
	return retry.RunUntilSuccess(ctx, waitPollInterval, func() error {
		err := attempt()
		switch {
		case !isQuorumError(err):
		case c.QuorumTimeout > 0 && time.Since(startTime) >= c.QuorumTimeout:
			return retry.MarkPermanent(err)
		case c.OnQuorumWait != nil && !hasReportedWait:
			hasReportedWait = true
			c.OnQuorumWait(err)
		}
		return err
	})
}

// Update is catalog.Update.
func (c *Cluster) Update(ctx context.Context, change func(*catalog.Document) error) (*catalog.Document, error) {
	var loadedVersion catalog.Version
	document, err := catalog.Update(ctx, c, func(document *catalog.Document) error {
		loadedVersion = document.Version
		return change(document)
	})
	if err == nil && document.Version == loadedVersion {
		// The document may have the change from an attempt that was not confirmed.
		ctx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		err = c.repeatChange(ctx, func() error {
			err := c.client.confirmDocument(ctx, document)
			if isRefusal(err) {
				return retry.MarkPermanent(err)
			}
			return err
		})
	}
	return document, err
}

// newMonitor returns a monitor of group as document places it. The caller closes its connections.
func (c *Cluster) newMonitor(document *catalog.Document, group catalog.GroupID) (*monitor.Monitor, error) {
	// No file is at this path, so the monitor never reloads an outdated one.
	config, err := document.BuildConfig(group, &document.Hosts[0], c.directory.getPath(cluster.RunDirectoryName))
	if err != nil {
		return nil, err
	}
	return monitor.New(config, c.client.credentials), nil
}

// CheckNodesAreReady fails unless every node of the latest known document is ready.
func (c *Cluster) CheckNodesAreReady(ctx context.Context) error {
	for _, group := range c.known.ListGroups() {
		nodes, err := c.newMonitor(c.known, group)
		if err != nil {
			return err
		}
		defer nodes.CloseConnections()
		for _, address := range nodes.GetConfig().GetAllNodes() {
			if err := nodes.CheckServing(ctx, address); err != nil {
				return fmt.Errorf("node %v is not ready: %w", catalog.ReplicaID{Group: group, Address: address}, err)
			}
		}
	}
	return nil
}

// queryStatuses returns the status of each host of document, or nil for one whose agent does not answer.
func (c *Client) queryStatuses(ctx context.Context, document *catalog.Document) []*Status {
	statuses := make([]*Status, len(document.Hosts))
	_ = forEachHost(ctx, document.Hosts, func(ctx context.Context, index int) (err error) {
		statuses[index], err = c.GetStatus(ctx, &document.Hosts[index])
		return err
	})
	return statuses
}

// forEachHost calls action concurrently for the index of each of hosts, with queryTimeout, and returns all errors.
func forEachHost(ctx context.Context, hosts []catalog.Host, action func(ctx context.Context, index int) error) error {
	return forEachHostWithTimeout(ctx, hosts, queryTimeout, action)
}

func forEachHostWithTimeout(ctx context.Context, hosts []catalog.Host, timeout time.Duration, action func(ctx context.Context, index int) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	hostErrors := make([]error, len(hosts))
	var calls sync.WaitGroup
	for index, host := range hosts {
		calls.Go(func() {
			if err := action(ctx, index); err != nil {
				hostErrors[index] = fmt.Errorf("host %s: %w", host.Address, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(hostErrors...)
}

// Overview is the state of a managed cluster, apart from that of its data nodes.
type Overview struct {
	// Document is the latest that an agent has.
	Document *catalog.Document `json:"-"`
	Hosts    []HostOverview    `json:"hosts"`
	// Report is nil if no controller is running.
	Report *controller.Report `json:"report"`
}

// HostOverview describes one host. Status is nil if its agent does not answer.
type HostOverview struct {
	catalog.Host
	NodeCount int     `json:"node_count"`
	Status    *Status `json:"agent"`
}

// GetOverview asks all agents. It does not need the catalog.
func (c *Cluster) GetOverview(ctx context.Context) (*Overview, error) {
	statuses := c.client.queryStatuses(ctx, c.known)
	if latest := slices.IndexFunc(statuses, func(status *Status) bool { return status != nil && status.Version.IsAfter(c.known.Version) }); latest >= 0 {
		queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		// A reader's token does not get the document, and the earlier one still names most hosts.
		if document, err := c.client.GetCachedDocument(queryContext, &c.known.Hosts[latest]); err == nil {
			if err := c.rememberDocument(document); err != nil {
				return nil, err
			}
			statuses = c.client.queryStatuses(ctx, c.known)
		}
	}
	return newOverview(c.known, statuses), ctx.Err()
}

// newOverview takes the result of Client.queryStatuses for document.
func newOverview(document *catalog.Document, statuses []*Status) *Overview {
	overview := &Overview{Document: document}
	for index, host := range document.Hosts {
		row := HostOverview{Host: host, Status: statuses[index]}
		for _, entry := range document.Data.Replicas {
			if entry.Instance.HostID == host.ID {
				row.NodeCount++
			}
		}
		if overview.Hosts = append(overview.Hosts, row); row.Status != nil && row.Status.Report != nil {
			overview.Report = row.Status.Report
		}
	}
	return overview
}

// WaitUntil polls the overview until check returns nil, and otherwise returns its last error when ctx ends.
func (c *Cluster) WaitUntil(ctx context.Context, check func(*Overview) error) error {
	return retry.RunUntilSuccess(ctx, waitPollInterval, func() error {
		overview, err := c.GetOverview(ctx)
		if err != nil {
			return err
		}
		return check(overview)
	})
}
