package monitor

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/pki"
)

func TestCredentialWarningsNameTheHosts(t *testing.T) {
	now := time.Date(2030, 6, 1, 0, 0, 0, 0, time.UTC)
	valid := pki.CredentialStatus{CertificateExpiry: now.AddDate(0, 0, 31), CAExpiry: now.AddDate(1, 0, 0), TokenNames: []string{"read", "write"}}
	if warnings := ListCredentialWarnings([]NodeCredentials{{"a", valid}, {"b", valid}}, now); warnings != nil {
		t.Errorf("the warnings are %q, expected none", warnings)
	}
	outdated := pki.CredentialStatus{CertificateExpiry: now.AddDate(0, 0, -1), CAExpiry: now.AddDate(0, 0, 29), TokenNames: []string{"read"}, ReloadError: "a\nb"}
	expected := []string{
		"on b, c, ca.pem expires on 2030-06-30; run 'puckett cluster certificate renew', and copy the file there",
		`on b, c, earlier credentials are in use because of the error "a\nb"`,
		"on b, c, node.pem expired on 2030-05-31; run 'puckett cluster certificate renew', and copy the file there",
		`on b, c, token "write" is refused, and other nodes accept it; copy the current tokens.json to every host`,
	}
	if warnings := ListCredentialWarnings([]NodeCredentials{{"c", outdated}, {"a", valid}, {"b", outdated}, {"b", outdated}}, now); !slices.Equal(warnings, expected) {
		t.Errorf("the warnings are %q, expected %q", warnings, expected)
	}
}
