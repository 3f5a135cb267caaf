package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"os"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// Certificates has the public files of a credentials directory, in PEM.
type Certificates struct {
	CA   string `json:"ca"`
	Node string `json:"node"`
}

// ReadCertificates returns the certificates of the directory.
func (f *Files) ReadCertificates() (Certificates, error) {
	authority, authorityErr := os.ReadFile(f.getCredentialPath(caCertificateFile))
	node, nodeErr := os.ReadFile(f.getCredentialPath(nodeCertificateFile))
	if err := errors.Join(authorityErr, nodeErr); err != nil {
		return Certificates{}, fmt.Errorf("read the certificates: %w", err)
	}
	return Certificates{CA: string(authority), Node: string(node)}, nil
}

// ReadNodeKey returns the node key in PEM.
func (f *Files) ReadNodeKey() (string, error) {
	key, err := os.ReadFile(f.getCredentialPath(nodeKeyFile))
	if err != nil {
		return "", fmt.Errorf("read the node key: %w", err)
	}
	return string(key), nil
}

// InstallCertificates replaces the certificates of the directory. It refuses those with which its nodes could not start.
func (f *Files) InstallCertificates(certificates Certificates) error {
	if current, err := f.ReadCertificates(); err == nil && current == certificates {
		return nil
	}
	key, err := f.ReadNodeKey()
	if err != nil {
		return err
	}
	pair, err := tls.X509KeyPair([]byte(certificates.Node), []byte(key))
	if err == nil {
		err = f.newVerifier(parseAuthorities([]byte(certificates.CA))).verifyOwnCertificate(&pair)
	}
	if err != nil {
		return fmt.Errorf("the new node certificate is not valid for cluster %s and the key %s: %w", f.ClusterID, f.getCredentialPath(nodeKeyFile), err)
	}
	return errors.Join(
		fileutil.WriteFile(f.getCredentialPath(caCertificateFile), []byte(certificates.CA), publicFileMode),
		fileutil.WriteFile(f.getCredentialPath(nodeCertificateFile), []byte(certificates.Node), publicFileMode))
}

// InstallNodeCredentials creates the directory of a machine that joins. It gets neither the CA key nor a token's secret.
func (f *Files) InstallNodeCredentials(certificates Certificates, nodeKey string) error {
	if err := fileutil.MakeDirectory(f.CredentialsDirectory, 0o700); err != nil {
		return err
	}
	if err := fileutil.WriteFile(f.getCredentialPath(nodeKeyFile), []byte(nodeKey), privateFileMode); err != nil {
		return err
	}
	return f.InstallCertificates(certificates)
}

// GetNodeKeyFingerprint returns the SHA-256 of the public node key in hexadecimal. A renewal keeps it.
func (f *Files) GetNodeKeyFingerprint() (string, error) {
	pair, err := loadKeyPair(f.getCredentialPath(nodeCertificateFile), f.getCredentialPath(nodeKeyFile))
	if err != nil {
		return "", err
	}
	return computeKeyFingerprint(pair.Leaf), nil
}

func computeKeyFingerprint(certificate *x509.Certificate) string {
	digest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(digest[:])
}

// NewPinnedDialTLS accepts only a server that has the key with fingerprint. It is for a machine without the CA certificate.
func NewPinnedDialTLS(fingerprint string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// This is how crypto/tls lets VerifyConnection replace its own verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if actual := computeKeyFingerprint(state.PeerCertificates[0]); actual != fingerprint {
				return &tls.CertificateVerificationError{Err: fmt.Errorf("the server's key has the fingerprint %s, expected %s", actual, fingerprint)}
			}
			return nil
		},
	}
}

// DeleteSecrets deletes the role files and the node key of a machine that has left its cluster. It keeps those beside the CA key, which are an operator's.
func (f *Files) DeleteSecrets() error {
	if !f.IsSecure() || !isFileAbsent(f.getCredentialPath(caKeyFile)) || isFileAbsent(f.CredentialsDirectory) {
		return nil
	}
	return errors.Join(f.GetTokenDirectory().DeleteRoleFiles(), os.RemoveAll(f.getCredentialPath(nodeKeyFile)), fileutil.SyncDirectory(f.CredentialsDirectory))
}

// IsNodeKeyAbsent is true after DeleteSecrets has deleted the key.
func (f *Files) IsNodeKeyAbsent() bool { return isFileAbsent(f.getCredentialPath(nodeKeyFile)) }
