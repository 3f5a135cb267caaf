package tokens

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

const testClusterID = "0000000000000001"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error %v, expected one with %q", err, expectedText)
	}
}

func newTestAuthenticator(t *testing.T) (Directory, *Authenticator) {
	directory := Directory{Path: t.TempDir(), ClusterID: testClusterID}
	requireNoError(t, directory.CreateRoleFiles())
	authenticator, err := NewAuthenticator(directory, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	return directory, authenticator
}

func TestTokenIsValidFromItsAdditionUntilItsRevocation(t *testing.T) {
	directory, authenticator := newTestAuthenticator(t)
	var secrets []string
	var callers []*Identity
	for _, name := range []string{"checkout", "refunds"} {
		secret, err := directory.AddToken(name, "write")
		requireNoError(t, err)
		caller := authenticator.AuthenticateToken(secret)
		if caller == nil || caller.Name != name || caller.Role != wire.RoleWrite {
			t.Fatalf("the caller is %+v, expected %s with the write role", caller, name)
		}
		secrets, callers = append(secrets, secret), append(callers, caller)
	}
	if content, _ := os.ReadFile(directory.GetListPath()); strings.Contains(string(content), secrets[1]) {
		t.Error("the list contains a secret")
	}
	requireNoError(t, directory.RevokeToken("checkout"))
	requireNoError(t, authenticator.ReloadTokens())
	for index, isRevoked := range []bool{true, false} {
		if caller := authenticator.AuthenticateToken(secrets[index]); (caller == nil) != isRevoked || (callers[index].Validity.Err() != nil) != isRevoked {
			t.Errorf("token %s has the caller %+v and the validity %v, expected isRevoked %t", callers[index].Name, caller, callers[index].Validity.Err(), isRevoked)
		}
	}
}

func TestListRevokesTheRoleFileOfAnotherHost(t *testing.T) {
	directory, _ := newTestAuthenticator(t)
	other, authenticator := newTestAuthenticator(t)
	requireNoError(t, directory.RevokeToken("write"))
	requireNoError(t, os.Rename(directory.GetListPath(), other.GetListPath()))
	requireNoError(t, authenticator.ReloadTokens())
	if names := authenticator.ListNames(); !slices.Equal(names, []string{"admin", "read"}) {
		t.Errorf("the accepted tokens are %q, expected admin and read", names)
	}
}

func TestPartialOrAbsentListChangesNoToken(t *testing.T) {
	directory, authenticator := newTestAuthenticator(t)
	_, err := directory.AddToken("checkout", "write")
	requireNoError(t, err)
	requireNoError(t, directory.RevokeToken("read"))
	requireNoError(t, authenticator.ReloadTokens())
	content, err := os.ReadFile(directory.GetListPath())
	requireNoError(t, err)
	for length := range len(content) - 1 {
		requireNoError(t, os.WriteFile(directory.GetListPath(), content[:length], listFileMode))
		expectError(t, authenticator.ReloadTokens(), ListFileName)
	}
	requireNoError(t, os.Remove(directory.GetListPath()))
	expectError(t, authenticator.ReloadTokens(), "has been deleted")
	if names := authenticator.ListNames(); !slices.Equal(names, []string{"admin", "checkout", "write"}) {
		t.Errorf("the accepted tokens are %q, expected admin, checkout and write", names)
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	directory, _ := newTestAuthenticator(t)
	_, err := directory.AddToken("former", "read")
	requireNoError(t, err)
	requireNoError(t, directory.RevokeToken("former"))
	for _, c := range []struct{ name, role, expectedText string }{
		{"former", "read", "used only once"}, {"write", "write", "reserved"}, {"node", "read", "reserved"},
		{"", "read", "token name"}, {"a\nb", "read", "token name"}, {"a", "", "expected read, write or admin"},
	} {
		_, err := directory.AddToken(c.name, c.role)
		expectError(t, err, c.expectedText)
	}
	expectError(t, directory.RevokeToken("unknown"), `no token "unknown"`)
	directory.ClusterID = "0000000000000002"
	_, err = directory.ListEntries()
	expectError(t, err, "cluster_id")
}

func TestConcurrentAdditionsAreAllKept(t *testing.T) {
	directory, authenticator := newTestAuthenticator(t)
	var group sync.WaitGroup
	for index := range 8 {
		group.Go(func() {
			if secret, err := directory.AddToken(fmt.Sprint("service-", index), "read"); err != nil || authenticator.AuthenticateToken(secret) == nil {
				t.Errorf("token %d is refused; its addition had the error %v", index, err)
			}
		})
	}
	group.Wait()
	if entries, err := directory.ListEntries(); len(entries) != 11 {
		t.Errorf("%d entries with the error %v, expected 11", len(entries), err)
	}
}

func FuzzParseList(f *testing.F) {
	f.Add(`{"cluster_id":"` + testClusterID + `","tokens":[{"name":"a","role":"read","sha256":"` + computeDigest("a") + `"},{"name":"write","role":"write","revoked":true}]}`)
	f.Fuzz(func(t *testing.T, content string) {
		parsed, err := parseList([]byte(content), testClusterID)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(parsed)
		requireNoError(t, err)
		if reparsed, err := parseList(encoded, testClusterID); err != nil || !slices.Equal(reparsed.Tokens, parsed.Tokens) {
			t.Errorf("%s parses as %+v with the error %v, expected %+v", encoded, reparsed, err, parsed)
		}
	})
}
