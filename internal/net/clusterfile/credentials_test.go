package clusterfile

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

func newSecureConfig(t *testing.T) (*Config, *ServerCredentials) {
	t.Setenv(TokenVariable, "")
	t.Setenv(TokenFileVariable, "")
	config := newSavedConfig(t, Layout{ShardCount: 1, ForceTLS: true})
	if err := config.CreateCredentials(); err != nil {
		t.Fatal(err)
	}
	credentials, err := config.LoadNodeCredentials(nil)
	if err != nil {
		t.Fatal(err)
	}
	return config, credentials
}

// runHandshake reports whether the server saw a verified node certificate.
func runHandshake(dialTLS, listenTLS *tls.Config) (isNode bool, err error) {
	clientEnd, serverEnd := net.Pipe()
	defer serverEnd.Close()
	go func() {
		defer clientEnd.Close()
		_, _ = io.Copy(io.Discard, tls.Client(clientEnd, dialTLS)) // The server's result decides.
	}()
	server := tls.Server(serverEnd, listenTLS)
	err = server.Handshake()
	return err == nil && len(server.ConnectionState().PeerCertificates) > 0, err
}

func TestOnlyNodesOfTheClusterAuthenticateAsNodes(t *testing.T) {
	config, node := newSecureConfig(t)
	client, err := config.LoadClientCredentials()
	if err != nil {
		t.Fatal(err)
	}
	_, foreignNode := newSecureConfig(t)
	foreignTLS := client.DialTLS.Clone()
	foreignTLS.GetClientCertificate = foreignNode.DialTLS.GetClientCertificate
	if isNode, err := runHandshake(node.DialTLS, node.ListenTLS); !isNode || err != nil {
		t.Errorf("handshake of a node: isNode %v, error %v", isNode, err)
	}
	if isNode, err := runHandshake(client.DialTLS, node.ListenTLS); isNode || err != nil {
		t.Errorf("handshake of a client: isNode %v, error %v", isNode, err)
	}
	if isNode, _ := runHandshake(foreignTLS, node.ListenTLS); isNode {
		t.Error("the certificate of another cluster was accepted")
	}
}

func TestClientUsesHighestAvailableToken(t *testing.T) {
	config, node := newSecureConfig(t)
	for role := wire.RoleAdmin; role >= wire.RoleRead; role-- {
		client, err := config.LoadClientCredentials()
		if err != nil {
			t.Fatal(err)
		}
		if caller := node.AuthenticateToken(client.Token); caller == nil || caller.Role != role {
			t.Errorf("the caller with %s is %+v, expected role %d", client.TokenPath, caller, role)
		}
		if err := os.Remove(client.TokenPath); err != nil {
			t.Fatal(err)
		}
	}
	_, err := config.LoadClientCredentials()
	expectError(t, err, TokenVariable)
	t.Setenv(TokenVariable, "from-environment")
	if client, err := config.LoadClientCredentials(); err != nil || client.Token != "from-environment" {
		t.Errorf("credentials are %+v with error %v, expected the token of the environment", client, err)
	}
	if node.AuthenticateToken("") != nil || node.AuthenticateToken("from-environment") != nil {
		t.Error("an invalid token has a role")
	}
}

func TestSecretsArePrivate(t *testing.T) {
	config, _ := newSecureConfig(t)
	for _, name := range []string{caKeyFile, nodeKeyFile, "admin.token", "write.token", "read.token"} {
		if info, err := os.Stat(config.getCredentialPath(name)); err != nil || info.Mode().Perm() != privateFileMode {
			t.Errorf("%s: %v with error %v, expected mode %o", name, info, err, privateFileMode)
		}
	}
}

func TestNodeRefusesCredentialsOfAnotherCluster(t *testing.T) {
	config, _ := newSecureConfig(t)
	other, _ := newSecureConfig(t)
	config.CredentialsDirectory = other.CredentialsDirectory
	_, err := config.LoadNodeCredentials(nil)
	expectError(t, err, "is not valid for cluster "+config.ClusterID.String())
}
