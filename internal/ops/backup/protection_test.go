package backup_test

import (
	"crypto/tls"
	"errors"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestRestoreKeepsTheProtectionOfItsSource(t *testing.T) {
	tuning := map[string]string{"erasure_time": "168h0m0s", "outcome_retention": "720h0m0s"}
	source := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true, Tuning: tuning}).GetConfig()
	sourceTokens := source.GetTokenDirectory()
	serviceToken, addErr := sourceTokens.AddToken("checkout", "write")
	revokedToken, readErr := tokens.ReadSecret(sourceTokens.GetRolePath(wire.RoleWrite))
	requireNoError(t, errors.Join(addErr, readErr, sourceTokens.RevokeToken("write")))
	// The cluster file on the backup's host may be older than that of the nodes.
	outdated := *source
	outdated.Tuning = nil
	opened := createBackup(t, &outdated)

	config, err := opened.Restore(t.Context(), t.TempDir(), backup.RestoreOptions{})
	if err != nil || !config.IsSecure() || !maps.Equal(config.Tuning, tuning) {
		t.Errorf("cluster %+v with error %v, expected TLS and the tuning %v", config, err, tuning)
	}
	_, err = opened.Restore(t.Context(), t.TempDir(), backup.RestoreOptions{Layout: clusterfile.Layout{SourceCredentials: t.TempDir()}})
	if err == nil || !strings.Contains(err.Error(), "ca-key.pem") {
		t.Errorf("empty credentials have the error %v, expected one that names ca-key.pem", err)
	}

	config = startRestoredLayout(t, opened, clusterfile.Layout{ShardCount: 1, SourceCredentials: source.CredentialsDirectory}).GetConfig()
	credentials, err := source.LoadClientCredentials()
	requireNoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: credentials.DialTLS.RootCAs}}}
	defer httpClient.CloseIdleConnections()
	for token, expected := range map[string]int{credentials.Token: http.StatusOK, serviceToken: http.StatusOK, revokedToken: http.StatusUnauthorized} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, config.GetURL(0)+"/metrics", nil)
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := httpClient.Do(request)
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != expected {
			t.Errorf("a token of the source has status %d, expected %d", response.StatusCode, expected)
		}
	}
}
