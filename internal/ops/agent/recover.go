package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// recoveryGenerationStep puts next_generation above any that the lost catalog assigned after the latest cached document.
const recoveryGenerationStep = 1024

// RecoverCatalog replaces a lost catalog by a new one, from the latest document that an agent has. It changes no row of the data.
func (c *Cluster) RecoverCatalog(ctx context.Context) (*catalog.Document, error) {
	_, err := c.GetOverview(ctx) // It updates c.known.
	if err != nil {
		return nil, err
	}
	refusal := c.checkCatalogIsLost(ctx)
	hosts := c.known.Hosts
	cached := make([]*catalog.Document, len(hosts))
	err = forEachHost(ctx, hosts, func(ctx context.Context, index int) (err error) {
		if _, err = c.client.GetStatus(ctx, &hosts[index]); err == nil {
			cached[index], err = c.client.GetCachedDocument(ctx, &hosts[index])
		}
		return err
	})
	if findLatest(cached) == nil {
		return nil, fmt.Errorf("no agent answers: %w", err)
	}
	latest := findLatest(cached)
	if refusal != nil && !slices.ContainsFunc(cached, func(other *catalog.Document) bool { return isConflicting(latest, other) }) {
		return nil, refusal
	}
	var upHosts []catalog.Host
	for index, host := range hosts {
		if cached[index] != nil && host.State != catalog.HostRemoved {
			upHosts = append(upHosts, host)
		}
	}
	replaced := mergeDocuments(slices.Concat(cached, []*catalog.Document{c.known}))
	// If a zone lacks a host, the operator needs the old catalog to let one join.
	if err := replaced.Clone().AssignCatalog(clusterfile.NewID(), matchHosts(upHosts)); err != nil {
		return nil, err
	}
	document, err := c.requestRecovery(ctx, replaced, upHosts)
	if err != nil {
		return nil, err
	}
	return document, c.publishCatalog(ctx, document)
}

// requestRecovery has the agent that decides each claim among upHosts replace the catalog of replaced. It returns that agent's new document.
func (c *Cluster) requestRecovery(ctx context.Context, replaced *catalog.Document, upHosts []catalog.Host) (*catalog.Document, error) {
	content, err := replaced.Encode()
	if err == nil {
		content, err = json.Marshal(recoveryRequest{Document: content, UpHosts: upHosts})
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*syncTimeout)
	defer cancel()
	first := findFirstHost(upHosts)
	_, sendErr := c.client.sendRequest(ctx, first.GetAgentAddress(), http.MethodPost, recoverPath, content)
	if !errors.Is(sendErr, errUnknownPath) {
		return c.getAcceptedDocument(ctx, &first, replaced.Version.Epoch+1, sendErr)
	}
	// An agent of an earlier build has no fence.
	document, err := c.buildRecoveredDocument(ctx, c.readDocuments(ctx, replaced))
	if err != nil {
		return nil, err
	}
	return c.claimEpoch(ctx, document, upHosts)
}

// buildRecoveredDocument returns the first document of the epoch after that of documents. It has no new catalog yet.
func (c *Cluster) buildRecoveredDocument(ctx context.Context, documents []*catalog.Document) (*catalog.Document, error) {
	document := mergeDocuments(documents)
	nodes, err := c.newMonitor(document, catalog.DataGroup)
	if err != nil {
		return nil, err
	}
	defer nodes.CloseConnections()
	nodes.RefreshPlacement(ctx)
	document.Version = catalog.Version{Epoch: document.Version.Epoch + 1, Revision: document.Version.Revision + 1}
	return document, advanceGenerations(document, nodes.GetConfig().GetLocations())
}

// mergeDocuments returns a copy of the latest of documents, with the revocations of all, and the tokens of another catalog of its epoch.
func mergeDocuments(documents []*catalog.Document) *catalog.Document {
	merged := findLatest(documents).Clone()
	for _, other := range documents {
		if other == nil {
			continue
		}
		for _, token := range other.Tokens {
			if !token.IsRevoked && !isConflicting(merged, other) {
				continue
			}
			// Of two active tokens with one name, that of the latest document remains.
			if entries, err := tokens.MergeEntries(merged.Tokens, []tokens.Entry{token}); err == nil {
				merged.Tokens = entries
			}
		}
	}
	return merged
}

// checkCatalogIsLost returns nil if the controller has stopped, or if the catalog has not served for loadTimeout. One
// failed read or one missing report proves nothing, because each election of the catalog causes both.
func (c *Cluster) checkCatalogIsLost(ctx context.Context) error {
	if _, err := c.Load(ctx); errors.Is(err, errCatalogUnavailable) && !errors.Is(err, admin.ErrDenied) {
		return ctx.Err()
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	return c.WaitUntil(ctx, func(overview *Overview) error {
		switch {
		case overview.Report == nil:
			return errors.New("the catalog serves, but no controller is running; start the missing agents, and repeat the command")
		case !overview.Report.HasStopped:
			return retry.MarkPermanent(errors.New("the catalog serves, and its controller has not stopped, so there is nothing to recover"))
		}
		return nil
	})
}

// advanceGenerations adds what the nodes know to document, which may be outdated, and skips each generation that may have been
// assigned since. The controller itself replaces an instance that a peer has retired.
func advanceGenerations(document *catalog.Document, locations []placement.Location) error {
	if document.Sharding != nil {
		document.Sharding.NextGeneration += recoveryGenerationStep
	}
	for _, id := range document.ListReplicas() {
		if id.Group == catalog.CatalogGroup {
			continue
		}
		entry, known := document.GetReplica(id), locations[id.Address]
		if known.Generation > entry.Instance.Generation {
			host, err := document.GetHostByAddress(known.Host)
			if err != nil {
				return fmt.Errorf("node %v runs on a host that no cached document has; start the agent there, and run the command in its directory: %w", id, err)
			}
			host.Zone = id.Address.GetReplica()
			if destination := entry.Operation.Destination; entry.Operation.Phase.IsMove() && destination.Generation != known.Generation {
				entry.DropMove()
			}
			adoptLocation(document, id, host, known)
		}
		entry.NextGeneration, entry.MayHaveSuccessor = max(entry.NextGeneration, known.Generation+1)+recoveryGenerationStep, true
		if operation := &entry.Operation; operation.Phase == catalog.PhaseRetiring {
			// The lost catalog may have started that destination.
			entry.FormerInstances = append(entry.FormerInstances, operation.Destination)
			operation.Destination = document.AllocateInstance(id, document.FindHost(operation.Destination.HostID))
		}
	}
	return nil
}

// adoptLocation makes known the location of the instance of id. On the same host and ports, that is a cancelled retirement.
func adoptLocation(document *catalog.Document, id catalog.ReplicaID, host *catalog.Host, known placement.Location) {
	entry := document.GetReplica(id)
	// An outdated controller can have completed a move that the document has dropped.
	entry.FormerInstances = slices.DeleteFunc(entry.FormerInstances, func(former catalog.Instance) bool { return former.Generation == known.Generation })
	next := catalog.Instance{HostID: host.ID, Generation: known.Generation, HTTPPort: known.HTTPPort, BinaryPort: known.BinaryPort}
	if entry.Instance.HostID != host.ID || entry.Instance.HTTPPort != known.HTTPPort {
		entry.ReplaceInstance(next)
		return
	}
	next.DataDirectory = document.GetDataPath(id, entry.Instance)
	entry.Instance, entry.Operation = next, catalog.Operation{}
}
