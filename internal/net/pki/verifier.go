package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/wallclock"
)

// verificationTime is the arbitrary instant at which every certificate counts as valid.
var verificationTime = time.Unix(0, 0)

// verifier checks that a certificate is that of a node of one cluster. It checks all that
// crypto/tls does (the signatures up to the cluster's CA, the constraints, the name and the usage)
// except the validity periods, because a wrong clock must not stop the cluster.
type verifier struct {
	serverName string
	// authorities has the CA certificates as they are, and undatedAuthorities as verifyChain needs them.
	authorities, undatedAuthorities *x509.CertPool
}

// readAuthorities returns the certificates of the CA file, at least one.
func (f *Files) readAuthorities() (authorities []*x509.Certificate, _ error) {
	path := f.getCredentialPath(caCertificateFile)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read CA certificate: %w", err)
	}
	if authorities = parseAuthorities(content); len(authorities) == 0 {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return authorities, nil
}

// parseAuthorities skips the blocks of content that are no certificates, as x509.CertPool.AppendCertsFromPEM does.
func parseAuthorities(content []byte) (authorities []*x509.Certificate) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			authorities = append(authorities, authority)
		}
	}
	return authorities
}

func (f *Files) loadVerifier() (*verifier, error) {
	authorities, err := f.readAuthorities()
	if err != nil {
		return nil, err
	}
	return f.newVerifier(authorities), nil
}

func (f *Files) newVerifier(authorities []*x509.Certificate) *verifier {
	v := &verifier{serverName: f.getServerName(), authorities: x509.NewCertPool(), undatedAuthorities: x509.NewCertPool()}
	for _, authority := range authorities {
		v.authorities.AddCert(authority)
		v.undatedAuthorities.AddCert(removeValidityPeriod(authority))
	}
	return v
}

// removeValidityPeriod returns a copy of certificate that is valid at verificationTime. Its
// signature still verifies, because that covers the raw bytes and not the parsed fields.
func removeValidityPeriod(certificate *x509.Certificate) *x509.Certificate {
	undated := *certificate
	undated.NotBefore, undated.NotAfter = verificationTime, verificationTime
	return &undated
}

// verifyChain verifies chain, which starts with the leaf, for usage.
func (v *verifier) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) error {
	if len(chain) == 0 {
		return &tls.CertificateVerificationError{Err: errors.New("the peer presented no certificate")}
	}
	options := x509.VerifyOptions{
		Roots: v.undatedAuthorities, Intermediates: x509.NewCertPool(),
		DNSName: v.serverName, KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: verificationTime,
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(removeValidityPeriod(intermediate))
	}
	if _, err := removeValidityPeriod(chain[0]).Verify(options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}

// verifyOwnCertificate checks that peers will accept certificate at both ends of a connection.
func (v *verifier) verifyOwnCertificate(certificate *tls.Certificate) error {
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return err
	}
	return cmp.Or(v.verifyChain(chain, x509.ExtKeyUsageServerAuth), v.verifyChain(chain, x509.ExtKeyUsageClientAuth))
}

func (v *verifier) newDialTLS(getCertificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error)) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Time: wallclock.Now,
		GetClientCertificate: getCertificate, RootCAs: v.authorities, ServerName: v.serverName,
		// This is how crypto/tls lets VerifyConnection replace its own verification.
		InsecureSkipVerify: !mutation.IsActive("tls-checks-dates"),
		VerifyConnection: func(state tls.ConnectionState) error {
			return v.verifyChain(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
		},
	}
}

func (v *verifier) newListenTLS(getCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Time: wallclock.Now, SessionTicketsDisabled: true,
		GetCertificate: getCertificate, ClientCAs: v.authorities,
		// crypto/tls still checks that the client has the key of a certificate that it presents.
		ClientAuth: tls.RequestClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return nil
			}
			return v.verifyChain(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
		},
	}
}
