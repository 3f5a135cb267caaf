package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// adoptionGenerationStep puts next_generation above any cancelled move, which added 1, and any unused replacement, which added 2.
const adoptionGenerationStep = 3

// Adopt hands the running cluster of the directory at path to the agents of its hosts. It neither moves nor rewrites a data
// file, and restarts no node. After an interruption, a second call continues with the same document.
func Adopt(ctx context.Context, path string) (*catalog.Document, error) {
	c, err := openDirectory(path)
	if err != nil {
		return nil, err
	}
	nodes := monitor.New(c.config, c.client.credentials)
	defer nodes.CloseConnections()
	nodes.RefreshPlacement(ctx)
	document := catalog.NewDocument(nodes.GetConfig())
	statuses, descriptions := make([]*Status, len(document.Hosts)), make([]*catalog.Document, len(document.Hosts))
	err = forEachHost(ctx, document.Hosts, func(ctx context.Context, index int) (err error) {
		host := &document.Hosts[index]
		if statuses[index], err = c.client.queryStatus(ctx, host); err != nil {
			return fmt.Errorf("start 'puckett agent' there: %w", err)
		} else if status := statuses[index]; status.ClusterID != c.config.ClusterID.String() || status.Address != host.Address {
			return fmt.Errorf("its agent is host %s of cluster %s, expected cluster %v", status.Address, status.ClusterID, c.config.ClusterID)
		}
		descriptions[index], err = c.client.GetCachedDocument(ctx, host)
		return err
	})
	if adopted := findLatest(descriptions); adopted != nil && adopted.IsManaged() {
		return adopted, c.publishCatalog(ctx, adopted)
	} else if err != nil {
		return nil, err
	}
	topology := nodes.QueryTopology(ctx)
	if err := topology.CheckFileIsCurrent(); err != nil {
		return nil, err
	}
	if document.Sharding, err = topology.GetSettledSharding(); err != nil {
		return nil, err
	}
	if err := mergeDescriptions(document, statuses, descriptions); err != nil {
		return nil, err
	}
	if err := recordRunningNodes(ctx, document, nodes, statuses); err != nil {
		return nil, err
	}
	document.Version = catalog.Version{Epoch: 1, Revision: 1}
	if document, err = c.claimEpoch(ctx, document, document.Hosts); err != nil {
		return nil, err
	}
	return document, c.publishCatalog(ctx, document)
}

// claimEpoch prepares a new catalog on hosts, and sends document to the one with the lowest ID, before any other agent gets
// it. An agent accepts one catalog for each epoch, so concurrent commands all continue with the document that this returns.
func (c *Cluster) claimEpoch(ctx context.Context, document *catalog.Document, hosts []catalog.Host) (*catalog.Document, error) {
	prepareErr := document.AssignCatalog(clusterfile.NewID(), matchHosts(hosts))
	if prepareErr == nil {
		prepareErr = c.prepareCatalog(ctx, document)
	}
	if len(hosts) == 0 {
		return nil, prepareErr
	}
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	first := slices.MinFunc(hosts, compareHostIDs)
	if prepareErr != nil {
		// An agent refuses the preparation once a concurrent command has claimed the epoch.
		if accepted, err := c.client.GetCachedDocument(ctx, &first); err == nil && accepted.Version.Epoch >= document.Version.Epoch {
			return accepted, nil
		}
		return nil, prepareErr
	}
	sendErr := c.client.sendDocument(ctx, &first, http.MethodPut, cachePath, document)
	return c.getAcceptedDocument(ctx, &first, document.Version.Epoch, sendErr)
}

func compareHostIDs(a, b catalog.Host) int { return cmp.Compare(a.ID, b.ID) }

// getAcceptedDocument returns the document of first if it has reached epoch, even after sendErr.
func (c *Cluster) getAcceptedDocument(ctx context.Context, first *catalog.Host, epoch uint64, sendErr error) (*catalog.Document, error) {
	accepted, err := c.client.GetCachedDocument(ctx, first)
	if err != nil || accepted.Version.Epoch < epoch {
		return nil, fmt.Errorf("host %s has not confirmed the new catalog; repeat the command: %w", first.Address, errors.Join(sendErr, err))
	}
	return accepted, nil
}

// matchHosts returns a function that reports whether its argument is one of hosts.
func matchHosts(hosts []catalog.Host) func(*catalog.Host) bool {
	return func(host *catalog.Host) bool {
		return slices.ContainsFunc(hosts, func(other catalog.Host) bool { return other.ID == host.ID })
	}
}

// findLatest returns the document with the highest version among those that are not nil.
func findLatest(documents []*catalog.Document) (latest *catalog.Document) {
	for _, document := range documents {
		if document != nil && (latest == nil || document.Version.IsAfter(latest.Version)) {
			latest = document
		}
	}
	return latest
}

// mergeDescriptions gives each host of document what its own files say, which the operator's copy may lack.
func mergeDescriptions(document *catalog.Document, statuses []*Status, descriptions []*catalog.Document) (err error) {
	document.Settings.Tuning = descriptions[0].Settings.Tuning
	for index, description := range descriptions {
		host := &document.Hosts[index]
		own := description.FindHost(host.ID)
		switch {
		case own == nil || len(description.Data.Replicas) != len(document.Data.Replicas):
			return fmt.Errorf("the cluster file of host %s lacks that host, or has another shard_count", host.Address)
		case document.FindHost(statuses[index].HostID) != nil:
			return fmt.Errorf("hosts %s and %s have copies of one %s; delete it on one of them, and restart that agent", document.FindHost(statuses[index].HostID).Address, host.Address, hostFileName)
		case !maps.Equal(description.Settings.Tuning, document.Settings.Tuning):
			return fmt.Errorf("host %s has the tuning %v, and host %s has %v; make them equal", host.Address, description.Settings.Tuning, document.Hosts[0].Address, document.Settings.Tuning)
		}
		if document.Tokens, err = tokens.MergeEntries(document.Tokens, description.Tokens); err != nil {
			return fmt.Errorf("host %s: %w", host.Address, err)
		}
		for shard, recoveryEpoch := range description.Data.RecoveryEpochs {
			document.Data.RaiseRecoveryEpoch(shard, recoveryEpoch)
		}
		for address := range document.Data.Replicas {
			entry, described := &document.Data.Replicas[address], description.Data.Replicas[address].Instance
			if entry.Instance.HostID != host.ID {
				continue
			}
			if expected := document.GetLocation(entry.Instance); description.GetLocation(described) != expected {
				return fmt.Errorf("the cluster file of host %s has %+v for node %v, expected %+v", host.Address, description.GetLocation(described), wire.Address(address), expected)
			}
			entry.Instance, entry.NextGeneration = described, described.Generation+adoptionGenerationStep
			entry.Instance.HostID = statuses[index].HostID
		}
		*host = *own
		host.ID = statuses[index].HostID
	}
	return nil
}

// recordRunningNodes fails unless every node is ready and has no move. Its process shows its real directory, whatever its file says now.
func recordRunningNodes(ctx context.Context, document *catalog.Document, nodes *monitor.Monitor, agents []*Status) error {
	for _, id := range document.ListReplicas() {
		entry := document.GetReplica(id)
		agent := agents[slices.IndexFunc(agents, func(agent *Status) bool { return agent.HostID == entry.Instance.HostID })]
		status, err := nodes.GetStatus(ctx, id.Address)
		switch {
		case err != nil:
			return fmt.Errorf("node %v does not answer; start it with 'cluster up': %w", id, err)
		case entry.Operation.Phase != "" || status.Move.Phase != "":
			return fmt.Errorf("node %v is part of a move; finish that, or run 'cluster cancel-moves'", id)
		case status.ClusterDirectory != agent.Directory:
			// The agent would restart the node on other files, which are empty or outdated.
			return fmt.Errorf("node %v runs in the directory %q, and the agent of host %s in %q; start the agent in the directory of its nodes", id, status.ClusterDirectory, agent.Address, agent.Directory)
		case !status.HasRejoined:
			return fmt.Errorf("node %v is not ready: %s", id, status.Reason)
		}
		if status.Settings.DataPath != document.GetDataPath(id, entry.Instance) {
			entry.Instance.DataDirectory = status.Settings.DataPath
		}
		document.FindHost(entry.Instance.HostID).ListenAddress = status.Settings.ListenAddress
	}
	return nil
}

// prepareCatalog initializes the directories of the new catalog of document.
func (c *Cluster) prepareCatalog(ctx context.Context, document *catalog.Document) error {
	if err := document.Validate(); err != nil {
		return err
	}
	hosts := slices.DeleteFunc(slices.Clone(document.Hosts), func(host catalog.Host) bool {
		return !slices.ContainsFunc(document.Catalog.Replicas, func(entry catalog.Replica) bool { return entry.Instance.HostID == host.ID })
	})
	return forEachHostWithTimeout(ctx, hosts, syncTimeout, func(ctx context.Context, index int) error {
		return c.client.sendDocument(ctx, &hosts[index], http.MethodPost, preparePath, document)
	})
}

// publishCatalog sends document to the agents, and waits until its catalog serves. An agent that has no document
// yet asks no other, so each must answer during an adoption.
func (c *Cluster) publishCatalog(ctx context.Context, document *catalog.Document) error {
	err := forEachHost(ctx, document.Hosts, func(ctx context.Context, index int) error {
		return c.client.sendDocument(ctx, &document.Hosts[index], http.MethodPut, cachePath, document)
	})
	// An agent has the document, so the directory belongs to a managed cluster even if a host is down.
	if err := c.rememberDocument(document); err != nil {
		return err
	}
	if err != nil && document.Version == (catalog.Version{Epoch: 1, Revision: 1}) {
		return fmt.Errorf("%s has the catalog's document, but some agents may lack it; repeat the command once they answer: %w", c.directory, err)
	}
	// The agents have yet to sync the document and to start the catalog's nodes.
	if _, err = c.loadWithTimeout(ctx, syncTimeout); err == nil && !c.directory.hasFile(documentFileName) {
		return fmt.Errorf("agents run the cluster, but none of them has %s, which has a %s; if this is an operator's copy, delete that file and repeat the command", c.directory, hostFileName)
	}
	return err
}
