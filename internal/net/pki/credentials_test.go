package pki

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

func newFiles(t *testing.T) (*Files, *ServerCredentials) {
	t.Setenv(TokenVariable, "")
	t.Setenv(TokenFileVariable, "")
	files := &Files{CredentialsDirectory: filepath.Join(t.TempDir(), DefaultDirectoryName), ClusterID: fmt.Sprintf("%016x", rand.Uint64())}
	if err := files.CreateCredentials(); err != nil {
		t.Fatal(err)
	}
	credentials, err := files.LoadNodeCredentials(nil)
	if err != nil {
		t.Fatal(err)
	}
	return files, credentials
}

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected one with %q", err, expectedText)
	}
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
	files, node := newFiles(t)
	client, err := files.LoadClientCredentials()
	if err != nil {
		t.Fatal(err)
	}
	_, foreignNode := newFiles(t)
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
	files, node := newFiles(t)
	for role := wire.RoleAdmin; role >= wire.RoleRead; role-- {
		client, err := files.LoadClientCredentials()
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
	_, err := files.LoadClientCredentials()
	expectError(t, err, TokenVariable)
	t.Setenv(TokenVariable, "from-environment")
	if client, err := files.LoadClientCredentials(); err != nil || client.Token != "from-environment" {
		t.Errorf("credentials are %+v with error %v, expected the token of the environment", client, err)
	}
	if node.AuthenticateToken("") != nil || node.AuthenticateToken("from-environment") != nil {
		t.Error("an invalid token has a role")
	}
}

func TestSecretsArePrivate(t *testing.T) {
	files, _ := newFiles(t)
	for _, name := range []string{caKeyFile, nodeKeyFile, "admin.token", "write.token", "read.token"} {
		if info, err := os.Stat(files.getCredentialPath(name)); err != nil || info.Mode().Perm() != privateFileMode {
			t.Errorf("%s: %v with error %v, expected mode %o", name, info, err, privateFileMode)
		}
	}
}

func TestNodeRefusesCredentialsOfAnotherCluster(t *testing.T) {
	files, _ := newFiles(t)
	other, _ := newFiles(t)
	files.CredentialsDirectory = other.CredentialsDirectory
	_, err := files.LoadNodeCredentials(nil)
	expectError(t, err, "is not valid for cluster "+files.ClusterID)
}
