// Package tokens defines the bearer tokens that a cluster accepts, and authenticates callers.
//
// A credentials directory has two sources of tokens. Each of the role files read.token, write.token
// and admin.token holds the secret of a token that is named after its role. ListFileName has the
// digests of all other tokens, and the name of every revoked one, so that copying this one file to
// a host applies every change. A name is never used again. An agent also lists the tokens of the role
// files, whose entries then take precedence.
package tokens

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// ListFileName is the token list in a credentials directory. It holds no secret. It is JSON because
// a partial copy of a JSON document is invalid.
const ListFileName = "tokens.json"

const (
	minSecretBytes = 16
	listFileMode   = 0o644
	secretFileMode = 0o600
)

// RoleNames is indexed by wire.Role.
var RoleNames = []string{wire.RoleNone: "", wire.RoleRead: "read", wire.RoleWrite: "write", wire.RoleAdmin: "admin"}

var (
	namePattern   = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	digestPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// Entry describes one token.
type Entry struct {
	Name string `json:"name"`
	// Role is one of RoleNames.
	Role string `json:"role"`
	// Digest is the SHA-256 of the secret in hexadecimal. A revoked token has none.
	Digest    string `json:"sha256,omitempty"`
	IsRevoked bool   `json:"revoked,omitempty"`
}

func (e Entry) getRole() wire.Role { return wire.Role(max(slices.Index(RoleNames, e.Role), 0)) }

func (e Entry) validateFields() error {
	switch {
	case !namePattern.MatchString(e.Name):
		return fmt.Errorf("token name is %.80q, expected 1 to 64 letters, digits, '.', '_' or '-', starting with a letter or digit", e.Name)
	case e.getRole() == wire.RoleNone:
		return fmt.Errorf("role of token %q is %.80q, expected read, write or admin", e.Name, e.Role)
	case !e.IsRevoked && (slices.Contains(RoleNames, e.Name) && e.Name != e.Role || e.Name == NodeName):
		return fmt.Errorf("token name %q is reserved", e.Name)
	case !e.IsRevoked && !digestPattern.MatchString(e.Digest):
		return fmt.Errorf("sha256 of token %q is %.80q, expected 64 lowercase hexadecimal digits", e.Name, e.Digest)
	}
	return nil
}

func findEntry(entries []Entry, name string) int {
	return slices.IndexFunc(entries, func(entry Entry) bool { return entry.Name == name })
}

func computeDigest(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}

// list is the content of ListFileName.
type list struct {
	ClusterID string  `json:"cluster_id"`
	Tokens    []Entry `json:"tokens"`
}

// Directory is the credentials directory of one cluster.
type Directory struct{ Path, ClusterID string }

// GetListPath returns the path of ListFileName.
func (d Directory) GetListPath() string { return filepath.Join(d.Path, ListFileName) }

// GetRolePath returns the path of the role file of role.
func (d Directory) GetRolePath(role wire.Role) string {
	return filepath.Join(d.Path, RoleNames[role]+".token")
}

// CreateRoleFiles writes a new secret to each role file.
func (d Directory) CreateRoleFiles() error {
	for role := wire.RoleRead; role <= wire.RoleAdmin; role++ {
		if err := fileutil.WriteFile(d.GetRolePath(role), []byte(rand.Text()+"\n"), secretFileMode); err != nil {
			return err
		}
	}
	return nil
}

// ReadSecret returns the secret in the file at path.
func ReadSecret(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read token: %w", err)
	}
	secret := strings.TrimSpace(string(content))
	if len(secret) < minSecretBytes {
		return "", fmt.Errorf("token in %s has %d bytes, expected at least %d", path, len(secret), minSecretBytes)
	}
	return secret, nil
}

// readList returns nil if the file is absent.
func (d Directory) readList() (*list, error) {
	content, err := os.ReadFile(d.GetListPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read token list: %w", err)
	}
	parsed, err := parseList(content, d.ClusterID)
	if err != nil {
		return nil, fmt.Errorf("token list %s: %w", d.GetListPath(), err)
	}
	return parsed, nil
}

func parseList(content []byte, clusterID string) (*list, error) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	var parsed list
	if err := decoder.Decode(&parsed); err != nil {
		return nil, fmt.Errorf("decode JSON: %w", err)
	}
	if len(bytes.TrimSpace(content[decoder.InputOffset():])) > 0 {
		return nil, errors.New("text follows the JSON object")
	}
	if parsed.ClusterID != clusterID {
		return nil, fmt.Errorf("cluster_id is %.80q, expected %q", parsed.ClusterID, clusterID)
	}
	return &parsed, ValidateEntries(parsed.Tokens)
}

// ValidateEntries checks each of entries, and that no two have the same name.
func ValidateEntries(entries []Entry) error {
	for index, entry := range entries {
		if err := entry.validateFields(); err != nil {
			return err
		}
		if findEntry(entries, entry.Name) != index {
			return fmt.Errorf("token %q is listed twice", entry.Name)
		}
	}
	return nil
}

// ListEntries returns the tokens of the role files and of the list, revoked ones included.
func (d Directory) ListEntries() ([]Entry, error) {
	stored, err := d.readList()
	if err != nil {
		return nil, err
	}
	return d.mergeRoleFiles(stored)
}

// mergeRoleFiles returns the entries of stored, which may be nil, after those of the role files that it does not revoke.
func (d Directory) mergeRoleFiles(stored *list) (entries []Entry, _ error) {
	if stored != nil {
		entries = stored.Tokens
	}
	for role := wire.RoleAdmin; role >= wire.RoleRead; role-- {
		name := RoleNames[role]
		if findEntry(entries, name) >= 0 {
			continue
		}
		if secret, err := ReadSecret(d.GetRolePath(role)); err == nil {
			entries = append([]Entry{{Name: name, Role: name, Digest: computeDigest(secret)}}, entries...)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return entries, nil
}

// AddEntry appends a new token to entries, and returns its secret, which is stored nowhere.
func AddEntry(entries *[]Entry, name, roleName string) (secret string, _ error) {
	secret = rand.Text()
	entry := Entry{Name: name, Role: roleName, Digest: computeDigest(secret)}
	switch err := entry.validateFields(); {
	case err != nil:
		return "", err
	case slices.Contains(RoleNames, name):
		return "", fmt.Errorf("token name %q is reserved", name)
	case findEntry(*entries, name) >= 0:
		return "", fmt.Errorf("there is already a token %q; a name is used only once, so choose another", name)
	}
	*entries = append(*entries, entry)
	return secret, nil
}

// RevokeEntry lists the token called name as revoked in entries. It is idempotent.
func RevokeEntry(entries *[]Entry, name string) error {
	switch index := findEntry(*entries, name); {
	case index >= 0:
		(*entries)[index].Digest, (*entries)[index].IsRevoked = "", true
	case (Entry{Role: name}).getRole() != wire.RoleNone:
		*entries = append(*entries, Entry{Name: name, Role: name, IsRevoked: true})
	default:
		return fmt.Errorf("there is no token %.80q", name)
	}
	return nil
}

// ListRevokedNames returns the names of the revoked tokens of entries.
func ListRevokedNames(entries []Entry) (names []string) {
	for _, entry := range entries {
		if entry.IsRevoked {
			names = append(names, entry.Name)
		}
	}
	return names
}

// MergeEntries returns the union of both lists, in which a revocation wins. It fails for a name with two different active tokens.
func MergeEntries(entries, others []Entry) ([]Entry, error) {
	merged := slices.Clone(entries)
	for _, other := range others {
		switch index := findEntry(merged, other.Name); {
		case index < 0:
			merged = append(merged, other)
		case merged[index].IsRevoked:
		case other.IsRevoked:
			merged[index] = other
		case merged[index] != other:
			return nil, fmt.Errorf("two different tokens have the name %q; revoke it", other.Name)
		}
	}
	return merged, nil
}

// ReplaceEntries makes entries the list, except that it keeps the revocations of the current one.
func (d Directory) ReplaceEntries(entries []Entry) error {
	return d.editList(func(stored *list) (err error) {
		stored.Tokens, err = MergeEntries(entries, slices.DeleteFunc(stored.Tokens, func(entry Entry) bool { return !entry.IsRevoked }))
		return err
	})
}

// AddEntries is MergeEntries for the list of the directory.
func (d Directory) AddEntries(entries []Entry) error {
	return d.editList(func(stored *list) (err error) {
		stored.Tokens, err = MergeEntries(stored.Tokens, entries)
		return err
	})
}

// DeleteRoleFiles deletes the secrets in the directory. The caller syncs it.
func (d Directory) DeleteRoleFiles() (err error) {
	for role := wire.RoleRead; role <= wire.RoleAdmin; role++ {
		err = errors.Join(err, os.RemoveAll(d.GetRolePath(role)))
	}
	return err
}

// AddToken is AddEntry for the list of the directory.
func (d Directory) AddToken(name, roleName string) (secret string, _ error) {
	err := d.editList(func(stored *list) (err error) {
		secret, err = AddEntry(&stored.Tokens, name, roleName)
		return err
	})
	return secret, err
}

// RevokeToken is RevokeEntry for the list of the directory.
func (d Directory) RevokeToken(name string) error {
	return d.editList(func(stored *list) error { return RevokeEntry(&stored.Tokens, name) })
}

// editList locks the directory, so that concurrent commands lose no change. It deletes the role file of a revoked
// token, which client commands would otherwise keep selecting.
func (d Directory) editList(edit func(*list) error) error {
	unlock, err := fileutil.LockFile(d.Path, os.O_RDONLY, syscall.LOCK_EX)
	if err != nil {
		return fmt.Errorf("lock credentials directory: %w", err)
	}
	defer unlock()
	stored, err := d.readList()
	if err != nil {
		return err
	}
	if stored == nil {
		stored = &list{ClusterID: d.ClusterID}
	}
	if err := edit(stored); err != nil {
		return err
	}
	content, err := json.MarshalIndent(stored, "", "  ")
	if err != nil {
		return fmt.Errorf("encode token list: %w", err)
	}
	content = append(content, '\n')
	if current, _ := os.ReadFile(d.GetListPath()); !bytes.Equal(current, content) {
		err = fileutil.WriteFile(d.GetListPath(), content, listFileMode)
	}
	for _, entry := range stored.Tokens {
		if role := (Entry{Role: entry.Name}).getRole(); err == nil && entry.IsRevoked && role != wire.RoleNone {
			err = os.RemoveAll(d.GetRolePath(role))
		}
	}
	return err
}
