package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// A change is confirmed once a quorum of the voters has synced its document without having promised a later epoch. A recovery
// first gets a durable promise of its epoch from a quorum, and then reads those agents' documents. The quorums intersect, so the
// recovery reads the change or the change is not confirmed, whichever process is killed, paused or cut off. An agent promises
// each epoch once, so two recoveries cannot share one. While the voters change, both need a quorum of the old and of the new ones.
// See journal/catalog.md.

const (
	// confirmationTimeout is how long one attempt of a change waits for a quorum.
	confirmationTimeout      = 3 * time.Second
	confirmationPollInterval = 100 * time.Millisecond
	// maxListedHostCount limits the hosts that an error names.
	maxListedHostCount = 12
	promiseFileName    = "promise.json"
)

var errCatalogFenced = errors.New("'cluster recover-catalog' is replacing the catalog; repeat the change after that command, and repeat that command if it has failed")

var errRecoveryWithoutPromise = errors.New("'cluster recover-catalog' of the previous release can lose confirmed changes; run it with the binary of this agent")

// errNoQuorum is part of the text of each result of newQuorumError.
var errNoQuorum = errors.New("the others have no majority")

// isQuorumError reports whether err is from newQuorumError, in this process or in an agent's response.
func isQuorumError(err error) bool {
	return err != nil && strings.Contains(err.Error(), errNoQuorum.Error())
}

// isRefusal reports whether err prevents each change until a recovery has completed.
func isRefusal(err error) bool {
	return errors.Is(err, errCatalogFenced) || errors.Is(err, errCatalogConflict) || errors.Is(err, errLostHostsReturned)
}

// promise is the content of promiseFileName, and the request of promisePath.
type promise struct {
	Epoch uint64 `json:"epoch"`
}

// loadPromisedEpoch returns 0 if the agent has made no promise.
func (d directory) loadPromisedEpoch() (uint64, error) {
	var stored promise
	content, err := os.ReadFile(d.getPath(promiseFileName))
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("load %s: %w; copy that file from another host", d.getPath(promiseFileName), err)
	}
	return stored.Epoch, nil
}

// servePromise promises to confirm no document before the requested epoch, and returns the cached document.
func (a *agent) servePromise(ctx context.Context, body []byte) ([]byte, error) {
	if !a.hasFullAccess(ctx) {
		return nil, fmt.Errorf("create a catalog: %w", errNeedsNodeKey)
	}
	var request promise
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	current := a.current.Load()
	if current == nil {
		return nil, errNotAdopted
	}
	if latestEpoch := max(a.promisedEpoch.Load(), current.Version.Epoch); request.Epoch <= latestEpoch {
		return nil, fmt.Errorf("the requested epoch is %d, expected one above %d; another recovery is running", request.Epoch, latestEpoch)
	}
	content, err := json.Marshal(request)
	if err == nil {
		err = fileutil.WriteFile(a.directory.getPath(promiseFileName), content, fileMode)
	}
	if err != nil {
		return nil, err
	}
	a.promisedEpoch.Store(request.Epoch)
	return current.Encode()
}

// requestPromise returns the document that host had when it promised epoch.
func (c *Client) requestPromise(ctx context.Context, host *catalog.Host, epoch uint64) (*catalog.Document, error) {
	body, err := json.Marshal(promise{Epoch: epoch})
	if err != nil {
		return nil, err
	}
	content, err := c.sendRequest(ctx, host.GetAgentAddress(), http.MethodPost, promisePath, body)
	if errors.Is(err, errUnknownPath) {
		// An agent of the previous release cannot promise, and confirms a change before any cache has it.
		if document, err := c.queryDocument(ctx, host, catalogPath); err == nil {
			return document, nil
		}
		return c.GetCachedDocument(ctx, host)
	} else if err != nil {
		return nil, err
	}
	return catalog.Decode(content)
}

// checkNoPromise fails while the agent waits for the catalog of an epoch after epoch.
func (a *agent) checkNoPromise(epoch uint64) error {
	if a.promisedEpoch.Load() > epoch {
		return errCatalogFenced
	}
	return nil
}

// replicateDocument returns nil once host has synced document or a successor, without a promise of a later epoch.
func (c *Client) replicateDocument(ctx context.Context, host *catalog.Host, document *catalog.Document) error {
	checkStatus := func() (isOutdated bool, _ error) {
		switch status, err := c.GetStatus(ctx, host); {
		case err != nil:
			return false, err
		case status.Version.Epoch > document.Version.Epoch,
			status.ReplacedEpoch >= document.Version.Epoch && !mutation.IsActive("confirmation-ignores-promise"):
			return false, retry.MarkPermanent(errCatalogFenced)
		case status.Version.Epoch == document.Version.Epoch && status.CatalogID != 0 && status.CatalogID != document.Catalog.ClusterID:
			return false, retry.MarkPermanent(errCatalogConflict)
		case document.Version.IsAfter(status.Version):
			return true, fmt.Errorf("the agent has version %v, expected %v", status.Version, document.Version)
		}
		return false, nil
	}
	return retry.RunUntilSuccess(ctx, confirmationPollInterval, func() error {
		isOutdated, err := checkStatus()
		// A caller without the node key cannot send the document, and waits until the agent has read the catalog.
		if isOutdated && c.sendDocument(ctx, host, http.MethodPut, cachePath, document) == nil {
			_, err = checkStatus()
		}
		return err
	})
}

// confirmDocument returns nil once every recovery would read document, which the catalog has stored. That needs a quorum of
// each of its voter sets.
func (c *Client) confirmDocument(ctx context.Context, document *catalog.Document) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	type answer struct {
		hostID catalog.HostID
		err    error
	}
	voterSets := document.ListVoterSets()
	hasQuorums := func(isMember func(*catalog.Host) bool) bool { return catalog.HasJointQuorum(voterSets, isMember) }
	hosts := mergeHosts(voterSets...)
	answers := make(chan answer, len(hosts))
	for _, host := range hosts {
		go func() { answers <- answer{host.ID, c.replicateDocument(ctx, &host, document)} }()
	}
	isConfirmed, isRefused := map[catalog.HostID]bool{}, map[catalog.HostID]bool{}
	hasConfirmed := func(host *catalog.Host) bool { return isConfirmed[host.ID] }
	var refusal error
	for range hosts {
		result := <-answers
		if isConfirmed[result.hostID] = result.err == nil; hasQuorums(hasConfirmed) {
			return nil
		}
		if isRefusal(result.err) {
			if refusal, isRefused[result.hostID] = result.err, true; !hasQuorums(func(host *catalog.Host) bool { return !isRefused[host.ID] }) {
				break
			}
		}
	}
	if refusal != nil {
		return refusal
	}
	return newQuorumError(hosts, hasConfirmed)
}

// newQuorumError names those of voters that isMember does not accept.
func newQuorumError(voters []catalog.Host, isMember func(*catalog.Host) bool) error {
	var addresses []string
	for _, host := range voters {
		if !isMember(&host) {
			addresses = append(addresses, host.Address)
		}
	}
	missingCount := len(addresses)
	if missingCount > maxListedHostCount {
		addresses = append(addresses[:maxListedHostCount], "...")
	}
	return fmt.Errorf("the agents of %d of the %d hosts with replicas do not answer or cannot write (%s), so %w; "+
		"start them or, if those machines are permanently off, name them in 'cluster recover-catalog --lost-hosts'", missingCount, len(voters), strings.Join(addresses, ","), errNoQuorum)
}

// mergeHosts returns the first host with each ID in hostLists.
func mergeHosts(hostLists ...[]catalog.Host) (hosts []catalog.Host) {
	for _, others := range hostLists {
		isListed := matchHosts(hosts)
		hosts = append(hosts, slices.DeleteFunc(slices.Clone(others), func(host catalog.Host) bool { return isListed(&host) })...)
	}
	return hosts
}

// completeVoterChange stores document without its PreviousVoters, after which a quorum of its own voters is sufficient.
func (a *agent) completeVoterChange(ctx context.Context, document *catalog.Document) (*catalog.Document, error) {
	if len(document.PreviousVoters) == 0 {
		return document, nil
	}
	next := document.Clone()
	switch err := a.CompareAndSwap(ctx, next); {
	case errors.Is(err, catalog.ErrConflict):
		return document, nil
	case err != nil:
		return nil, err
	}
	return next, nil
}

// runFencedChange returns nil only if next, which change stores, is confirmed. It first confirms the stored document, so a catalog
// without a quorum stores at most one change that a recovery does not read, apart from revocations. Those must not wait: they alter
// no voter or generation, and a recovery merges them from all documents. It sets next.PreviousVoters.
func (a *agent) runFencedChange(ctx context.Context, next *catalog.Document, change func(current *view) error) error {
	current := a.current.Load()
	if current == nil {
		return errNotAdopted
	}
	if err := a.checkNoConflict(current.Version.Epoch); err != nil {
		return err
	}
	previous, err := current.store.Load(ctx)
	if err != nil {
		return err
	}
	if next.PreviousVoters = previous.PreviousVoters; !next.OnlyRevokesTokensOf(previous) {
		if err := a.peers.confirmDocument(ctx, previous); err != nil {
			return err
		}
		if next.PreviousVoters = nil; !mutation.IsActive("change-omits-previous-voters") {
			next.AddPreviousVoters(previous.ListVoters())
		}
	}
	if err := change(current); err != nil {
		return err
	}
	stored, err := current.store.Load(ctx)
	if err != nil {
		return err
	}
	if err := a.peers.confirmDocument(ctx, stored); err != nil {
		return err
	}
	return a.checkNoConflict(current.Version.Epoch)
}
