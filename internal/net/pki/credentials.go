// Package pki creates, loads and verifies the certificates of a cluster, and selects the token of a client.
package pki

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/tokens"
)

// The environment variables that override a client's role file, in order of precedence.
const (
	TokenVariable     = "PUCKETT_TOKEN"
	TokenFileVariable = "PUCKETT_TOKEN_FILE"
)

// The files of a credentials directory, besides those of package tokens. A client needs the CA
// certificate and one token. A node needs all but the CA key, which only signs certificates.
const (
	caCertificateFile   = "ca.pem"
	caKeyFile           = "ca-key.pem"
	nodeCertificateFile = "node.pem"
	nodeKeyFile         = "node-key.pem"
)

// DefaultDirectoryName is that of the credentials in a new cluster directory.
const DefaultDirectoryName = "credentials"

const (
	publicFileMode  = 0o644
	privateFileMode = 0o600
)

// Files are the credentials of one cluster on this machine.
type Files struct {
	// CredentialsDirectory is empty for a loopback cluster without TLS.
	CredentialsDirectory string
	// ClusterID is part of the name that every node certificate has.
	ClusterID string
	// Hosts are the other names of a new node certificate.
	Hosts []string
	// RefusesTokens is true for a catalog. Its row defines the tokens and the invitations, so its nodes require the node key,
	// except where they call ServerCredentials.AuthenticateOperatorToken.
	RefusesTokens bool
}

// IsSecure reports whether the cluster uses TLS and tokens.
func (f *Files) IsSecure() bool { return f.CredentialsDirectory != "" }

// Credentials holds what a process needs to connect to nodes. It is zero in a cluster without TLS.
type Credentials struct {
	// DialTLS verifies that the server is a node of this cluster. In a node's credentials it also
	// presents the node certificate, which replaces a token.
	DialTLS *tls.Config
	// Token is the bearer token as it was loaded. TokenPath is its file, if it has one.
	Token, TokenPath string
}

// ReadToken returns the current content of TokenPath, or Token while there is no valid one.
func (c *Credentials) ReadToken() string {
	if c.TokenPath == "" {
		return c.Token
	}
	token, _ := tokens.ReadSecret(c.TokenPath) // The file may be in the middle of a replacement.
	return cmp.Or(token, c.Token)
}

// ClientOptions select a client's credentials. The first field that is set applies.
type ClientOptions struct {
	GetNodeCertificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error)
	Token, TokenPath   string
}

// LoadClientCredentials reads the CA certificate and a token: that of TokenVariable or
// TokenFileVariable, or else the role file of the highest role that is present. With RefusesTokens it reads the node key instead.
func (f *Files) LoadClientCredentials() (*Credentials, error) {
	return f.LoadClientCredentialsWithOptions(ClientOptions{})
}

// LoadClientCredentialsWithOptions is LoadClientCredentials, except that options take precedence.
func (f *Files) LoadClientCredentialsWithOptions(options ClientOptions) (*Credentials, error) {
	if !f.IsSecure() {
		return &Credentials{}, nil
	}
	if f.RefusesTokens && options.GetNodeCertificate == nil && options.Token == "" && options.TokenPath == "" {
		own, err := f.LoadNodeCredentials(nil)
		if err != nil {
			return nil, fmt.Errorf("the nodes of a catalog accept only the node key: %w", err)
		}
		return &own.Credentials, nil
	}
	verifier, err := f.loadVerifier()
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{DialTLS: verifier.newDialTLS(options.GetNodeCertificate)}
	if options.GetNodeCertificate != nil {
		return credentials, nil
	}
	if options.Token == "" && options.TokenPath == "" {
		options.Token, options.TokenPath = strings.TrimSpace(os.Getenv(TokenVariable)), os.Getenv(TokenFileVariable)
	}
	switch {
	case options.Token != "":
		credentials.Token = options.Token
	case options.TokenPath != "":
		credentials.TokenPath = options.TokenPath
		credentials.Token, err = tokens.ReadSecret(options.TokenPath)
	default:
		credentials.Token, credentials.TokenPath, err = f.findRoleFile()
	}
	if err != nil {
		return nil, err
	}
	return credentials, nil
}

// GetTokenDirectory returns the tokens of a cluster that uses TLS.
func (f *Files) GetTokenDirectory() tokens.Directory {
	return tokens.Directory{Path: f.CredentialsDirectory, ClusterID: f.ClusterID}
}

// getServerName returns the name by which nodes and the SDK verify every node, whatever its address.
func (f *Files) getServerName() string {
	return "cluster-" + f.ClusterID + ".puckett.internal"
}

func (f *Files) getCredentialPath(name string) string {
	return filepath.Join(f.CredentialsDirectory, name)
}

func (f *Files) findRoleFile() (token, path string, err error) {
	for role := wire.RoleAdmin; role >= wire.RoleRead; role-- {
		path = f.GetTokenDirectory().GetRolePath(role)
		if token, err = tokens.ReadSecret(path); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return token, path, err
		}
	}
	return "", "", fmt.Errorf("no token: set %s or %s, or put read.token, write.token or admin.token in %s", TokenVariable, TokenFileVariable, f.CredentialsDirectory)
}
