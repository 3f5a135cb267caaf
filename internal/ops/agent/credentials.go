package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// tokenTimeout is how long AddToken waits for the agents to install a token.
const tokenTimeout = 10 * time.Second

var errNoCredentials = errors.New("the cluster has no credentials_directory, so it uses neither tokens nor certificates")

func (c *Cluster) updateCredentials(ctx context.Context, change func(*catalog.Document) error) (*catalog.Document, error) {
	if !c.config.IsSecure() {
		return nil, errNoCredentials
	}
	return c.Update(ctx, change)
}

// AddToken returns the secret of a new token, once every agent that answers has installed it.
func (c *Cluster) AddToken(ctx context.Context, name, roleName string) (secret string, _ error) {
	document, err := c.updateCredentials(ctx, func(document *catalog.Document) (err error) {
		secret, err = tokens.AddEntry(&document.Tokens, name, roleName)
		return err
	})
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, tokenTimeout)
	defer cancel()
	return secret, c.WaitUntil(ctx, func(overview *Overview) error {
		if index := slices.IndexFunc(overview.Hosts, func(host HostOverview) bool {
			return host.Status != nil && document.Version.IsAfter(host.Status.Version)
		}); index >= 0 {
			return fmt.Errorf("the agent of %s has not installed the token %q; see 'cluster status', and then add one with another name", overview.Hosts[index].Address, name)
		}
		return nil
	})
}

// RevokeToken revokes a token in the catalog, and returns the version of a document with the revocation.
func (c *Cluster) RevokeToken(ctx context.Context, name string) (catalog.Version, error) {
	document, err := c.updateCredentials(ctx, func(document *catalog.Document) error { return tokens.RevokeEntry(&document.Tokens, name) })
	if isQuorumError(err) {
		return catalog.Version{}, fmt.Errorf("hosts whose agents do not answer may still accept token %q: %w", name, err)
	} else if err != nil {
		return catalog.Version{}, err
	}
	// The agent of a host's own directory may be down.
	return document.Version, c.saveTokens()
}

// CheckRevocationIsStored fails unless the agent of each host has installed the tokens of version, a result of RevokeToken.
// It ignores a removed host that does not answer.
func (c *Cluster) CheckRevocationIsStored(ctx context.Context, version catalog.Version) error {
	overview, err := c.GetOverview(ctx)
	if err != nil {
		return err
	}
	isInstallProblem := func(problem string) bool { return strings.HasPrefix(problem, "cannot "+installTask) }
	for _, host := range overview.Hosts {
		switch status := host.Status; {
		case status == nil && host.State == catalog.HostRemoved:
		case status == nil:
			err = errors.Join(err, fmt.Errorf("the agent of %s does not answer; start it, or run 'cluster remove-hosts' if that machine is gone", host.Address))
		case version.IsAfter(status.Version) || slices.ContainsFunc(status.Problems, isInstallProblem):
			err = errors.Join(err, fmt.Errorf("the agent of %s has not stored the revocation; see 'cluster status'", host.Address))
		}
	}
	return err
}

// ListTokens returns the latest tokens that an agent has. If one confirms them, it also saves them in an operator's directory.
func (c *Cluster) ListTokens(ctx context.Context) ([]tokens.Entry, error) {
	overview, err := c.GetOverview(ctx)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(overview.Hosts, func(host HostOverview) bool { return host.Status != nil && host.Status.Version == c.known.Version }) {
		err = c.rememberDocument(c.known)
	}
	return c.known.Tokens, err
}

// saveTokens writes the tokens of the known document, because a restore and a new gateway get theirs from a copy of the
// directory. It deletes the role file of a revoked token.
func (c *Cluster) saveTokens() error {
	if !c.config.IsSecure() {
		return nil
	}
	return c.config.GetTokenDirectory().ReplaceEntries(c.known.Tokens)
}

// RenewCertificates is pki.Files.RenewNodeCertificate for all hosts.
func (c *Cluster) RenewCertificates(ctx context.Context, expiry time.Time) (isCAExtended bool, err error) {
	_, err = c.updateCredentials(ctx, func(document *catalog.Document) error {
		return c.issueCertificates(document, func(files *pki.Files) (err error) {
			isCAExtended, err = files.RenewNodeCertificate(expiry)
			return err
		})
	})
	return isCAExtended, err
}

// issueCertificates calls issue on the directory's credentials, for all hosts and invitations of document, and adds the result to it.
func (c *Cluster) issueCertificates(document *catalog.Document, issue func(*pki.Files) error) (err error) {
	files := c.config.Files
	files.Hosts = document.ListAddresses()
	for _, invitation := range document.Invitations {
		files.Hosts = append(files.Hosts, invitation.Host.Address)
	}
	// A new certificate keeps the expiry of the directory's, which another directory may have renewed.
	if document.Certificates.Node != "" {
		err = files.InstallCertificates(document.Certificates)
	}
	if err == nil {
		err = issue(&files)
	}
	if err == nil {
		document.Certificates, err = files.ReadCertificates()
	}
	return err
}
