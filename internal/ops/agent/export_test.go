package agent

import (
	"context"
	"net/http"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// SetSourcePort sends the next change to port, on the host that has answered the last Load.
func (c *Cluster) SetSourcePort(port int) { c.source.BasePort = port + 2 }

// The steps of an adoption or a recovery.
var (
	ClaimEpoch      = (*Cluster).claimEpoch
	RequestRecovery = (*Cluster).requestRecovery
	RequestPromise  = (*Client).requestPromise
)

// SendCandidate makes the request with which claimEpoch offers document to host.
func (c *Cluster) SendCandidate(ctx context.Context, host *catalog.Host, document *catalog.Document) error {
	return c.client.sendDocument(ctx, host, http.MethodPut, cachePath, document)
}

// BuildRecoveredDocument returns the document that a recovery with the running agents would create. It changes nothing.
func (c *Cluster) BuildRecoveredDocument(ctx context.Context) (*catalog.Document, error) {
	agents, err := c.discoverAgents(ctx)
	if err != nil {
		return nil, err
	}
	return c.buildRecoveredDocument(ctx, c.known, agents, nil, c.known.Version.Epoch+1)
}

// QueryPublicDocument returns the document that a gateway receives from host.
func (c *Cluster) QueryPublicDocument(ctx context.Context, host *catalog.Host) (*catalog.Document, error) {
	return c.client.queryDocument(ctx, host, publicPath)
}

// RememberDocument writes the files of an operator's directory.
func (c *Cluster) RememberDocument(document *catalog.Document) error {
	return c.rememberDocument(document)
}
