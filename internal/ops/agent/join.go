package agent

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

const (
	invitationLifetime = 24 * time.Hour
	// maxInvitationAgentCount keeps the text of an invitation short.
	maxInvitationAgentCount = 6
	joinRetryInterval       = time.Second
)

// invitation is what a new machine needs to join. Its text is its JSON in base64.
type invitation struct {
	// Address is that of the invited host, and Agents are some that can admit it.
	Address string   `json:"address"`
	Agents  []string `json:"agents"`
	// Fingerprint is that of the node key, and empty in a cluster without TLS.
	Fingerprint string `json:"fingerprint,omitempty"`
	Secret      string `json:"secret"`
}

func parseInvitation(text string) (parsed invitation, _ error) {
	content, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(text))
	if err != nil || json.Unmarshal(content, &parsed) != nil || parsed.Secret == "" || len(parsed.Agents) == 0 {
		return invitation{}, errors.New("the invitation is incomplete or altered; copy the whole argument that 'cluster invite' has printed")
	}
	return parsed, nil
}

type joinRequest struct {
	Secret string         `json:"secret"`
	HostID catalog.HostID `json:"host_id"`
}

type joinResponse struct {
	// HostID differs from that of the request on a reinstalled machine.
	HostID   catalog.HostID  `json:"host_id"`
	Document json.RawMessage `json:"document"`
	NodeKey  string          `json:"node_key,omitempty"`
}

// Invite returns the text with which one machine can join as host, within a day. If host has no BasePort, it gets that of the
// first host. With selectsZone it gets the zone with the fewest running agents. A cluster with TLS needs the CA key.
func (c *Cluster) Invite(ctx context.Context, host *catalog.Host, selectsZone bool) (text string, _ error) {
	if host.DataDirectory = clusterfile.DefaultDataDirectory; c.config.IsSecure() {
		host.CredentialsDirectory = pki.DefaultDirectoryName
	}
	return c.createInvitation(ctx, host.Address, func(document *catalog.Document, upHosts []catalog.Host, now time.Time) (string, error) {
		if _, err := document.GetHostByAddress(host.Address); err == nil {
			return "", fmt.Errorf("host %q is already in the cluster; if the machine has lost its directory, pass --reinstall", host.Address)
		}
		if host.BasePort = cmp.Or(host.BasePort, document.Hosts[0].BasePort); selectsZone {
			host.Zone = document.FindInvitedZone(upHosts, host.Address, now)
		}
		return document.AddInvitation(*host, now, now.Add(invitationLifetime))
	})
}

// InviteReinstalledHost is Invite for an empty machine that continues as the host at address.
func (c *Cluster) InviteReinstalledHost(ctx context.Context, address string) (text string, _ error) {
	return c.createInvitation(ctx, address, func(document *catalog.Document, upHosts []catalog.Host, now time.Time) (string, error) {
		host, err := document.GetHostByAddress(address)
		if err != nil {
			return "", err
		} else if slices.Contains(upHosts, *host) {
			return "", fmt.Errorf("the agent of %s still answers, so that machine needs no invitation", address)
		}
		return document.AddReinstallation(*host, now, now.Add(invitationLifetime)), nil
	})
}

// createInvitation stores the change of addInvitation, which returns the secret. upHosts have an agent that answers.
func (c *Cluster) createInvitation(ctx context.Context, address string, addInvitation func(document *catalog.Document, upHosts []catalog.Host, now time.Time) (string, error)) (text string, err error) {
	result := invitation{Address: address}
	if c.config.IsSecure() {
		if result.Fingerprint, err = c.config.GetNodeKeyFingerprint(); err != nil {
			return "", err
		}
	}
	_, err = c.Update(ctx, func(document *catalog.Document) (err error) {
		var upHosts []catalog.Host
		result.Agents = nil
		for index, status := range c.client.queryStatuses(ctx, document) {
			if status != nil {
				upHosts, result.Agents = append(upHosts, document.Hosts[index]), append(result.Agents, document.Hosts[index].GetAgentAddress())
			}
		}
		if len(upHosts) == 0 {
			return errors.New("no agent answers")
		}
		if result.Secret, err = addInvitation(document, upHosts, time.Now()); err != nil || !c.config.IsSecure() {
			return err
		}
		return c.issueCertificates(document, (*pki.Files).IssueNodeCertificate)
	})
	if err != nil {
		return "", err
	}
	result.Agents = result.Agents[:min(len(result.Agents), maxInvitationAgentCount)]
	content, err := json.Marshal(result)
	return base64.RawURLEncoding.EncodeToString(content), err
}

// admitHost serves joinPath, for which the secret is the only credential.
func (a *agent) admitHost(ctx context.Context, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	var request joinRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, fmt.Errorf("%w: %w", catalog.ErrInvalidInvitation, err)
	}
	if current := a.current.Load(); current != nil && current.FindInvitation(request.Secret) == nil && !a.joinLimiter.Allow() {
		return nil, errors.New("the agent does not know the invitation yet")
	}
	document, err := catalog.Update(ctx, a, func(document *catalog.Document) error {
		return document.RedeemInvitation(request.Secret, request.HostID, time.Now())
	})
	if err == nil {
		// The document may have the host from an attempt that was not confirmed.
		err = a.peers.confirmDocument(ctx, document)
	}
	if isRefusal(err) {
		// That error has the status 403, after which a joining agent exits. This one has 503, so it retries.
		return nil, errors.New(err.Error())
	} else if err != nil {
		return nil, err
	}
	response := joinResponse{HostID: document.FindInvitation(request.Secret).GetHostID()}
	a.Logger.Info("admitted a host", "address", document.FindHost(response.HostID).Address)
	if response.Document, err = document.EncodeConfirmed(); err == nil && a.files.IsSecure() {
		response.NodeKey, err = a.files.ReadNodeKey()
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(response)
}

// joinCluster redeems the invitation, and writes the credentials. It waits while no agent can reach the catalog.
func (a *agent) joinCluster(ctx context.Context) (*catalog.Document, error) {
	parsed, err := parseInvitation(a.Invitation)
	switch {
	case err != nil:
		return nil, err
	case a.directory.hasFile(clusterfile.FileName):
		return nil, fmt.Errorf("%s already has a %s, expected an empty directory", a.directory, clusterfile.FileName)
	case a.Host != parsed.Address && (a.Host != "" || !node.IsLocalHost(parsed.Address)):
		return nil, fmt.Errorf("the invitation is for %s, which is not an address of this machine; if this is that host, pass --host", parsed.Address)
	}
	if err := a.directory.saveHostID(a.hostID); err != nil {
		return nil, err
	}
	var response joinResponse
	if err := retry.RunUntilSuccess(ctx, joinRetryInterval, func() error { return a.requestAdmission(ctx, &parsed, &response) }); err != nil {
		return nil, fmt.Errorf("join the cluster: %w", err)
	}
	document, err := catalog.Decode(response.Document)
	if a.hostID = response.HostID; err == nil {
		err = a.directory.saveHostID(a.hostID)
	}
	if err != nil {
		return nil, err
	}
	host := document.FindHost(a.hostID)
	if host == nil {
		return nil, fmt.Errorf("the document lacks the host ID %s", a.hostID)
	}
	config, err := document.BuildConfig(catalog.DataGroup, host, string(a.directory))
	if err == nil && config.IsSecure() {
		err = config.InstallNodeCredentials(document.Certificates, response.NodeKey)
	}
	return document, err
}

func (a *agent) requestAdmission(ctx context.Context, parsed *invitation, response *joinResponse) error {
	var credentials pki.Credentials
	if parsed.Fingerprint != "" {
		credentials.DialTLS = pki.NewPinnedDialTLS(parsed.Fingerprint)
	}
	request, err := json.Marshal(joinRequest{Secret: parsed.Secret, HostID: a.hostID})
	if err != nil {
		return retry.MarkPermanent(err)
	}
	for _, address := range parsed.Agents {
		callContext, cancel := context.WithTimeout(ctx, 2*storeTimeout)
		content, callErr := NewClient(&credentials).sendRequest(callContext, address, http.MethodPost, joinPath, request)
		cancel()
		if _, isUnverified := errors.AsType[*tls.CertificateVerificationError](callErr); isUnverified || errors.Is(callErr, admin.ErrDenied) {
			return retry.MarkPermanent(callErr)
		} else if callErr == nil {
			a.problems.recordResult(joinTask, nil)
			return json.Unmarshal(content, response)
		}
		err = errors.Join(err, callErr)
	}
	a.problems.recordResult(joinTask, err)
	return err
}

const joinTask = "join the cluster yet"
