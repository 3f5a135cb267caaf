package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
	"github.com/puckett-rail/puckett/kv"
)

var errUnknownPath = errors.New("unknown path")

// Client calls the agents of one cluster. It sets no timeout: give each context a deadline.
type Client struct {
	credentials *pki.Credentials
	httpClient  *http.Client
}

var _ controller.Agents = (*Client)(nil)

// NewClient returns a client that authenticates with credentials. It connects on demand.
func NewClient(credentials *pki.Credentials) *Client {
	// The agent closes an idle connection later, so that no request races with that.
	return &Client{credentials: credentials, httpClient: admin.NewHTTPClient(credentials.DialTLS, 30*time.Second)}
}

// sendRequest returns the body of a successful response of the agent at address, a HOST:PORT.
func (c *Client) sendRequest(ctx context.Context, address, method, path string, body []byte) ([]byte, error) {
	scheme := "http://"
	if c.credentials.DialTLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, method, scheme+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if token := c.credentials.ReadToken(); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, 2*catalog.MaxEncodedBytes))
	switch {
	case err != nil:
		return nil, fmt.Errorf("agent %s: read the response: %w", address, err)
	case response.StatusCode == http.StatusConflict:
		return nil, catalog.ErrConflict
	case response.StatusCode == http.StatusForbidden:
		return nil, fmt.Errorf("%w: agent %s: %s", admin.ErrDenied, address, bytes.TrimSpace(content))
	case response.StatusCode == http.StatusUnprocessableEntity:
		return nil, fmt.Errorf("%w: agent %s: %s", kv.ErrInvalid, address, bytes.TrimSpace(content))
	case response.StatusCode == http.StatusNotFound:
		return nil, fmt.Errorf("agent %s: %w: %s", address, errUnknownPath, path)
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("agent %s: %s", address, bytes.TrimSpace(content))
	}
	return content, nil
}

func (c *Client) queryStatus(ctx context.Context, host *catalog.Host) (*Status, error) {
	content, err := c.sendRequest(ctx, host.GetAgentAddress(), http.MethodGet, statusPath, nil)
	if err != nil {
		return nil, err
	}
	var status Status
	if err := json.Unmarshal(content, &status); err != nil {
		return nil, fmt.Errorf("agent %s: decode the status: %w", host.GetAgentAddress(), err)
	}
	return &status, nil
}

// GetStatus fails if the agent at the address of host has another ID, as it does after a reinstallation.
func (c *Client) GetStatus(ctx context.Context, host *catalog.Host) (*Status, error) {
	status, err := c.queryStatus(ctx, host)
	if err == nil && status.HostID != host.ID {
		return nil, fmt.Errorf("agent %s has the host ID %s, expected %s", host.GetAgentAddress(), status.HostID, host.ID)
	}
	return status, err
}

// GetHostStatus implements controller.Agents.
func (c *Client) GetHostStatus(ctx context.Context, host *catalog.Host) (*controller.HostStatus, error) {
	status, err := c.GetStatus(ctx, host)
	if err != nil {
		return nil, err
	}
	status.MaxFormats = map[catalog.BuildDigest]format.Version{}
	for _, build := range status.Builds.Stored {
		status.MaxFormats[build.Digest] = build.MaxFormat
		if build.Digest != status.Builds.Running {
			status.PendingBuilds = append(status.PendingBuilds, build.Digest)
		}
	}
	status.InstalledMaxFormat, status.DocumentVersion = status.MaxFormats[status.Builds.Installed], status.Version
	return &status.HostStatus, nil
}

// RestartNode implements controller.Agents.
func (c *Client) RestartNode(ctx context.Context, host *catalog.Host, instance catalog.InstanceID) error {
	body, err := json.Marshal(instance)
	if err == nil {
		_, err = c.sendRequest(ctx, host.GetAgentAddress(), http.MethodPost, restartPath, body)
	}
	return err
}

// GetCachedDocument returns the agent's own document, for which it needs no catalog.
func (c *Client) GetCachedDocument(ctx context.Context, host *catalog.Host) (*catalog.Document, error) {
	return c.queryDocument(ctx, host, cachePath)
}

func (c *Client) queryDocument(ctx context.Context, host *catalog.Host, path string) (*catalog.Document, error) {
	content, err := c.sendRequest(ctx, host.GetAgentAddress(), http.MethodGet, path+"?"+previousVotersParameter, nil)
	if err != nil {
		return nil, err
	}
	return catalog.Decode(content)
}

func (c *Client) sendDocument(ctx context.Context, host *catalog.Host, method, path string, document *catalog.Document) error {
	body, err := document.Encode()
	if err == nil {
		_, err = c.sendRequest(ctx, host.GetAgentAddress(), method, path, body)
	}
	return err
}
