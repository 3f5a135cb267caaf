package pki

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/wallclock"
)

const year = 365 * 24 * time.Hour

func setClockOffset(t *testing.T, offset time.Duration) {
	wallclock.SetOffset(offset)
	t.Cleanup(func() { wallclock.SetOffset(0) })
}

func TestTrustDoesNotDependOnTheClock(t *testing.T) {
	files, original := newFiles(t)
	for _, offset := range []time.Duration{-48 * time.Hour, -60 * year, 11 * year} {
		setClockOffset(t, offset)
		// The first release reissued the node certificate by the clock, so its period can lie outside the CA's.
		authority, err := tls.LoadX509KeyPair(files.getCredentialPath(caCertificateFile), files.getCredentialPath(caKeyFile))
		if err != nil {
			t.Fatal(err)
		}
		template := *original.certificate.Load().Leaf
		template.NotBefore, template.NotAfter, template.PublicKey = wallclock.Now(), wallclock.Now().Add(time.Hour), nil
		if err := writeCertificate(&template, &authority, files.getCredentialPath(nodeCertificateFile), files.getCredentialPath(nodeKeyFile)); err != nil {
			t.Fatal(err)
		}
		node, nodeErr := files.LoadNodeCredentials(nil)
		client, clientErr := files.LoadClientCredentials()
		if nodeErr != nil || clientErr != nil {
			t.Fatalf("offset %v: loading the credentials failed with %v and %v", offset, nodeErr, clientErr)
		}
		for _, pair := range [][2]*tls.Config{{node.DialTLS, original.ListenTLS}, {original.DialTLS, node.ListenTLS}, {client.DialTLS, original.ListenTLS}} {
			if isNode, err := runHandshake(pair[0], pair[1]); err != nil || isNode != (pair[0] != client.DialTLS) {
				t.Errorf("offset %v: handshake has isNode %t and error %v", offset, isNode, err)
			}
		}
	}
}

func TestStandardVerificationSeesTheShiftedClock(t *testing.T) {
	_, node := newFiles(t)
	standardTLS := node.DialTLS.Clone()
	standardTLS.InsecureSkipVerify, standardTLS.VerifyConnection = false, nil
	if _, err := runHandshake(standardTLS, node.ListenTLS); err != nil {
		t.Errorf("handshake with the right clock: %v", err)
	}
	setClockOffset(t, -48*time.Hour)
	if _, err := runHandshake(standardTLS, node.ListenTLS); err == nil {
		t.Error("the handshake succeeded two days before the certificate was issued")
	}
}

func TestVerificationStillChecksAuthorityNameAndKey(t *testing.T) {
	files, node := newFiles(t)
	_, foreignNode := newFiles(t)
	if _, err := runHandshake(node.DialTLS, &tls.Config{GetCertificate: foreignNode.ListenTLS.GetCertificate}); err == nil {
		t.Error("a server of another cluster was accepted")
	}

	forgedTLS := node.DialTLS.Clone()
	for name, certificate := range map[string]tls.Certificate{
		"of another cluster": *foreignNode.certificate.Load(),
		"without its key":    {Certificate: node.certificate.Load().Certificate, PrivateKey: foreignNode.certificate.Load().PrivateKey},
	} {
		forgedTLS.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		if _, err := runHandshake(forgedTLS, node.ListenTLS); err == nil {
			t.Errorf("a client certificate %s was accepted", name)
		}
	}

	renamed := *files
	renamed.ClusterID = "0000000000000001"
	_, err := renamed.LoadNodeCredentials(nil)
	expectError(t, err, "not "+renamed.getServerName())
}
