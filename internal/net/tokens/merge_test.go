package tokens

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

func TestReplacedListHasTheRoleTokensAndKeepsALocalRevocation(t *testing.T) {
	source, host := Directory{Path: t.TempDir(), ClusterID: "1"}, Directory{Path: t.TempDir(), ClusterID: "1"}
	_, addErr := source.AddToken("leaked", "write")
	err := errors.Join(addErr, source.CreateRoleFiles())
	entries, listErr := source.ListEntries()
	secret, secretErr := ReadSecret(source.GetRolePath(wire.RoleAdmin))
	err = errors.Join(err, listErr, secretErr, host.ReplaceEntries(entries), host.RevokeToken("leaked"), host.ReplaceEntries(entries))
	authenticator, loadErr := NewAuthenticator(host, slog.New(slog.DiscardHandler))
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	if names := authenticator.ListNames(); !slices.Equal(names, []string{"admin", "read", "write"}) || authenticator.AuthenticateToken(secret) == nil {
		t.Errorf("the host accepts %v, expected only the role tokens, without their files", names)
	}
}

func TestMergeRefusesTwoTokensWithOneName(t *testing.T) {
	first, second := Entry{Name: "a", Role: "read", Digest: computeDigest("1")}, Entry{Name: "a", Role: "read", Digest: computeDigest("2")}
	if _, err := MergeEntries([]Entry{first}, []Entry{second}); err == nil || !strings.Contains(err.Error(), "two different tokens") {
		t.Errorf("the error is %v, expected a conflict", err)
	}
}
