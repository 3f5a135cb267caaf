package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

// RevokeToken revokes a token in the catalog, and deletes its role file in the directory if it has one.
func (c *Cluster) RevokeToken(ctx context.Context, name string) error {
	document, err := c.updateCredentials(ctx, func(document *catalog.Document) error { return tokens.RevokeEntry(&document.Tokens, name) })
	if err != nil {
		return err
	}
	return c.config.GetTokenDirectory().ReplaceEntries(document.Tokens)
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
