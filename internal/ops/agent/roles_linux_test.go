package agent_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestCatalogNodesAcceptOnlyTheNodeKey(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	c.waitForLayout(1, 1, 1)
	directory := listCatalogDirectories(c.machines[0].directory)[0]
	config, err := clusterfile.Load(directory)
	requireNoError(t, err)
	for role := wire.RoleRead; role <= wire.RoleAdmin; role++ {
		token, err := tokens.ReadSecret(config.GetTokenDirectory().GetRolePath(role))
		requireNoError(t, err)
		store, err := client.Open(directory, client.Config{Token: token, Timeout: testTimeout})
		requireNoError(t, err)
		defer store.Close()
		if _, err := store.Read(t.Context(), "catalog"); !errors.Is(err, client.ErrDenied) {
			t.Errorf("the read with the %s token has the error %v, expected %v", tokens.RoleNames[role], err, client.ErrDenied)
		}
		credentials, err := config.LoadClientCredentialsWithOptions(pki.ClientOptions{Token: token})
		requireNoError(t, err)
		nodes := monitor.New(config, credentials)
		defer nodes.CloseConnections()
		if _, err := nodes.GetClient(0).GetDigest(t.Context()); !errors.Is(err, admin.ErrDenied) {
			t.Errorf("the HTTP request with the %s token has the error %v, expected %v", tokens.RoleNames[role], err, admin.ErrDenied)
		}
		if err := nodes.GetClient(0).ForceRejoin(t.Context()); !errors.Is(err, admin.ErrDenied) {
			t.Errorf("force-rejoin with the %s token has the error %v, expected %v", tokens.RoleNames[role], err, admin.ErrDenied)
		}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, nodes.GetClient(0).BaseURL+"/puckett.v1.StoreService/Read", strings.NewReader(`{"keys":["catalog"]}`))
		requireNoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
		response, err := nodes.GetClient(0).HTTPClient.Do(request)
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != http.StatusUnauthorized {
			t.Errorf("the HTTP read with the %s token has the status %d, expected %d", tokens.RoleNames[role], response.StatusCode, http.StatusUnauthorized)
		}
	}
	// The commands that query the catalog's nodes work without the node key.
	operator := c.copyDirectory()
	requireNoError(t, os.Remove(filepath.Join(operator.directory, "credentials", "node-key.pem")))
	operator.requireCommand("finalize")
	managed, err := agent.OpenCluster(operator.directory)
	requireNoError(t, err)
	c.waitUntil(func() error { return managed.CheckNodesAreReady(t.Context()) })
	// A command in the catalog's directory, such as force-rejoin, presents the node key.
	(&testCluster{t: t, directory: directory}).waitForCommand("3 of 3 nodes ready", "status")
}

// blockFile makes each replacement of the file at path fail, as a full disk does.
func blockFile(t *testing.T, path string) {
	requireNoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
}

func TestAgentThatCannotStoreARevocationRefusesTheToken(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	c.joinMachine("--spare")
	spare := c.machines[3]
	token := strings.TrimSpace(c.requireCommand("token add", "on-call", "--role", "admin"))
	document := c.loadDocument()
	host, err := document.GetHostByAddress(spare.address)
	requireNoError(t, err)
	config, err := clusterfile.Load(c.directory)
	requireNoError(t, err)
	credentials, err := config.LoadClientCredentialsWithOptions(pki.ClientOptions{Token: token})
	requireNoError(t, err)
	cachePath := filepath.Join(spare.directory, clusterfile.CatalogFileName)
	blockFile(t, cachePath)

	c.expectFailure("the agent of 127.0.0.4 has not stored the revocation", "token revoke", "on-call", "--timeout", "0s")
	c.waitUntil(func() error {
		if _, err := agent.NewClient(credentials).GetStatus(t.Context(), host); !errors.Is(err, admin.ErrDenied) {
			return fmt.Errorf("the request with the revoked token has the error %v, expected %v", err, admin.ErrDenied) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	requireNoError(t, os.Remove(cachePath))
	c.requireCommand("token revoke", "on-call", "--timeout", "1m")
}

// testGateway is a gateway with its own directory, certificate and token.
type testGateway struct {
	cluster   *testCluster
	directory string
	client    admin.Client
}

func (c *testCluster) prepareGateway() *testGateway {
	t, g := c.t, &testGateway{cluster: c, directory: c.t.TempDir()}
	g.client.Token = strings.TrimSpace(c.requireCommand("token add", "gateway-1", "--role", "write"))
	c.requireCommand("certificate issue", g.directory, "--names", "localhost")
	requireNoError(t, os.Mkdir(filepath.Join(g.directory, "credentials"), 0o700))
	g.copyFiles("cluster.yaml", "credentials/ca.pem", "credentials/tokens.json")
	return g
}

func (g *testGateway) startProcess() {
	t, token := g.cluster.t, g.client.Token
	config, err := clusterfile.Load(g.cluster.directory)
	requireNoError(t, err)
	credentials, err := config.LoadClientCredentials()
	requireNoError(t, err)
	address := fmt.Sprint("127.0.0.1:", config.Nodes[0].HTTPPort-1)
	process := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "gateway", "--cluster", ".", "--cores", "1",
		"--listen", address, "--tls-certificate", "gateway.pem", "--tls-key", "gateway-key.pem")
	process.Dir, process.Env, process.Stderr = g.directory, []string{pki.TokenVariable + "=" + token, "GOGC=100"}, t.Output()
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
	g.client = admin.Client{BaseURL: "https://" + address, Token: token, HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: credentials.DialTLS.RootCAs}}}}
}

func (g *testGateway) copyFiles(names ...string) {
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(g.cluster.directory, name))
		requireNoError(g.cluster.t, errors.Join(err, fileutil.WriteFile(filepath.Join(g.directory, name), content, 0o600)))
	}
}

// waitForStatus waits until the gateway accepts exactly expectedNames, and its reload error has expectedErrorText, or is empty like that.
func (g *testGateway) waitForStatus(expectedErrorText string, expectedNames ...string) {
	g.cluster.t.Helper()
	g.cluster.waitUntil(func() error {
		status, err := g.client.GetCredentialStatus(g.cluster.t.Context())
		names := slices.DeleteFunc(status.TokenNames, func(name string) bool { return slices.Contains(tokens.RoleNames, name) })
		if err == nil && (!slices.Equal(names, expectedNames) || !strings.Contains(status.ReloadError, expectedErrorText) || expectedErrorText == "" && status.ReloadError != "") {
			err = fmt.Errorf("the gateway accepts %v with the error %q, expected %v and %q", names, status.ReloadError, expectedNames, expectedErrorText)
		}
		return err
	})
}

func TestGatewayRefusesRevokedTokensWhateverItsFiles(t *testing.T) {
	c := startUnmanagedCluster(t, 1, 3, "--tls")
	for _, name := range []string{"checkout-1", "checkout-2"} {
		c.requireCommand("token add", name, "--role", "write")
	}
	g := c.prepareGateway()
	for _, m := range c.machines {
		content, err := os.ReadFile(filepath.Join(c.directory, "credentials", tokens.ListFileName))
		requireNoError(t, errors.Join(err, fileutil.WriteFile(filepath.Join(m.directory, "credentials", tokens.ListFileName), content, 0o600)))
	}
	g.startProcess()
	g.waitForStatus("", "checkout-1", "checkout-2", "gateway-1")

	c.adoptCluster()
	c.requireCommand("token revoke", "checkout-1", "--timeout", "1m")
	g.waitForStatus("", "checkout-2", "gateway-1")

	foreign := c.loadDocument()
	foreign.Data.ClusterID++
	content, err := foreign.Encode()
	requireNoError(t, errors.Join(err, fileutil.WriteFile(filepath.Join(g.directory, clusterfile.CatalogFileName), content, 0o600)))
	c.requireCommand("token revoke", "checkout-2", "--timeout", "1m")
	g.waitForStatus("catalog.json belongs to cluster", "gateway-1")

	// With host.json, the directory is like a copy of a host's.
	requireNoError(t, os.WriteFile(filepath.Join(g.directory, "host.json"), []byte(c.machines[0].readHostFile()), 0o600))
	g.copyFiles(clusterfile.CatalogFileName)
	c.requireCommand("token add", "checkout-3", "--role", "write")
	g.waitForStatus("", "checkout-3", "gateway-1")
}

func TestGatewayReportsThatItCannotFollowTheRevocations(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	g := c.prepareGateway()
	config, err := clusterfile.Load(g.directory)
	requireNoError(t, err)
	// The port is reserved for the cluster, and no process listens on it.
	closedPort := config.Nodes[0].HTTPPort + 2*clusterfile.PortsPerNode
	content, err := os.ReadFile(config.Path)
	requireNoError(t, errors.Join(err, os.WriteFile(config.Path, regexp.MustCompile(`http_port: \d+`).ReplaceAll(content, fmt.Append(nil, "http_port: ", closedPort)), 0o600)))
	g.startProcess()
	g.waitForStatus("cannot follow the revocations", "gateway-1")
}

func TestGatewayReportsNodesThatListNoRevocations(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	g := c.prepareGateway()
	config, err := clusterfile.Load(c.directory)
	requireNoError(t, err)
	credentials, err := config.LoadNodeCredentials(nil)
	requireNoError(t, err)
	earlierNode := &http.Server{ReadHeaderTimeout: testTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != admin.CredentialsPath {
			http.NotFound(writer, request)
			return
		}
		_, _ = io.WriteString(writer, `{"token_names":["gateway-1"]}`) // Fails only if the gateway has disconnected.
	})}
	defer earlierNode.Close()
	// The port is reserved for the cluster, and no other process listens on it.
	port := config.Nodes[0].HTTPPort + 2*clusterfile.PortsPerNode
	for _, m := range c.machines {
		listener, err := tls.Listen("tcp", fmt.Sprint(m.address, ":", port), credentials.ListenTLS)
		requireNoError(t, err)
		go func() { _ = earlierNode.Serve(listener) }() // It ends with Close.
	}
	path := filepath.Join(g.directory, clusterfile.FileName)
	content, err := os.ReadFile(path)
	content = regexp.MustCompile(`http_port: \d+`).ReplaceAll(content, fmt.Append(nil, "http_port: ", port))
	requireNoError(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
	g.startProcess()
	g.waitForStatus("runs an earlier build", "gateway-1")
}

func TestOperatorDirectoryHasTheTokensOfTheCatalog(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	expectEntries := func(operator *testCluster) {
		t.Helper()
		config, err := clusterfile.Load(operator.directory)
		requireNoError(t, err)
		entries, err := config.GetTokenDirectory().ListEntries()
		if expected := c.copyDirectory().loadDocument().Tokens; err != nil || !slices.Equal(entries, expected) {
			t.Errorf("the directory has the tokens %v with the error %v, expected %v", entries, err, expected)
		}
	}
	other := c.copyDirectory()
	c.requireCommand("token add", "checkout", "--role", "write")
	expectEntries(c)
	other.requireCommand("token revoke", "write", "--timeout", "1m")
	// An earlier build has updated only this file.
	content, err := os.ReadFile(filepath.Join(other.directory, clusterfile.CatalogFileName))
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(c.directory, clusterfile.CatalogFileName), content, 0o600)))
	c.requireCommand("token list")
	expectEntries(c)
}

func TestRemovedHostDeletesItsTokenFiles(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	c.joinMachine("--spare")
	removed := c.machines[3]
	paths := []string{"read.token", "write.token", "admin.token"}
	for index, name := range paths {
		paths[index] = filepath.Join(removed.directory, "credentials", name)
		content, err := os.ReadFile(filepath.Join(c.directory, "credentials", name))
		requireNoError(t, errors.Join(err, fileutil.WriteFile(paths[index], content, 0o600)))
	}
	c.requireCommand("remove-hosts", "--hosts", removed.address)
	requireNoError(t, removed.agent.Wait())
	for _, path := range paths {
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("%s has the error %v, expected %v", path, err, os.ErrNotExist)
		}
	}
}

func TestAgentWithADocumentFromBeforeItsJoinKeepsItsKey(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	earlier, err := c.loadDocument().Encode()
	requireNoError(t, err)
	c.joinMachine("--spare")
	spare := c.machines[3]
	host, err := c.loadDocument().GetHostByAddress(spare.address)
	requireNoError(t, err)
	spare.killAgent()
	requireNoError(t, os.WriteFile(filepath.Join(spare.directory, clusterfile.CatalogFileName), earlier, 0o600))
	spare.startAgent()
	c.waitUntil(func() error {
		_, err := os.Stat(filepath.Join(spare.directory, "credentials", "node-key.pem"))
		requireNoError(t, err)
		return checkAgentAnswers(t, c.directory, host.ID)
	})
}

func TestReadTokenCannotFillTheAuditLogOfAnAgent(t *testing.T) {
	const requestCount = 3 * logfile.BurstEntryCount
	c := startManagedCluster(t, 1, 3, "--tls")
	config, err := clusterfile.Load(c.directory)
	requireNoError(t, err)
	credentials, err := config.LoadClientCredentials()
	requireNoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.DialTLS}}
	defer httpClient.CloseIdleConnections()
	host, err := c.loadDocument().GetHostByAddress(c.machines[0].address)
	requireNoError(t, err)
	sendRequest := func(role wire.Role, path string) {
		token, err := tokens.ReadSecret(config.GetTokenDirectory().GetRolePath(role))
		requireNoError(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+host.GetAgentAddress()+path, nil)
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := httpClient.Do(request)
		requireNoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
	}
	for range requestCount {
		sendRequest(wire.RoleRead, "/agent/join")
		sendRequest(wire.RoleRead, "/agent/restart")
	}
	sendRequest(wire.RoleAdmin, "/agent/restart")
	var log string
	c.waitUntil(func() error {
		content, err := os.ReadFile(filepath.Join(c.machines[0].directory, "..", "agent.log.audit"))
		if log = string(content); err == nil && !strings.Contains(log, `token=admin action="POST /agent/restart"`) {
			err = errors.New("the audit log lacks the request of the admin token")
		}
		return err
	})
	if entryCount := strings.Count(log, "token=read action="); entryCount == 0 || entryCount >= requestCount {
		t.Errorf("the read token has %d entries, expected 1 to %d", entryCount, requestCount-1)
	}
}
