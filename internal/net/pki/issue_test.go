package pki

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// newStandardTLS returns the settings of an HTTPS client that has the current CA file, and whose clock is ahead by offset.
func newStandardTLS(t *testing.T, files *Files, serverName string, offset time.Duration) *tls.Config {
	verifier, err := files.loadVerifier()
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{RootCAs: verifier.authorities, ServerName: serverName, Time: func() time.Time { return time.Now().Add(offset) }}
}

func TestRenewalOutlastsTheCAAndKeepsEarlierCopiesValid(t *testing.T) {
	files, node := newFiles(t)
	earlierTLS := newStandardTLS(t, files, "localhost", 0)
	peer, err := files.LoadNodeCredentials(nil)
	if err != nil {
		t.Fatal(err)
	}
	expiry := time.Now().Add(20 * year).Truncate(time.Second)
	if isCAExtended, err := files.RenewNodeCertificate(expiry); !isCAExtended || err != nil {
		t.Fatalf("isCAExtended is %t with the error %v", isCAExtended, err)
	}
	// Adding a host keeps the expiry.
	if err := files.IssueNodeCertificate(); err != nil {
		t.Fatal(err)
	}
	node.reloadFiles()
	if status := node.GetStatus(); !status.CertificateExpiry.Equal(expiry) || !status.CAExpiry.Equal(expiry) {
		t.Errorf("the status is %+v, expected the expiry %v", status, expiry)
	}
	for name, pair := range map[string][2]*tls.Config{
		"a client with the earlier CA file": {earlierTLS, node.ListenTLS},
		"a client in 15 years":              {newStandardTLS(t, files, "127.0.0.1", 15*year), node.ListenTLS},
		"a peer with the earlier files":     {peer.DialTLS, node.ListenTLS},
		"the node, with such a peer":        {node.DialTLS, peer.ListenTLS},
	} {
		if _, err := runHandshake(pair[0], pair[1]); err != nil {
			t.Errorf("handshake of %s: %v", name, err)
		}
	}
}

func TestRenewalReplacesNoKeySilently(t *testing.T) {
	other, _ := newFiles(t)
	for name, damageKey := range map[string]func(path string) error{
		"no pair": func(path string) error {
			return errors.Join(os.Remove(path), os.Remove(filepath.Join(filepath.Dir(path), nodeCertificateFile)))
		},
		"no key":      os.Remove,
		"empty key":   func(path string) error { return os.Truncate(path, 0) },
		"another key": func(path string) error { return os.Rename(other.getCredentialPath(nodeKeyFile), path) },
	} {
		files, _ := newFiles(t)
		if err := damageKey(files.getCredentialPath(nodeKeyFile)); err != nil {
			t.Fatal(err)
		}
		_, renewalErr := files.RenewNodeCertificate(time.Now().Add(year))
		for _, err := range []error{renewalErr, files.IssueNodeCertificate()} {
			if err == nil || !strings.Contains(err.Error(), "copy them from a server") {
				t.Errorf("error %v with %s, expected a refusal", err, name)
			}
		}
	}
}

func TestRenewalKeepsAKeyWithoutACertificate(t *testing.T) {
	for name, damageCertificate := range map[string]func(path string) error{
		"absent": os.Remove, "truncated": func(path string) error { return os.Truncate(path, 100) },
	} {
		files, _ := newFiles(t)
		certificatePath, serverKeyPath := files.getCredentialPath(nodeCertificateFile), filepath.Join(t.TempDir(), "key")
		if err := errors.Join(os.Link(files.getCredentialPath(nodeKeyFile), serverKeyPath), damageCertificate(certificatePath)); err != nil {
			t.Fatal(err)
		}
		_, renewalErr := files.RenewNodeCertificate(time.Now().Add(year))
		if _, err := loadKeyPair(certificatePath, serverKeyPath); renewalErr != nil || err != nil {
			t.Errorf("%s certificate: the renewal has the error %v, and the pair with the earlier key %v", name, renewalErr, err)
		}
	}
}

func TestInvalidCertificateBlocksNeitherHandshakesNorRevocations(t *testing.T) {
	files, node := newFiles(t)
	other, _ := newFiles(t)
	for _, name := range []string{nodeCertificateFile, nodeKeyFile} {
		if err := os.Rename(other.getCredentialPath(name), files.getCredentialPath(name)); err != nil {
			t.Fatal(err)
		}
	}
	if err := files.GetTokenDirectory().RevokeToken("write"); err != nil {
		t.Fatal(err)
	}
	node.reloadFiles()
	if status := node.GetStatus(); !strings.Contains(status.ReloadError, "is not valid for cluster") || len(status.TokenNames) != 2 || status.CertificateExpiry.IsZero() {
		t.Errorf("the status is %+v, expected an error, two tokens and the earlier expiry", status)
	}
	if isNode, err := runHandshake(node.DialTLS, node.ListenTLS); !isNode || err != nil {
		t.Errorf("the handshake has isNode %t and the error %v", isNode, err)
	}
}

func TestGatewayCertificateIsNotThatOfANode(t *testing.T) {
	files, node := newFiles(t)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
	expiry := time.Now().Add(time.Hour)
	_, err := files.IssueGatewayCertificate([]string{strings.ToUpper(files.getServerName())}, expiry, certificatePath, keyPath)
	expectError(t, err, "reserved")
	if _, err := files.IssueGatewayCertificate([]string{"api.example"}, expiry, certificatePath, keyPath); err != nil {
		t.Fatal(err)
	}
	gateway, err := files.LoadGatewayCredentials(certificatePath, keyPath, nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := runHandshake(newStandardTLS(t, files, "api.example", 0), gateway.ListenTLS); err != nil {
		t.Errorf("handshake of an HTTPS client: %v", err)
	}
	if _, err := runHandshake(node.DialTLS, gateway.ListenTLS); err == nil {
		t.Error("a node accepted the gateway's certificate from a server")
	}
	gateway.DialTLS.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return gateway.certificate.Load(), nil }
	if isNode, _ := runHandshake(gateway.DialTLS, node.ListenTLS); isNode {
		t.Error("a node accepted the gateway's certificate from a client")
	}
}
