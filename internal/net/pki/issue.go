package pki

import (
	"bytes"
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
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/wallclock"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

const (
	// DefaultCertificateLifetime is that of the certificates of a new cluster.
	DefaultCertificateLifetime = 10 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates, so that an HTTPS client with a slow clock accepts them.
	clockSkewAllowance = 24 * time.Hour
)

// loopbackNames are in every certificate, for local clients and forwarded ports.
var loopbackNames = []string{"localhost", "127.0.0.1", "::1"}

// CreateCredentials writes a new CA, node certificate and tokens to f.CredentialsDirectory, which
// must not exist. Only the owner can read the keys and tokens.
func (f *Files) CreateCredentials() error {
	if err := os.Mkdir(f.CredentialsDirectory, 0o700); err != nil {
		return fmt.Errorf("create credentials directory: %w", err)
	}
	if err := f.GetTokenDirectory().CreateRoleFiles(); err != nil {
		return err
	}
	now := wallclock.Now()
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Puckett CA " + f.ClusterID}, NotBefore: now.Add(-clockSkewAllowance), NotAfter: now.Add(DefaultCertificateLifetime),
		BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	if err := createKey(f.getCredentialPath(caKeyFile)); err != nil {
		return err
	}
	if err := writeCertificate(template, nil, f.getCredentialPath(caCertificateFile), f.getCredentialPath(caKeyFile)); err != nil {
		return err
	}
	return f.createNodeKeyPair()
}

// createNodeKeyPair is only for a new cluster, none of whose servers has a key.
func (f *Files) createNodeKeyPair() error {
	if err := createKey(f.getCredentialPath(nodeKeyFile)); err != nil {
		return err
	}
	return f.IssueNodeCertificate()
}

func (f *Files) loadAuthority() (*tls.Certificate, error) {
	authority, err := loadKeyPair(f.getCredentialPath(caCertificateFile), f.getCredentialPath(caKeyFile))
	return &authority, err
}

// IssueNodeCertificate replaces the node certificate with one that names the current hosts. It
// needs the CA key and the node key. Nodes that still use an earlier certificate remain valid peers. The certificate
// expires with the one that it replaces, or else with the CA, so the clock of this machine does not matter.
func (f *Files) IssueNodeCertificate() error {
	authority, err := f.loadAuthority()
	if err != nil {
		return err
	}
	expiry := authority.Leaf.NotAfter
	if current, err := loadKeyPair(f.getCredentialPath(nodeCertificateFile), f.getCredentialPath(nodeKeyFile)); err == nil {
		expiry = current.Leaf.NotAfter
	}
	return f.writeNodeCertificate(authority, authority.Leaf.NotBefore, expiry)
}

// RenewNodeCertificate is IssueNodeCertificate for a certificate that expires at expiry.
func (f *Files) RenewNodeCertificate(expiry time.Time) (isCAExtended bool, _ error) {
	authority, isCAExtended, err := f.extendAuthority(expiry)
	if err != nil {
		return false, err
	}
	return isCAExtended, f.writeNodeCertificate(authority, wallclock.Now().Add(-clockSkewAllowance), expiry)
}

func (f *Files) writeNodeCertificate(authority *tls.Certificate, notBefore, notAfter time.Time) error {
	template := newServerTemplate(append([]string{f.getServerName()}, f.Hosts...), notBefore, notAfter)
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	return writeCertificate(template, authority, f.getCredentialPath(nodeCertificateFile), f.getCredentialPath(nodeKeyFile))
}

// IssueGatewayCertificate writes a certificate for names, and its key unless keyPath has one. Neither
// nodes nor the SDK accept it as the certificate of a node.
func (f *Files) IssueGatewayCertificate(names []string, expiry time.Time, certificatePath, keyPath string) (isCAExtended bool, _ error) {
	if len(names) == 0 {
		return false, errors.New("a gateway certificate needs at least one name")
	}
	for _, name := range names {
		if err := placement.ValidateHost(name); err != nil {
			return false, fmt.Errorf("name %q: %w", name, err)
		}
		if strings.EqualFold(name, f.getServerName()) {
			return false, fmt.Errorf("name %q is reserved for the nodes", name)
		}
	}
	authority, isCAExtended, err := f.extendAuthority(expiry)
	if err == nil && isFileAbsent(certificatePath) && isFileAbsent(keyPath) {
		err = createKey(keyPath)
	}
	if err != nil {
		return false, err
	}
	return isCAExtended, writeCertificate(newServerTemplate(names, wallclock.Now().Add(-clockSkewAllowance), expiry), authority, certificatePath, keyPath)
}

// extendAuthority returns the CA, which it first signs again if it expires before expiry. The key
// and the subject stay, so every copy of the earlier CA certificate verifies the new certificates.
func (f *Files) extendAuthority(expiry time.Time) (authority *tls.Certificate, isExtended bool, err error) {
	if authority, err = f.loadAuthority(); err != nil || !authority.Leaf.NotAfter.Before(expiry.Truncate(time.Second)) {
		return authority, false, err
	}
	path := f.getCredentialPath(caCertificateFile)
	if len(authority.Certificate) > 1 || !bytes.Equal(authority.Leaf.RawIssuer, authority.Leaf.RawSubject) {
		return nil, false, fmt.Errorf("%s expires on %s, and cannot be extended because it is not one self-signed certificate", path, authority.Leaf.NotAfter.Format(time.DateOnly))
	}
	template := *authority.Leaf
	template.SerialNumber, template.NotAfter = nil, expiry
	return authority, true, writeCertificate(&template, nil, path, f.getCredentialPath(caKeyFile))
}

func newServerTemplate(names []string, notBefore, notAfter time.Time) *x509.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: names[0]}, NotBefore: notBefore, NotAfter: notAfter, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, loopbackNames)))) {
		if address := net.ParseIP(name); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	return template
}

// loadKey returns the key that a new certificate keeps, so that a server which reads the two files at any time, or
// receives only the certificate, has a matching pair. It fails if the certificate shows that the servers may have another key.
func loadKey(certificatePath, keyPath string) (crypto.Signer, error) {
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err == nil {
		return pair.PrivateKey.(crypto.Signer), nil
	}
	if key := findPrivateKey(keyPath); key != nil && !hasCertificate(certificatePath) {
		return key, nil
	}
	return nil, fmt.Errorf("%s and %s are not a pair: %w; copy them from a server, or supply a new key without a certificate, which every server then needs", certificatePath, keyPath, err)
}

func createKey(path string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return fmt.Errorf("generate %s: %w", path, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return fileutil.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), privateFileMode)
}

// findPrivateKey returns the first key in the PEM file at path, in any encoding that package tls reads, or nil.
func findPrivateKey(path string) crypto.Signer {
	content, _ := os.ReadFile(path) // An unreadable file has no key.
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if key, err := x509.ParsePKCS8PrivateKey(block.Bytes); err == nil {
			signer, _ := key.(crypto.Signer)
			return signer
		} else if key, err := x509.ParseECPrivateKey(block.Bytes); err == nil {
			return key
		} else if key, err := x509.ParsePKCS1PrivateKey(block.Bytes); err == nil {
			return key
		}
	}
	return nil
}

func hasCertificate(path string) bool {
	content, err := os.ReadFile(path)
	return err == nil && x509.NewCertPool().AppendCertsFromPEM(content)
}

func isFileAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// writeCertificate signs template with authority, or with the certificate's own key if authority is nil.
func writeCertificate(template *x509.Certificate, authority *tls.Certificate, certificatePath, keyPath string) error {
	key, err := loadKey(certificatePath, keyPath)
	if err != nil {
		return err
	}
	parent, signer := template, crypto.PrivateKey(key)
	if authority != nil {
		parent, signer = authority.Leaf, authority.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return fmt.Errorf("create %s: %w", certificatePath, err)
	}
	return fileutil.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), publicFileMode)
}
