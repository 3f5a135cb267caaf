package admin

import (
	"context"
	"net/http"

	"github.com/puckett-rail/puckett/internal/net/pki"
)

const (
	// CredentialsPath answers a pki.CredentialStatus, on a gateway too. It is open to a reader.
	CredentialsPath = PathPrefix + "credentials"
	// AuditMessage is the log message of a request that requires the admin role.
	AuditMessage = "administrative request"
)

// NewCredentialsHandler returns the handler for CredentialsPath.
func NewCredentialsHandler(credentials *pki.ServerCredentials) http.Handler {
	return serveQuery(func(context.Context) (pki.CredentialStatus, error) { return credentials.GetStatus(), nil })
}

// GetCredentialStatus describes the credentials that the server uses.
func (c Client) GetCredentialStatus(ctx context.Context) (pki.CredentialStatus, error) {
	return queryJSON[pki.CredentialStatus](ctx, c, http.MethodGet, CredentialsPath)
}
