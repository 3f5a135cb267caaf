package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/batchconn"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
)

// earlyResponseDetector is an HTTP client that adds clusterID to each request. Only net/http's responses have a Date header.
type earlyResponseDetector struct {
	client    *http.Client
	clusterID string
	isEarly   atomic.Bool
}

func (d *earlyResponseDetector) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Puckett-Cluster-Id", d.clusterID)
	response, err := d.client.Do(request)
	d.isEarly.Store(err == nil && response.Header.Get("Date") == "")
	return response, err
}

// fillUnaryClass starts uploads that no eviction can end, until ctx does.
func (c *isolationCluster) fillUnaryClass(ctx context.Context, handler http.Handler, url string) {
	for range admission.MaxClassBytes / admission.CallOverheadBytes {
		bodyReader, bodyWriter := io.Pipe()
		context.AfterFunc(ctx, func() { bodyWriter.CloseWithError(ctx.Err()) })
		request := httptest.NewRequestWithContext(httpserver.AttachConnection(ctx, &httpserver.Connection{Conn: batchconn.New(nil)}), http.MethodPost, url, bodyReader)
		request.Header.Set("Content-Type", "application/json")
		go handler.ServeHTTP(httptest.NewRecorder(), request)
		_, err := bodyWriter.Write([]byte("{")) // The server reads the body after it has reserved the memory.
		c.requireNoError(err)
	}
}

func TestFullServerRefusesUnaryCallsWithoutAHandler(t *testing.T) {
	c := startIsolationCluster(t)
	s, url := c.startLocalServer()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	uploading, endUploads := context.WithCancel(ctx)
	defer endUploads()
	c.fillUnaryClass(uploading, s, url+servicePath+"Commit")
	httpClient, _ := c.newGRPCClient()
	detector := &earlyResponseDetector{client: httpClient}
	// Only a call that closely follows a handler's refusal is refused early.
	repeatUntilEarly := func(sendCall func() error) {
		t.Helper()
		for detector.isEarly.Store(false); !detector.isEarly.Load(); {
			c.requireNoError(sendCall())
		}
	}
	commit := &puckettv1.CommitRequest{TransactionId: "early", Operations: []*puckettv1.Operation{{Kind: &puckettv1.Operation_Delete{Delete: &puckettv1.Delete{Key: "key"}}}}}
	var store puckettv1connect.StoreServiceClient
	for name, option := range map[string]connect.ClientOption{"gRPC": connect.WithGRPC(), "JSON": connect.WithProtoJSON(), "protobuf": connect.WithClientOptions()} {
		store = puckettv1connect.NewStoreServiceClient(detector, url, option)
		repeatUntilEarly(func() error {
			if outcome, err := store.Commit(ctx, commit); outcome.GetRefusal() != puckettv1.RefusalReason_overloaded || outcome.GetRetryAfter().AsDuration() <= 0 {
				return errors.Join(fmt.Errorf("%s commit: outcome %v, expected overloaded with a retry delay", name, outcome), err)
			}
			return nil
		})
		repeatUntilEarly(func() error {
			_, err := store.Read(ctx, &puckettv1.ReadRequest{Keys: []string{"key"}})
			if refusal, isConnectError := errors.AsType[*connect.Error](err); !isConnectError || refusal.Code() != connect.CodeUnavailable ||
				refusal.Meta().Get("Retry-After") != "1" || len(refusal.Details()) != 1 {
				return errors.Join(fmt.Errorf("%s read: expected unavailable with Retry-After and a detail", name), err)
			}
			return nil
		})
		detector.clusterID = "other"
		if _, err := store.Commit(ctx, commit); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("%s commit for another cluster: error %v, expected failed_precondition", name, err)
		}
		detector.clusterID = ""
	}
	endUploads()
	c.requireNoError(retry.RunUntilSuccess(ctx, 10*time.Millisecond, func() error {
		if outcome, err := store.Commit(ctx, commit); outcome.GetStatus() != puckettv1.Status_committed {
			return errors.Join(fmt.Errorf("outcome %v after the overload, expected committed", outcome), err)
		}
		return nil
	}))
}
