// Package java_test lints the Java example, and runs it against a cluster with TLS.
package java_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

const seatPrice = 2500

var sourceFiles = []string{"Carts.java", "Checkout.java", "StoreClient.java"}

func runProgram(t *testing.T, path string, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), path, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", path, err, output)
	}
}

func TestStyle(t *testing.T) {
	t.Parallel()
	runProgram(t, clustertest.FindProgram(t, "checkstyle"), append([]string{"-c", "checkstyle.xml"}, sourceFiles...)...)
}

// protobufJar is where Debian's libprotobuf-java has the runtime that matches its protoc.
const protobufJar = "/usr/share/java/protobuf.jar"

func TestGeneratedMessagesCompile(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runProgram(t, clustertest.FindProgram(t, "protoc"), "--proto_path", "../../api", "--java_out", directory, "puckett/v1/store.proto")
	if _, err := os.Stat(protobufJar); err != nil {
		t.Skip(err)
	}
	runProgram(t, clustertest.FindProgram(t, "javac"), "-cp", protobufJar, "-sourcepath", directory, "-d", t.TempDir(),
		filepath.Join(directory, "com/github/puckettrail/puckett/v1/CommitRequest.java"))
}

// service is a running Checkout.
type service struct {
	t   *testing.T
	url string
}

func startService(t *testing.T, classDirectory string, config *clusterfile.Config, holdSeconds int) service {
	credentials, err := config.LoadClientCredentials()
	if err != nil {
		t.Fatal(err)
	}
	return startProcess(t, classDirectory, fmt.Sprint("HOLD_SECONDS=", holdSeconds), "PUCKETT_URL="+config.GetURL(0)+","+config.GetURL(1),
		"PUCKETT_TOKEN="+credentials.Token, "PUCKETT_CA_FILE="+filepath.Join(config.CredentialsDirectory, "ca.pem"))
}

func startProcess(t *testing.T, classDirectory string, environment ...string) service {
	command := exec.CommandContext(t.Context(), clustertest.FindProgram(t, "java"), "-cp", classDirectory, "Checkout")
	command.Env = append(append(os.Environ(), "PORT=0"), environment...)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	line, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		t.Fatalf("the service printed %q: %v", line, err)
	}
	return service{t, strings.TrimSpace(strings.TrimPrefix(line, "listening on "))}
}

// sendRequest returns the status code and the body. It repeats the request after the status 503, as a caller must.
func (s service) sendRequest(requestLine string) string {
	method, path, _ := strings.Cut(requestLine, " ")
	for attemptCount := 1; ; attemptCount++ {
		request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, nil)
		if err != nil {
			return err.Error()
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err.Error()
		}
		body, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil {
			return err.Error()
		}
		if response.StatusCode != http.StatusServiceUnavailable || attemptCount == 5 {
			return fmt.Sprint(response.StatusCode, " ", strings.TrimSuffix(strings.TrimPrefix(string(body), `{"status": "`), "\"}\n"))
		}
	}
}

func (s service) expectResponse(requestLine, expected string) {
	s.t.Helper()
	if actual := s.sendRequest(requestLine); !strings.HasPrefix(actual, expected) {
		s.t.Errorf("%s: %q, expected %q", requestLine, actual, expected)
	}
}

// racePayments sends two payments and a release for each of cartCount carts at once, and each payment twice.
func (s service) racePayments(cartCount int, injectFault func()) (purchaseCount int64) {
	var group sync.WaitGroup
	var count atomic.Int64
	for cart := range cartCount {
		s.expectResponse(fmt.Sprintf("PUT /carts/race%d?train=12&row=1&seats=1", cart), "200 held")
		for payment := range 2 {
			group.Go(func() {
				requestLine := fmt.Sprintf("PUT /carts/race%d/payments/%d?wallet=alice", cart, payment)
				first := s.sendRequest(requestLine)
				if s.expectResponse(requestLine, first); first == "200 purchased" {
					count.Add(1)
				} else if !strings.HasPrefix(first, "410 hold_") {
					s.t.Errorf("%s: %q, expected a purchase or an ended hold", requestLine, first)
				}
			})
		}
		if cart%2 == 0 {
			group.Go(func() { s.sendRequest(fmt.Sprint("DELETE /carts/race", cart)) })
		}
		if cart == cartCount/2 {
			injectFault()
		}
	}
	group.Wait()
	return count.Load()
}

func compileExample(t *testing.T) (classDirectory string) {
	classDirectory = t.TempDir()
	runProgram(t, clustertest.FindProgram(t, "javac"), append([]string{"--release", "17", "-Xlint:all", "-Xdoclint:all,-missing", "-Werror", "-d", classDirectory}, sourceFiles...)...)
	return classDirectory
}

func TestResponseWithoutBodyTimesOut(t *testing.T) {
	t.Parallel()
	stalled := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		select {
		case <-t.Context().Done():
		case <-time.After(time.Minute):
			t.Error("the service has waited a minute for the body of a response")
		}
	}))
	t.Cleanup(stalled.Close)
	s := startProcess(t, compileExample(t), "PUCKETT_URL="+stalled.URL+","+clustertest.Start(t, 1).GetConfig().GetURL(0))
	s.expectResponse("PUT /carts/a?train=12&row=0&seats=1", "404 no such train")
}

func TestCartCanBeReleasedAfterAnAbortedPaymentAndARejectedRelease(t *testing.T) {
	t.Parallel()
	config := clustertest.Start(t, 1).GetConfig()
	store := clienttest.Open(t, config.Path)
	clienttest.Commit(t, store, kv.PutCounter("s/12/0", 2, 0, 2), kv.PutCounter("w/alice", seatPrice, 0, seatPrice))
	s := startProcess(t, compileExample(t), "HOLD_SECONDS=600", "PUCKETT_URL="+config.GetURL(0))
	s.expectResponse("PUT /carts/a?train=12&row=0&seats=1", "200 held")
	if outcome, err := store.ResolveOutcome(t.Context(), "a/pay/1"); outcome.Status != kv.StatusAborted {
		t.Fatalf("the payment is %v (%v), expected aborted", outcome.Status, err)
	}
	s.expectResponse("PUT /carts/a/payments/1?wallet=alice", "410 the payment was cancelled")
	runProgram(t, clustertest.GetExecutable(t), "set-bounds", "s/12/0", "--max", "1", "--cluster", config.Path)
	s.expectResponse("DELETE /carts/a", "409 above_maximum")
	runProgram(t, clustertest.GetExecutable(t), "set-bounds", "s/12/0", "--max", "2", "--cluster", config.Path)
	s.expectResponse("DELETE /carts/a", "200 released")
}

func TestCheckout(t *testing.T) {
	t.Parallel()
	classDirectory := compileExample(t)
	testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 2, ForceTLS: true})
	config := testCluster.GetConfig()
	runProgram(t, clustertest.GetExecutable(t), "import", "../checkout/data.csv", "--cluster", config.Path)

	shortHolds := startService(t, classDirectory, config, 1)
	for shortHolds.sendRequest("PUT /carts/late?train=12&row=1&seats=9") == "200 held" {
		time.Sleep(100 * time.Millisecond)
	}
	shortHolds.expectResponse("PUT /carts/late/payments/1?wallet=alice", "410 hold_expired")

	s, cart := startService(t, classDirectory, config, 600), client.NewTransactionID()
	upperCaseCart := strings.ToUpper(client.NewTransactionID())
	for _, step := range [][2]string{
		{"PUT /carts/a?train=12&row=0&seats=2", "200 held"},
		{"PUT /carts/a?train=12&row=0&seats=2", "200 held"},
		{"PUT /carts/a?train=12&row=0&seats=1", "422"},
		{"PUT /carts/b?train=12&row=0&seats=1", "409 sold out"},
		{"PUT /carts/b/payments/1?wallet=alice", "404 no such cart"},
		{"PUT /carts/a/payments/1?wallet=bob", "402 insufficient funds"},
		{"PUT /carts/a/payments/2?wallet=carol", "404 no such wallet"},
		{"DELETE /carts/a", "200 released"},
		{"DELETE /carts/a", "200 released"},
		{"PUT /carts/a?train=12&row=0&seats=2", "410 hold_released"},
		{"DELETE /carts/delayed", "404 no such cart"},
		{"PUT /carts/delayed?train=12&row=0&seats=2", "410 the cart was cancelled"},
		{"PUT /carts/c?train=13&row=0&seats=1", "404 no such train"},
		{"PUT /carts/d?train=12&row=0&seats=-1", "400"},
		{"PUT /carts/d%22?train=12&row=0&seats=1", "400"},
		{"PUT /carts/" + upperCaseCart + "?train=12&row=0&seats=2", "200 held"},
		{"DELETE /carts/" + upperCaseCart, "200 released"},
		{"PUT /carts/" + cart + "?train=12&row=0&seats=2", "200 held"},
		{"PUT /carts/" + cart + "/payments/1?wallet=alice", "200 purchased"},
		{"PUT /carts/" + cart + "/payments/2?wallet=alice", "410 hold_confirmed"},
		{"DELETE /carts/" + cart, "410 hold_confirmed"},
	} {
		s.expectResponse(step[0], step[1])
	}
	// Both the hold and the wallet fail, and the payment's ID selects the shard that reports first.
	for payment := 3; payment < 20; payment++ {
		s.expectResponse(fmt.Sprintf("PUT /carts/a/payments/%d?wallet=bob", payment), "410 hold_released")
		s.expectResponse(fmt.Sprintf("PUT /carts/%s/payments/%d?wallet=carol", cart, payment), "410 hold_confirmed")
	}
	store := clienttest.Open(t, config.Path)
	clienttest.Commit(t, store, kv.Delete("amount/"+cart))
	s.expectResponse("PUT /carts/"+cart+"/payments/1?wallet=alice", "200 purchased")
	for _, id := range []string{client.DeriveTransactionID(cart, "pay/1"), client.DeriveTransactionID(upperCaseCart, "hold")} {
		if outcome, err := store.GetOutcome(t.Context(), id); outcome.Status != kv.StatusCommitted {
			t.Errorf("ID %q, which the Go SDK derives, is %v (%v), expected committed", id, outcome.Status, err)
		}
	}

	const cartCount = 30
	purchaseCount := s.racePayments(cartCount, func() {
		if err := testCluster.Kill(0); err != nil {
			t.Error(err)
		}
	})
	result, err := store.Read(t.Context(), "s/12/1", "w/alice")
	if err != nil || purchaseCount < cartCount/2 || result.Rows[0].Counter != 500-purchaseCount || result.Rows[1].Counter != 100_000-(2+purchaseCount)*seatPrice {
		t.Errorf("seats and wallet are %+v (%v) after %d purchases of %d carts", result.Rows, err, purchaseCount, cartCount)
	}
}
