package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/tokens"
)

// reloadInterval is the period at which a server reads its credentials.
const reloadInterval = time.Second

// ServerCredentials holds what a node or a gateway needs to connect to nodes and to authenticate
// callers. Its tokens and its certificate follow their files. The trusted CA is that of the start.
type ServerCredentials struct {
	Credentials
	// ListenTLS is nil in a cluster without TLS. It verifies a client certificate if one is presented:
	// a connection with PeerCertificates comes from a node, and any other needs a token.
	ListenTLS *tls.Config
	// DenialCount counts the callers that presented a token and were refused.
	DenialCount atomic.Uint64

	files         *Files
	logger        *slog.Logger
	authenticator *tokens.Authenticator
	// loadCertificate reads and verifies the certificate's files.
	loadCertificate func() (tls.Certificate, error)
	certificate     atomic.Pointer[tls.Certificate]
	status          atomic.Pointer[CredentialStatus]

	taskMutex sync.Mutex
	// taskErrors has the failures of RecordTaskResult, by task.
	taskErrors map[string]error
}

// CredentialStatus describes the credentials that a server uses. It is zero in a cluster without TLS.
type CredentialStatus struct {
	CertificateExpiry time.Time `json:"certificate_expiry"`
	CAExpiry          time.Time `json:"ca_expiry"`
	TokenNames        []string  `json:"token_names"`
	// RevokedNames are those of the server's token list. Gateways follow them. With TLS, it is nil only for an earlier build.
	RevokedNames []string `json:"revoked_names,omitzero"`
	// ReloadError says why the server's tokens or certificate may be outdated.
	ReloadError string `json:"reload_error,omitempty"`
}

// LoadNodeCredentials reads the CA certificate, the node certificate and key, and the tokens. logger
// receives their later changes, and may be nil.
func (f *Files) LoadNodeCredentials(logger *slog.Logger) (*ServerCredentials, error) {
	if !f.IsSecure() {
		return &ServerCredentials{}, nil
	}
	verifier, err := f.loadVerifier()
	if err != nil {
		return nil, err
	}
	s := &ServerCredentials{loadCertificate: func() (tls.Certificate, error) {
		certificate, err := loadKeyPair(f.getCredentialPath(nodeCertificateFile), f.getCredentialPath(nodeKeyFile))
		if err != nil {
			return certificate, err
		}
		if err := verifier.verifyOwnCertificate(&certificate); err != nil {
			return certificate, fmt.Errorf("%s is not valid for cluster %v: %w", f.getCredentialPath(nodeCertificateFile), f.ClusterID, err)
		}
		return certificate, nil
	}}
	s.DialTLS = verifier.newDialTLS(func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return s.certificate.Load(), nil })
	return s, s.loadFiles(f, verifier, logger)
}

// LoadGatewayCredentials is LoadNodeCredentials for a server without the node key. It presents
// another certificate to its callers, and a client's token to the nodes.
func (f *Files) LoadGatewayCredentials(certificatePath, keyPath string, logger *slog.Logger) (*ServerCredentials, error) {
	verifier, err := f.loadVerifier()
	if err != nil {
		return nil, err
	}
	credentials, err := f.LoadClientCredentials()
	if err != nil {
		return nil, err
	}
	s := &ServerCredentials{Credentials: *credentials, loadCertificate: func() (tls.Certificate, error) { return loadKeyPair(certificatePath, keyPath) }}
	return s, s.loadFiles(f, verifier, logger)
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return certificate, fmt.Errorf("load the certificate %s with the key %s: %w", certificatePath, keyPath, err)
	}
	return certificate, nil
}

func (s *ServerCredentials) loadFiles(files *Files, verifier *verifier, logger *slog.Logger) (err error) {
	if s.files, s.logger = files, logger; logger == nil {
		s.logger = slog.New(slog.DiscardHandler)
	}
	s.ListenTLS = verifier.newListenTLS(func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.certificate.Load(), nil })
	if s.authenticator, err = tokens.NewAuthenticator(files.GetTokenDirectory(), s.logger); err != nil {
		return err
	}
	var status CredentialStatus
	s.status.Store(&status)
	return s.reloadCertificates(&status)
}

// AuthenticateToken returns the caller that has token, or nil. With Files.RefusesTokens it is always nil.
func (s *ServerCredentials) AuthenticateToken(token string) *tokens.Identity {
	if s.authenticator == nil || !s.files.RefusesTokens {
		return s.AuthenticateOperatorToken(token)
	}
	if token != "" {
		s.DenialCount.Add(1)
	}
	return nil
}

// AuthenticateOperatorToken is AuthenticateToken for a request that a catalog's node also permits to a token.
func (s *ServerCredentials) AuthenticateOperatorToken(token string) *tokens.Identity {
	if s.authenticator == nil {
		return tokens.OpenIdentity
	}
	identity := s.authenticator.AuthenticateToken(token)
	if identity == nil && token != "" {
		s.DenialCount.Add(1)
	}
	return identity
}

// RevokeTokens is tokens.Authenticator.RevokeTokens.
func (s *ServerCredentials) RevokeTokens(names []string) {
	if s.authenticator != nil && len(names) > 0 {
		s.authenticator.RevokeTokens(names)
	}
}

// RecordTaskResult takes the latest result of a task that keeps the tokens current. task is a verb phrase.
// From the next reload, a failure is in the log and in CredentialStatus.ReloadError.
func (s *ServerCredentials) RecordTaskResult(task string, err error) {
	s.taskMutex.Lock()
	defer s.taskMutex.Unlock()
	if err == nil {
		delete(s.taskErrors, task)
		return
	}
	if s.taskErrors == nil {
		s.taskErrors = map[string]error{}
	}
	s.taskErrors[task] = fmt.Errorf("cannot %s: %w", task, err)
}

func (s *ServerCredentials) joinTaskErrors() (err error) {
	s.taskMutex.Lock()
	defer s.taskMutex.Unlock()
	for _, task := range slices.Sorted(maps.Keys(s.taskErrors)) {
		err = errors.Join(err, s.taskErrors[task])
	}
	return err
}

// GetStatus reads no file.
func (s *ServerCredentials) GetStatus() (status CredentialStatus) {
	if s.authenticator != nil {
		status = *s.status.Load()
		status.TokenNames, status.RevokedNames = s.authenticator.ListNames(), append([]string{}, s.authenticator.ListRevokedNames()...)
	}
	return status
}

// WatchFiles applies the changes of the tokens and of the certificate until ctx ends.
func (s *ServerCredentials) WatchFiles(ctx context.Context) {
	for s.authenticator != nil && retry.Sleep(ctx, reloadInterval) == nil {
		s.reloadFiles()
	}
}

// reloadFiles applies the tokens even if the certificate is invalid, and the reverse.
func (s *ServerCredentials) reloadFiles() {
	previous := s.status.Load()
	status := CredentialStatus{CertificateExpiry: previous.CertificateExpiry, CAExpiry: previous.CAExpiry}
	if err := errors.Join(s.authenticator.ReloadTokens(), s.reloadCertificates(&status), s.joinTaskErrors()); err != nil {
		if status.ReloadError = err.Error(); status.ReloadError != previous.ReloadError {
			s.logger.Warn("cannot reload the credentials; the previous ones stay in use", "error", err)
		}
	}
	s.status.Store(&status)
}

// reloadCertificates sets the expiry times of status.
func (s *ServerCredentials) reloadCertificates(status *CredentialStatus) error {
	certificate, err := s.loadCertificate()
	if err != nil {
		return err
	}
	status.CertificateExpiry = certificate.Leaf.NotAfter
	if previous := s.certificate.Swap(&certificate); previous != nil && !previous.Leaf.Equal(certificate.Leaf) {
		s.logger.Info("certificate replaced", "expiry", status.CertificateExpiry)
	}
	authorities, err := s.files.readAuthorities()
	if err == nil {
		status.CAExpiry = slices.MinFunc(authorities, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	}
	return err
}
