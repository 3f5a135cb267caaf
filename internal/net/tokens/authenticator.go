package tokens

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// NodeName is the name of NodeIdentity.
const NodeName = "node"

// Identity is an authenticated caller.
type Identity struct {
	Name string
	Role wire.Role
	// Validity ends when the token is revoked.
	Validity context.Context
}

// IsToken is false for NodeIdentity and OpenIdentity.
func (i *Identity) IsToken() bool { return i.Validity.Done() != nil }

var (
	// NodeIdentity is a caller that has the node key.
	NodeIdentity = &Identity{Name: NodeName, Role: wire.RoleAdmin, Validity: context.Background()}
	// OpenIdentity is every caller of a cluster without TLS.
	OpenIdentity = &Identity{Role: wire.RoleAdmin, Validity: context.Background()}
)

type acceptedToken struct {
	Identity
	entry  Entry
	revoke context.CancelFunc
}

// Authenticator has the tokens that a server accepts. It is safe for concurrent use.
type Authenticator struct {
	directory Directory
	logger    *slog.Logger
	// accepted is indexed by Entry.Digest. The time of a lookup reveals nothing about a secret.
	accepted atomic.Pointer[map[string]*acceptedToken]
	// listedRevocations has the names that directory lists as revoked.
	listedRevocations atomic.Pointer[[]string]
	// reloadCount counts the reloads that have started.
	reloadCount atomic.Uint64

	mutex     sync.Mutex
	hasList   bool
	reloadErr error
	// entries is the last valid content of directory.
	entries []Entry
	// revokedNames has the arguments of RevokeTokens.
	revokedNames map[string]bool
}

// NewAuthenticator reads the tokens of directory. logger receives each later change.
func NewAuthenticator(directory Directory, logger *slog.Logger) (*Authenticator, error) {
	a := &Authenticator{directory: directory, logger: slog.New(slog.DiscardHandler), revokedNames: map[string]bool{}}
	a.accepted.Store(&map[string]*acceptedToken{})
	a.listedRevocations.Store(new([]string))
	err := a.ReloadTokens()
	a.logger = logger
	return a, err
}

// AuthenticateToken returns the caller that has secret, or nil. It reloads the tokens before it
// refuses one, so that a new token is valid as soon as it is in the directory.
func (a *Authenticator) AuthenticateToken(secret string) *Identity {
	if len(secret) < minSecretBytes {
		return nil
	}
	digest := computeDigest(secret)
	token := (*a.accepted.Load())[digest]
	if token == nil {
		_ = a.ReloadTokens() // The periodic reload reports the error.
		if token = (*a.accepted.Load())[digest]; token == nil {
			return nil
		}
	}
	return &token.Identity
}

// ListNames returns the names of the accepted tokens in ascending order.
func (a *Authenticator) ListNames() (names []string) {
	for _, token := range *a.accepted.Load() {
		names = append(names, token.Name)
	}
	slices.Sort(names)
	return names
}

// ListRevokedNames returns the names that the directory lists as revoked. The caller must not modify the result.
func (a *Authenticator) ListRevokedNames() []string { return *a.listedRevocations.Load() }

// RevokeTokens refuses the tokens with names from now on, whatever the directory has. It writes no file.
func (a *Authenticator) RevokeTokens(names []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previousCount := len(a.revokedNames)
	for _, name := range names {
		a.revokedNames[name] = true
	}
	if len(a.revokedNames) > previousCount {
		a.applyEntries(a.entries)
	}
}

// ReloadTokens applies the current content of the directory. After an error the tokens are unchanged.
// Concurrent calls share a reload that starts after all of them.
func (a *Authenticator) ReloadTokens() error {
	reloadCount := a.reloadCount.Load()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.reloadCount.CompareAndSwap(reloadCount, reloadCount+1) {
		var entries []Entry
		if entries, a.reloadErr = a.readEntries(); a.reloadErr == nil {
			a.applyEntries(entries)
		}
	}
	return a.reloadErr
}

func (a *Authenticator) readEntries() ([]Entry, error) {
	stored, err := a.directory.readList()
	if err != nil {
		return nil, err
	}
	// A copy may delete the file first. Its absence would revoke every listed token, and restore the revoked role files.
	if stored == nil && a.hasList {
		return nil, fmt.Errorf("token list %s has been deleted", a.directory.GetListPath())
	}
	a.hasList = stored != nil
	return a.directory.mergeRoleFiles(stored)
}

func (a *Authenticator) applyEntries(entries []Entry) {
	a.entries = entries
	previous, current := *a.accepted.Load(), map[string]*acceptedToken{}
	for _, entry := range entries {
		// Of role files with one secret, the lowest role applies.
		if entry.IsRevoked || a.revokedNames[entry.Name] || current[entry.Digest] != nil {
			continue
		}
		token := previous[entry.Digest]
		if token == nil || token.entry != entry {
			token = &acceptedToken{Identity: Identity{Name: entry.Name, Role: entry.getRole()}, entry: entry}
			token.Validity, token.revoke = context.WithCancel(context.Background())
			a.logger.Info("token added", "token", entry.Name, "role", entry.Role)
		}
		current[entry.Digest] = token
	}
	a.listedRevocations.Store(new(ListRevokedNames(entries)))
	a.accepted.Store(&current)
	for digest, token := range previous {
		if current[digest] != token {
			token.revoke()
			a.logger.Info("token revoked", "token", token.Name)
		}
	}
}
