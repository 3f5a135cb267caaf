package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// getPublicDocument returns the cached document without what a reader must not see. An operator may have chosen the
// secret of a role file, so its digest could reveal it. Every other secret is random.
func (a *agent) getPublicDocument(context.Context) (*catalog.Document, error) {
	current := a.current.Load()
	if current == nil {
		return nil, errNotAdopted
	}
	// A gateway may be of the previous release, and needs neither the catalog nor a field of format 7.
	document := current.CloneForPreviousRelease()
	document.Catalog, document.Invitations = catalog.Group{}, nil
	document.Tokens = slices.DeleteFunc(document.Tokens, func(token tokens.Entry) bool {
		return !token.IsRevoked && slices.Contains(tokens.RoleNames, token.Name)
	})
	return document, nil
}

// FollowTokens keeps the token list of a gateway's cluster directory current while that has catalog.json, until ctx ends.
// credentials authenticate the gateway, and receive each failure.
func FollowTokens(ctx context.Context, config *clusterfile.Config, credentials *pki.ServerCredentials) {
	follower := &tokenFollower{Cluster: &Cluster{directory: directory(config.GetDirectory()), config: config, client: NewClient(&credentials.Credentials)}}
	repeatUntilDone(ctx, refreshInterval, func() { credentials.RecordTaskResult("follow the tokens of the agents", follower.followAgents(ctx)) })
}

type tokenFollower struct {
	*Cluster
	hasInstalledTokens bool
	// lastErr is the last result of refreshTokens.
	lastErr error
}

// followAgents reads catalog.json until an agent of the known document answers, because the file may arrive or be replaced at any time.
func (c *tokenFollower) followAgents(ctx context.Context) error {
	if c.known == nil || c.lastErr != nil {
		switch document, err := c.directory.loadDocument(); {
		case err != nil && c.known != nil: // The known document still names the agents.
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case document.Data.ClusterID != c.config.ClusterID:
			return fmt.Errorf("%s belongs to cluster %v, expected %v; replace or delete it", c.directory.getPath(documentFileName), document.Data.ClusterID, c.config.ClusterID)
		case c.known == nil || document.Version.IsAfter(c.known.Version):
			c.known, c.hasInstalledTokens = document, false
		}
	}
	c.lastErr = c.refreshTokens(ctx)
	return c.lastErr
}

// installTokens removes no token from the directory of a host, whose agent may have installed a later or a complete list.
func (c *tokenFollower) installTokens(entries []tokens.Entry) error {
	if c.directory.hasFile(hostFileName) {
		return c.config.GetTokenDirectory().AddEntries(entries)
	}
	return c.config.GetTokenDirectory().ReplaceEntries(entries)
}

// refreshTokens asks every agent for its version, so that one which is cut off from the catalog delays no revocation.
func (c *tokenFollower) refreshTokens(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	var mutex sync.Mutex
	var installErr error
	hosts, answerCount := c.known.Hosts, 0
	err := forEachHost(ctx, hosts, func(ctx context.Context, index int) error {
		status, err := c.client.GetStatus(ctx, &hosts[index])
		if err != nil {
			return err
		}
		// The first later document takes effect without a wait for a host that is down.
		mutex.Lock()
		defer mutex.Unlock()
		if answerCount++; c.known.Version.IsAfter(status.Version) || c.known.Version == status.Version && c.hasInstalledTokens {
			return nil
		}
		document, err := c.client.queryDocument(ctx, &hosts[index], publicPath)
		if err == nil {
			err = c.installTokens(document.Tokens)
		}
		if installErr = err; err == nil {
			c.known, c.hasInstalledTokens = document, true
		}
		return nil
	})
	if answerCount == 0 {
		return fmt.Errorf("no agent answers: %w", err)
	}
	return installErr
}
