package pki

import (
	"errors"
	"path/filepath"
	"testing"
)

func TestJoinedMachineInstallsOnlyCertificatesOfItsCluster(t *testing.T) {
	files, node := newFiles(t)
	other, _ := newFiles(t)
	certificates, err := files.ReadCertificates()
	foreign, foreignErr := other.ReadCertificates()
	key, keyErr := files.ReadNodeKey()
	joined := &Files{CredentialsDirectory: filepath.Join(t.TempDir(), DefaultDirectoryName), ClusterID: files.ClusterID}
	if err := errors.Join(err, foreignErr, keyErr, joined.InstallNodeCredentials(certificates, key)); err != nil {
		t.Fatal(err)
	}
	for _, invalid := range []Certificates{foreign, {CA: foreign.CA, Node: certificates.Node}, {Node: certificates.Node}} {
		expectError(t, joined.InstallCertificates(invalid), "is not valid for cluster")
	}
	credentials, err := joined.LoadNodeCredentials(nil)
	if err != nil {
		t.Fatal(err)
	}
	if isNode, err := runHandshake(credentials.DialTLS, node.ListenTLS); !isNode || err != nil {
		t.Errorf("the handshake has isNode %t and the error %v", isNode, err)
	}
}

func TestPinnedClientAcceptsOnlyTheNodeKey(t *testing.T) {
	files, node := newFiles(t)
	_, foreignNode := newFiles(t)
	fingerprint, err := files.GetNodeKeyFingerprint()
	if err != nil {
		t.Fatal(err)
	}
	for server, isAccepted := range map[*ServerCredentials]bool{node: true, foreignNode: false} {
		if _, err := runHandshake(NewPinnedDialTLS(fingerprint), server.ListenTLS); (err == nil) != isAccepted {
			t.Errorf("the handshake has the error %v, expected isAccepted %t", err, isAccepted)
		}
	}
}
