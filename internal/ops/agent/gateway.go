package agent

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"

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
	document := current.Clone()
	document.Invitations = nil
	document.Tokens = slices.DeleteFunc(document.Tokens, func(token tokens.Entry) bool {
		return !token.IsRevoked && slices.Contains(tokens.RoleNames, token.Name)
	})
	return document, nil
}

// FollowTokens keeps the token list of a gateway's cluster directory current, until ctx ends. It does nothing in a cluster
// without agents or TLS, and in the directory of a host, whose agent writes that list.
func FollowTokens(ctx context.Context, path string, logger *slog.Logger) error {
	if d, err := newDirectory(path); err != nil || !d.hasFile(documentFileName) || d.hasFile(hostFileName) {
		return err
	}
	c, err := OpenCluster(path)
	if err != nil || !c.config.IsSecure() {
		return err
	}
	follower, problems := &tokenFollower{Cluster: c}, problemSet{logger: logger}
	go repeatUntilDone(ctx, refreshInterval, func() { problems.recordResult("follow the tokens of the agents", follower.refreshTokens(ctx)) })
	return nil
}

type tokenFollower struct {
	*Cluster
	hasInstalledTokens bool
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
			err = c.config.GetTokenDirectory().ReplaceEntries(document.Tokens)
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
