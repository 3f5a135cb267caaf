package cluster_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

// secureInstallation is a running cluster with TLS, and a gateway whose directory has no node key.
type secureInstallation struct {
	*installation
	gatewayDirectory string
	// urls has those of a node and of the gateway, with the host name localhost.
	urls []string
	// standardTLS is that of an HTTPS client with the first CA file.
	standardTLS *tls.Config
}

func startSecureInstallation(t *testing.T) *secureInstallation {
	i := &secureInstallation{installation: newInstallation(t, 2, 1, "--tls"), gatewayDirectory: t.TempDir()}
	i.requireCommand("up")
	i.standardTLS = &tls.Config{RootCAs: x509.NewCertPool()}
	i.standardTLS.RootCAs.AppendCertsFromPEM([]byte(i.readFile("credentials/ca.pem")))

	i.requireCommand("certificate issue", i.gatewayDirectory, "--names", "api.example")
	requireNoError(t, os.Mkdir(filepath.Join(i.gatewayDirectory, "credentials"), 0o700))
	tokenPath := i.writeGatewayFile("gateway.token", i.addWriteToken("gateway-1"))
	for _, name := range []string{"cluster.yaml", "credentials/ca.pem"} {
		i.writeGatewayFile(name, i.readFile(name))
	}
	ports, err := cluster.ReservePorts(1)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	gateway := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "gateway", "--cluster", ".", "--cores", "1",
		"--listen", fmt.Sprint("127.0.0.1:", ports.BasePort), "--tls-certificate", "gateway.pem", "--tls-key", "gateway-key.pem")
	gateway.Dir, gateway.Env, gateway.Stderr = i.gatewayDirectory, []string{pki.TokenFileVariable + "=" + tokenPath, "GOGC=100"}, t.Output()
	requireNoError(t, gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() }) // The end of the test has killed it.
	i.urls = []string{fmt.Sprint("https://localhost:", i.config.Nodes[0].HTTPPort), fmt.Sprint("https://localhost:", ports.BasePort)}
	i.waitUntil("the gateway is ready", func() bool { return i.newAdminClient(i.urls[1], "").CheckReadiness(t.Context()) == nil })
	return i
}

func (i *installation) readFile(name string) string {
	i.t.Helper()
	content, err := os.ReadFile(filepath.Join(i.directory, name))
	requireNoError(i.t, err)
	return string(content)
}

func (i *installation) waitUntil(description string, condition func() bool) {
	i.t.Helper()
	for ctx := newContext(i.t); !condition(); {
		if retry.Sleep(ctx, 20*time.Millisecond) != nil {
			i.t.Fatalf("timeout before %s", description)
		}
	}
}

func (i *secureInstallation) writeGatewayFile(name, content string) (path string) {
	path = filepath.Join(i.gatewayDirectory, name)
	requireNoError(i.t, fileutil.WriteFile(path, []byte(content), 0o600))
	return path
}

func (i *secureInstallation) copyTokenList() {
	i.writeGatewayFile("credentials/tokens.json", i.readFile("credentials/tokens.json"))
}

func (i *secureInstallation) addWriteToken(name string) (secret string) {
	defer i.copyTokenList()
	return strings.TrimSpace(i.requireCommand("token add", name, "--role", "write"))
}

// revokeToken returns once the nodes and the gateway refuse secret.
func (i *secureInstallation) revokeToken(name, secret string) {
	i.requireCommand("token revoke", name, "--timeout", "1m")
	i.copyTokenList()
	i.waitUntil("the gateway refuses "+name, func() bool {
		_, err := i.newAdminClient(i.urls[1], secret).GetCredentialStatus(i.t.Context())
		return err != nil && strings.Contains(err.Error(), "401")
	})
}

// newHTTPClient returns a client with its own connections.
func (i *secureInstallation) newHTTPClient() *http.Client {
	transport := &http.Transport{TLSClientConfig: i.standardTLS.Clone(), ForceAttemptHTTP2: true}
	i.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func (i *secureInstallation) newAdminClient(url, token string) admin.Client {
	return admin.Client{BaseURL: url, Token: token, HTTPClient: i.newHTTPClient()}
}

func newTokenContext(ctx context.Context, token string) context.Context {
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+token)
	return ctx
}

// incrementFunc adds 1 to the counter at incrementedKey, and fails unless that commits.
type incrementFunc func(token, transactionID string) error

const incrementedKey = "total"

func newIncrementRequest(transactionID string) *puckettv1.CommitRequest {
	add := &puckettv1.Add{Key: incrementedKey, Delta: new(int64(1)), Create: true}
	return &puckettv1.CommitRequest{TransactionId: transactionID, Operations: []*puckettv1.Operation{{Kind: &puckettv1.Operation_Add{Add: add}}}}
}

func checkCommitted(outcome *puckettv1.Outcome, err error) error {
	if err == nil && outcome.GetStatus() != puckettv1.Status_committed {
		return fmt.Errorf("the outcome is {%v}", outcome)
	}
	return err
}

// newSDKSender has one client, whose token is that of tokenPath.
func (i *secureInstallation) newSDKSender(tokenPath string) incrementFunc {
	store, err := client.Open(i.directory, client.Config{TokenFile: tokenPath, Timeout: time.Minute})
	requireNoError(i.t, err)
	i.t.Cleanup(store.Close)
	return func(_, transactionID string) error {
		outcome, err := store.Commit(i.t.Context(), transactionID, kv.AddOrCreate(incrementedKey, 1, 0, 1<<63-1))
		if err == nil && outcome.Status != kv.StatusCommitted {
			return fmt.Errorf("the outcome is %+v", outcome)
		}
		return err
	}
}

func (i *secureInstallation) newUnarySender(url string, isConnectionReused bool) incrementFunc {
	httpClient := i.newHTTPClient()
	httpClient.Transport.(*http.Transport).DisableKeepAlives = !isConnectionReused
	store := puckettv1connect.NewStoreServiceClient(httpClient, url, connect.WithProtoJSON())
	return func(token, transactionID string) error {
		response, err := store.Commit(newTokenContext(i.t.Context(), token), newIncrementRequest(transactionID))
		return checkCommitted(response, err)
	}
}

// newStreamSender keeps one stream open for as long as the token is the same.
func (i *secureInstallation) newStreamSender(url string) incrementFunc {
	store := puckettv1connect.NewStoreServiceClient(i.newHTTPClient(), url, connect.WithGRPC())
	var stream *connect.BidiStreamForClientSimple[puckettv1.CommitBatchRequest, puckettv1.CommitBatchResponse]
	var streamToken string
	return func(token, transactionID string) (err error) {
		if token != streamToken {
			if stream, err = store.CommitStream(newTokenContext(i.t.Context(), token)); err != nil {
				return err
			}
			streamToken = token
		}
		_ = stream.Send(&puckettv1.CommitBatchRequest{Requests: []*puckettv1.CommitRequest{newIncrementRequest(transactionID)}}) // Receive has the error.
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		return checkCommitted(response.Results[0].Outcome, nil)
	}
}

func (i *secureInstallation) newSenders(tokenPath string) map[string]incrementFunc {
	senders := map[string]incrementFunc{"SDK": i.newSDKSender(tokenPath)}
	for index, server := range []string{"node", "gateway"} {
		senders[server+" call"] = i.newUnarySender(i.urls[index], true)
		senders[server+" handshake"] = i.newUnarySender(i.urls[index], false)
		senders[server+" stream"] = i.newStreamSender(i.urls[index])
	}
	return senders
}

func (i *secureInstallation) expectTotal(token string, expected int64) {
	store, err := client.Open(i.directory, client.Config{Token: token})
	requireNoError(i.t, err)
	defer store.Close()
	result, err := store.Read(i.t.Context(), incrementedKey)
	requireNoError(i.t, err)
	if total := result.Rows[0].Counter; total != expected {
		i.t.Errorf("the counter is %d, expected %d", total, expected)
	}
}

// startIncrements runs each sender until stop is called. waitForRequests returns once each has
// finished the request that it had started, and another.
func (i *secureInstallation) startIncrements(tokenPath string) (waitForRequests func(), stop func() (commitCount int64)) {
	ctx, cancel := context.WithCancel(i.t.Context())
	var group sync.WaitGroup
	counts := map[string]*atomic.Int64{}
	for name, send := range i.newSenders(tokenPath) {
		count := new(atomic.Int64)
		counts[name] = count
		group.Go(func() {
			for ; ctx.Err() == nil; count.Add(1) {
				token, err := os.ReadFile(tokenPath)
				if err = errors.Join(err, send(string(token), fmt.Sprint(name, count.Load()))); err != nil {
					i.t.Errorf("%s, request %d: %v", name, count.Load(), err)
					cancel()
				}
			}
		})
	}
	i.t.Cleanup(group.Wait)
	waitForRequests = func() {
		for name, count := range counts {
			target := count.Load() + 2
			i.waitUntil(name+" has two more results", func() bool { return count.Load() >= target || ctx.Err() != nil })
		}
	}
	return waitForRequests, func() (commitCount int64) {
		cancel()
		group.Wait()
		for name, count := range counts {
			i.t.Logf("%s: %d requests", name, count.Load())
			commitCount += count.Load()
		}
		return commitCount
	}
}

func (i *secureInstallation) fetchMetrics(url, token string) (metrics string, certificate *x509.Certificate) {
	request, err := http.NewRequestWithContext(i.t.Context(), http.MethodGet, url+"/metrics", nil)
	requireNoError(i.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := i.newHTTPClient().Do(request)
	requireNoError(i.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(i.t, err)
	return string(body), response.TLS.PeerCertificates[0]
}

func TestRotationAndRenewalUnderLoadFailNoRequest(t *testing.T) {
	t.Parallel()
	i := startSecureInstallation(t)
	pids, firstToken := i.readPIDFiles(), i.addWriteToken("checkout-1")
	tokenPath := i.writeGatewayFile("checkout.token", firstToken)
	waitForRequests, stop := i.startIncrements(tokenPath)
	waitForRequests()

	i.requireCommand("certificate renew", "--days", "4000")
	i.requireCommand("certificate issue", i.gatewayDirectory, "--names", "api.example", "--days", "4000")
	for _, url := range i.urls {
		i.waitUntil(url+" presents and reports the renewed certificate", func() bool {
			metrics, certificate := i.fetchMetrics(url, firstToken)
			expected := fmt.Sprintf(`puckett_certificate_expiry_timestamp_seconds{certificate="server"} %g`, float64(certificate.NotAfter.Unix()))
			return time.Until(certificate.NotAfter) > pki.DefaultCertificateLifetime && strings.Contains(metrics, expected)
		})
	}

	secondToken := i.addWriteToken("checkout-2")
	i.writeGatewayFile("checkout.token", secondToken)
	i.writeGatewayFile("gateway.token", i.addWriteToken("gateway-2"))
	waitForRequests()
	i.revokeToken("checkout-1", firstToken)
	// The nodes forward calls without any of the role files.
	for _, name := range []string{"gateway-1", "admin", "write"} {
		i.requireCommand("token revoke", name, "--timeout", "1m")
		waitForRequests()
	}
	i.expectTotal(secondToken, stop())
	if i.readPIDFiles() != pids {
		t.Error("a node has restarted")
	}
}

func TestRevocationEndsOpenConnectionsAndStreams(t *testing.T) {
	t.Parallel()
	i := startSecureInstallation(t)
	token := i.addWriteToken("leaked")
	senders := i.newSenders(i.writeGatewayFile("leaked.token", token))
	// With one tag, both requests of the SDK use the same connection.
	for name, send := range senders {
		requireNoError(t, send(token, "{tag} before "+name))
	}
	idleStream, err := puckettv1connect.NewStoreServiceClient(i.newHTTPClient(), i.urls[0]).CommitStream(newTokenContext(newContext(t), token))
	requireNoError(t, err)
	_ = idleStream.ResponseHeader()

	lateBody, lateWriter := io.Pipe()
	lateRequest, err := http.NewRequestWithContext(t.Context(), http.MethodPost, i.urls[0]+puckettv1connect.StoreServiceCommitProcedure, lateBody)
	requireNoError(t, err)
	lateRequest.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	lateStatusCode := make(chan int, 1)
	go func() {
		defer close(lateStatusCode)
		if response, err := i.newHTTPClient().Do(lateRequest); err == nil {
			lateStatusCode <- response.StatusCode
			_ = response.Body.Close()
		}
	}()
	fmt.Fprint(lateWriter, `{"transaction_id":"late",`)

	i.revokeToken("leaked", token)
	fmt.Fprint(lateWriter, `"operations":[{"delete":{"key":"total"}}]}`)
	requireNoError(t, lateWriter.Close())
	if code := <-lateStatusCode; code != http.StatusUnauthorized {
		t.Errorf("the call whose body ended after the revocation has the status %d, expected 401", code)
	}
	if _, err := idleStream.Receive(); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("the idle stream ended with %v, expected unauthenticated", err)
	}
	// A node closes a binary connection in the next iteration of its loop, which also answers this command.
	i.requireCommand("status")
	for name, send := range senders {
		if err := send(token, "{tag} after "+name); connect.CodeOf(err) != connect.CodeUnauthenticated && !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s: the error is %v, expected a refusal of the token", name, err)
		}
	}
	i.expectTotal("", int64(len(senders)))
}

func TestAdministrativeRequestsAreLoggedWithTheTokenName(t *testing.T) {
	i := newInstallation(t, 1, 1, "--tls")
	i.requireCommand("up")
	backup := exec.CommandContext(newContext(t), clustertest.GetExecutable(t), "backup", "--cluster", i.directory, t.TempDir())
	requireNoError(t, backup.Run())
	requireNoError(t, exec.CommandContext(newContext(t), clustertest.GetExecutable(t), "delete-prefix", "--cluster", i.directory, "--yes", "w/").Run())
	for _, subcommand := range []string{"create", "delete"} {
		requireNoError(t, exec.CommandContext(newContext(t), clustertest.GetExecutable(t), "feed", subcommand, "--cluster", i.directory, "orders").Run())
	}
	for _, action := range []string{"backup", `"delete-prefix w/"`, `"feed create orders"`, `"feed delete orders"`} {
		expected := "token=admin action=" + action
		if logs := i.readFile("logs/0.0.log") + i.readFile("logs/0.1.log") + i.readFile("logs/0.2.log"); !strings.Contains(logs, expected) {
			t.Errorf("the logs are %q, expected %q", logs, expected)
		}
	}
	for name, role := range map[string]string{"on-call": "admin", "reports": "read"} {
		t.Setenv(pki.TokenVariable, strings.TrimSpace(i.requireCommand("token add", name, "--role", role)))
		_, _ = i.runCommand("force-rejoin", "0.0", "--accept-data-loss") // The node is not waiting, so the action fails.
		expected := fmt.Sprintf(`token=%s action="POST /admin/force-rejoin" allowed=%t`, name, role == "admin")
		i.waitUntil("the log has "+expected, func() bool { return strings.Contains(i.readFile("logs/0.0.log"), expected) })
		if log := i.readFile("logs/0.0.log"); strings.Contains(log, os.Getenv(pki.TokenVariable)) {
			t.Errorf("the log is %q, expected no secret", log)
		}
	}
}

func TestCommandsReportOutdatedCredentials(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 1, "--tls")
	// The operator's copy of the directory is not the one that the nodes read.
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(i.directory)))
	operator := &installation{t: t, directory: directory}
	i.requireCommand("certificate renew", "--days", "7")
	i.requireCommand("up")
	if output := i.requireCommand("status"); !strings.Contains(output, "Warning: on 127.0.0.1, node.pem expires on") {
		t.Errorf("the status is %q, expected a warning", output)
	}
	operator.expectFailure(`nodes on 127.0.0.1 still accept token "write"`, "token revoke", "write", "--timeout", "0")
	requireNoError(t, os.WriteFile(i.config.GetTokenDirectory().GetListPath(), []byte(operator.readFile("credentials/tokens.json")), 0o600))
	operator.requireCommand("token revoke", "write", "--timeout", "1m")
}

func TestRenewalInAnOutdatedCopyNamesAnAddedHost(t *testing.T) {
	t.Parallel()
	const addedHost = "127.0.0.4"
	i := newInstallation(t, 2, 3, "--tls")
	outdated := i.copyInstallation()
	i.requireCommand("up")
	i.requireCommand("add-hosts", "--hosts", addedHost)
	outdated.requireCommand("certificate renew")
	pair, err := tls.X509KeyPair([]byte(outdated.readFile("credentials/node.pem")), []byte(outdated.readFile("credentials/node-key.pem")))
	requireNoError(t, err)
	requireNoError(t, pair.Leaf.VerifyHostname(addedHost))
}

func TestRevocationFailsWhileAHostDoesNotAnswer(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 3, "--tls")
	i.requireCommand("up")
	requireNoError(t, i.processes.Kill(2))
	i.waitUntil("the command names only the silent host", func() bool {
		output, err := i.runCommand("token revoke", "write", "--timeout", "0")
		if err == nil {
			t.Fatalf("the command succeeded with %q, expected a failure", output)
		}
		return strings.Contains(output, `nodes on 127.0.0.3 do not answer, and may still accept token "write"`)
	})
	i.requireCommand("up")
	i.expectOutput("3 nodes refuse it", "token revoke", "write", "--timeout", "1m")
}
