package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// A token can be revoked, and the node key cannot. So an admin token must not obtain that key through an invitation, make
// the hosts trust another CA, or name a directory that an agent then writes or deletes.

var errNeedsNodeKey = errors.New("this needs node-key.pem, and a token does not suffice")

var errTokenRevoked = errors.New("the token has been revoked")

// callerKey is the context key of the *tokens.Identity of a request.
type callerKey struct{}

func (a *agent) hasFullAccess(ctx context.Context) bool {
	return !a.files.IsSecure() || ctx.Value(callerKey{}) == tokens.NodeIdentity
}

// isCallerRevoked reports whether document, which may be later than the agent's tokens, revokes the caller of a request.
func isCallerRevoked(ctx context.Context, document *catalog.Document) bool {
	caller, _ := ctx.Value(callerKey{}).(*tokens.Identity)
	return caller != nil && caller.IsToken() && slices.Contains(tokens.ListRevokedNames(document.Tokens), caller.Name)
}

// loadCatalog is Load on behalf of the caller of a request.
func (a *agent) loadCatalog(ctx context.Context) (*catalog.Document, error) {
	document, err := a.Load(ctx)
	if err == nil && isCallerRevoked(ctx, document) {
		return nil, errTokenRevoked
	}
	return document, err
}

// requireNodeKey is for a command that replaces the whole document.
func (a *agent) requireNodeKey(command func(context.Context, *catalog.Document) error) func(context.Context, *catalog.Document) error {
	return func(ctx context.Context, document *catalog.Document) error {
		if !a.hasFullAccess(ctx) {
			return fmt.Errorf("create a catalog: %w", errNeedsNodeKey)
		}
		return command(ctx, document)
	}
}

// changeRequest has the arguments of catalog.ClusterStore.SwapOnce.
type changeRequest struct {
	TransactionID string          `json:"transaction_id"`
	Document      json.RawMessage `json:"document"`
}

func (a *agent) serveChange(ctx context.Context, body []byte) ([]byte, error) {
	var request changeRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	return decodeArgument(func(ctx context.Context, next *catalog.Document) error {
		err := a.runFencedChange(ctx, next, func(current *view) error { return a.changeCatalog(ctx, current, request.TransactionID, next) })
		if err != nil || len(next.PreviousVoters) == 0 {
			return err
		}
		// The operator may turn a machine off once the command has succeeded. After a failure, the controller repeats this.
		ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
		defer cancel()
		if stored, err := a.current.Load().store.Load(ctx); err == nil {
			_, _ = a.completeVoterChange(ctx, stored)
		}
		return nil
	})(ctx, request.Document)
}

// changeCatalog is catalog.ClusterStore.SwapOnce on behalf of the caller of a request.
func (a *agent) changeCatalog(ctx context.Context, current *view, transactionID string, next *catalog.Document) error {
	if a.hasFullAccess(ctx) {
		return current.store.SwapOnce(ctx, transactionID, next)
	}
	previous, err := current.store.Load(ctx)
	switch {
	case err != nil:
		return err
	case previous.Version != next.Version:
		return current.store.ResolveConflict(ctx, transactionID)
	case isCallerRevoked(ctx, previous):
		return errTokenRevoked
	case previous.Certificates != next.Certificates || !slices.Equal(previous.Invitations, next.Invitations):
		return fmt.Errorf("change the certificates or invitations: %w", errNeedsNodeKey)
	}
	knownPaths := collectPaths(previous)
	for path := range collectPaths(next) {
		if !knownPaths[path] {
			return fmt.Errorf("add the directory %q: %w", path.directory, errNeedsNodeKey)
		}
	}
	return current.store.SwapOnce(ctx, transactionID, next)
}

// hostPath is a directory that a document names on a host. field distinguishes its uses.
type hostPath struct {
	hostID           catalog.HostID
	field, directory string
}

func collectPaths(document *catalog.Document) map[hostPath]bool {
	paths := map[hostPath]bool{}
	for _, host := range document.Hosts {
		paths[hostPath{host.ID, "data_directory", host.DataDirectory}] = true
		paths[hostPath{host.ID, "credentials_directory", host.CredentialsDirectory}] = true
	}
	for _, id := range document.ListReplicas() {
		for _, instance := range document.GetReplica(id).ListAssignedInstances() {
			if instance.DataDirectory != "" {
				paths[hostPath{instance.HostID, id.String(), instance.DataDirectory}] = true
			}
		}
	}
	return paths
}
