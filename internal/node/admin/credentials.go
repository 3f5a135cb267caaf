package admin

import (
	"context"
	"net/http"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

const (
	// CredentialsPath answers a clusterfile.CredentialStatus, on a gateway too. It is open to a reader.
	CredentialsPath = PathPrefix + "credentials"
	// AuditMessage is the log message of a request that requires the admin role.
	AuditMessage = "administrative request"
)

// NewCredentialsHandler returns the handler for CredentialsPath.
func NewCredentialsHandler(credentials *clusterfile.ServerCredentials) http.Handler {
	return serveQuery(func(context.Context) (clusterfile.CredentialStatus, error) { return credentials.GetStatus(), nil })
}

// GetCredentialStatus describes the credentials that the server uses.
func (c Client) GetCredentialStatus(ctx context.Context) (clusterfile.CredentialStatus, error) {
	return queryJSON[clusterfile.CredentialStatus](ctx, c, http.MethodGet, CredentialsPath)
}
