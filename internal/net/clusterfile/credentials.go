package clusterfile

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// TokenVariable is the environment variable that overrides a client's token file.
const TokenVariable = "PUCKETT_TOKEN"

// The files of a credentials directory. A client needs the CA certificate and one token. A node
// needs all but the CA key, which only signs node certificates.
const (
	caCertificateFile   = "ca.pem"
	caKeyFile           = "ca-key.pem"
	nodeCertificateFile = "node.pem"
	nodeKeyFile         = "node-key.pem"
)

// tokenFiles lists the token file of each role, from the highest role to the lowest.
var tokenFiles = []struct {
	role wire.Role
	name string
}{
	{wire.RoleAdmin, "admin.token"},
	{wire.RoleWrite, "write.token"},
	{wire.RoleRead, "read.token"},
}

// Credentials holds what a node or a client needs to connect and to authenticate callers. In a
// cluster without TLS the TLS fields are nil and Token is empty.
type Credentials struct {
	// DialTLS verifies that the server is a node of this cluster. In a node's credentials it also
	// presents the node certificate.
	DialTLS *tls.Config
	// ListenTLS is set for nodes only. It verifies a client certificate if one is presented: a
	// connection with PeerCertificates comes from a node, and any other needs a token.
	ListenTLS *tls.Config
	// Token is the bearer token to present. A node presents the admin token.
	Token string

	isOpen       bool
	roleByDigest []roleDigest
}

type roleDigest struct {
	role   wire.Role
	digest [sha256.Size]byte
}

// GetRole returns the role that token grants, in time independent of the valid tokens. In a
// cluster without TLS every caller has wire.RoleAdmin.
func (c *Credentials) GetRole(token string) wire.Role {
	if c.isOpen {
		return wire.RoleAdmin
	}
	digest := sha256.Sum256([]byte(token))
	role := wire.RoleNone
	for _, entry := range c.roleByDigest {
		if subtle.ConstantTimeCompare(digest[:], entry.digest[:]) == 1 {
			role = entry.role
		}
	}
	return role
}

// LoadClientCredentials reads the CA certificate and a token: the value of TokenVariable if it is
// set, or else the token file of the highest role that is present.
func (c *Config) LoadClientCredentials() (*Credentials, error) {
	return c.LoadClientCredentialsWithToken("")
}

// LoadClientCredentialsWithToken is LoadClientCredentials, except that a token that is not empty
// takes precedence.
func (c *Config) LoadClientCredentialsWithToken(token string) (*Credentials, error) {
	if !c.IsSecure() {
		return &Credentials{isOpen: true}, nil
	}
	verifier, err := c.loadVerifier()
	if err != nil {
		return nil, err
	}
	if token == "" {
		if token, err = c.findClientToken(); err != nil {
			return nil, err
		}
	}
	return &Credentials{DialTLS: verifier.newDialTLS(nil), Token: token}, nil
}

// LoadNodeCredentials reads the CA certificate, the node certificate and key, and all tokens.
func (c *Config) LoadNodeCredentials() (*Credentials, error) {
	if !c.IsSecure() {
		return &Credentials{isOpen: true}, nil
	}
	verifier, err := c.loadVerifier()
	if err != nil {
		return nil, err
	}
	certificate, err := tls.LoadX509KeyPair(c.getCredentialPath(nodeCertificateFile), c.getCredentialPath(nodeKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load node certificate from %s: %w", c.CredentialsDirectory, err)
	}
	if err := verifier.verifyOwnCertificate(&certificate); err != nil {
		return nil, fmt.Errorf("%s is not valid for cluster %v: %w", c.getCredentialPath(nodeCertificateFile), c.ClusterID, err)
	}
	certificates := []tls.Certificate{certificate}
	credentials := &Credentials{DialTLS: verifier.newDialTLS(certificates), ListenTLS: verifier.newListenTLS(certificates)}
	for _, file := range tokenFiles {
		token, err := c.readToken(file.name)
		if err != nil {
			return nil, err
		}
		if file.role == wire.RoleAdmin {
			credentials.Token = token
		}
		credentials.roleByDigest = append(credentials.roleByDigest, roleDigest{file.role, sha256.Sum256([]byte(token))})
	}
	return credentials, nil
}

// getServerName returns the name by which nodes and the SDK verify every node, whatever its address.
func (c *Config) getServerName() string {
	return "cluster-" + c.ClusterID.String() + ".puckett.internal"
}

func (c *Config) getCredentialPath(name string) string {
	return filepath.Join(c.CredentialsDirectory, name)
}

func (c *Config) findClientToken() (string, error) {
	if token := strings.TrimSpace(os.Getenv(TokenVariable)); token != "" {
		return token, nil
	}
	for _, file := range tokenFiles {
		token, err := c.readToken(file.name)
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return token, err
		}
	}
	return "", fmt.Errorf("no token: set %s, or put read.token, write.token or admin.token in %s", TokenVariable, c.CredentialsDirectory)
}

func (c *Config) readToken(name string) (string, error) {
	const minTokenBytes = 16
	path := c.getCredentialPath(name)
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read token: %w", err)
	}
	token := strings.TrimSpace(string(content))
	if len(token) < minTokenBytes {
		return "", fmt.Errorf("token in %s has %d bytes, expected at least %d", path, len(token), minTokenBytes)
	}
	return token, nil
}
