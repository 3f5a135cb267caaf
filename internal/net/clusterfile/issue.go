package clusterfile

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/wallclock"
)

const (
	certificateLifetime = 10 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates, so that an HTTPS client with a slow clock accepts them.
	clockSkewAllowance = 24 * time.Hour
)

// CreateCredentials writes a new CA, node certificate and tokens to c.CredentialsDirectory, which
// must not exist. Only the owner can read the keys and tokens.
func (c *Config) CreateCredentials() error {
	if err := os.Mkdir(c.CredentialsDirectory, 0o700); err != nil {
		return fmt.Errorf("create credentials directory: %w", err)
	}
	for _, file := range tokenFiles {
		if err := fileutil.WriteFile(c.getCredentialPath(file.name), []byte(rand.Text()+"\n"), privateFileMode); err != nil {
			return err
		}
	}
	now := wallclock.Now()
	template := newCertificateTemplate("Puckett CA "+c.ClusterID.String(), now.Add(-clockSkewAllowance), now.Add(certificateLifetime))
	template.IsCA, template.MaxPathLenZero = true, true
	template.KeyUsage = x509.KeyUsageCertSign
	if err := c.writeCertificate(template, nil, caCertificateFile, caKeyFile); err != nil {
		return err
	}
	return c.IssueNodeCertificate()
}

// IssueNodeCertificate replaces the node certificate with one that names the current hosts. It
// needs the CA key. Nodes that still use an earlier certificate remain valid peers. The
// certificate has the validity period of the CA, so the clock of this machine does not matter.
func (c *Config) IssueNodeCertificate() error {
	authority, err := tls.LoadX509KeyPair(c.getCredentialPath(caCertificateFile), c.getCredentialPath(caKeyFile))
	if err != nil {
		return fmt.Errorf("load CA from %s: %w", c.CredentialsDirectory, err)
	}
	template := newCertificateTemplate(c.getServerName(), authority.Leaf.NotBefore, authority.Leaf.NotAfter)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	template.DNSNames = []string{c.getServerName()}
	for _, host := range c.GetHosts() {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return c.writeCertificate(template, &authority, nodeCertificateFile, nodeKeyFile)
}

func newCertificateTemplate(commonName string, notBefore, notAfter time.Time) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             notBefore,
		NotAfter:              notAfter,
		BasicConstraintsValid: true,
	}
}

// loadOrGenerateKey keeps a valid key, so that a crash between the writes of the two files, or a copy
// of only the certificate, leaves a matching pair.
func (c *Config) loadOrGenerateKey(certificateFile, keyFile string) (*ecdsa.PrivateKey, error) {
	if pair, err := tls.LoadX509KeyPair(c.getCredentialPath(certificateFile), c.getCredentialPath(keyFile)); err == nil {
		if key, isECDSA := pair.PrivateKey.(*ecdsa.PrivateKey); isECDSA {
			return key, nil
		}
	}
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

// writeCertificate writes a key and signs template with authority, or with that key if
// authority is nil.
func (c *Config) writeCertificate(template *x509.Certificate, authority *tls.Certificate, certificateFile, keyFile string) error {
	key, err := c.loadOrGenerateKey(certificateFile, keyFile)
	if err != nil {
		return fmt.Errorf("generate %s: %w", keyFile, err)
	}
	parent, signer := template, crypto.PrivateKey(key)
	if authority != nil {
		parent, signer = authority.Leaf, authority.PrivateKey
	}
	certificateDER, certificateErr := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return fmt.Errorf("create %s: %w", certificateFile, err)
	}
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	if err := fileutil.WriteFile(c.getCredentialPath(keyFile), keyPEM, privateFileMode); err != nil {
		return err
	}
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	return fileutil.WriteFile(c.getCredentialPath(certificateFile), certificatePEM, publicFileMode)
}
