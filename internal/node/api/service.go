// Package api is the public API, as gRPC and HTTP/JSON. Its handlers forward each call through the Go SDK.
//
// A new method needs a handler and a row of Service.ListRoutes.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/feedserver"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

const (
	// maxCallTimeout caps the deadline that a caller asks for.
	maxCallTimeout = time.Minute
	// responseTimeDivisor reserves a tenth of the caller's deadline for the response, so that the
	// caller sees refused or unknown instead of its own timeout.
	responseTimeDivisor = 10
	// maxForwardedBytes limits the memory of the calls that the SDK client has not finished. Large
	// requests take half of it at most, so they cannot cause the refusal of small ones.
	maxForwardedBytes = 3 * admission.MaxLargeMessageBytes
)

// Config describes a Service.
type Config struct {
	// Monitor has the last valid content of the cluster file.
	Monitor     *monitor.Monitor
	Credentials *pki.Credentials
	// Logger receives the audit entries, and those of slow transactions.
	Logger *slog.Logger
	// LoopCount is as in client.Config.
	LoopCount int
	IsGateway bool
}

// Service has the state of the API's handlers.
type Service struct {
	config Config
	// refreshTime is when ListNodes last asked the nodes for moves, in Unix milliseconds.
	refreshTime   atomic.Int64
	metrics       *callMetrics
	feeds         *feedserver.Server
	watchUpdates  updateCache
	excess        excessBudget
	issuedPages   issuedPageSet
	deletionPacer deletionPacer
	// earlyRefusals maps an earlyRefusalKey to its *httpserver.EarlyResponse.
	earlyRefusals sync.Map
	// draining ends at EndStreams.
	draining      context.Context
	beginDraining context.CancelFunc

	mutex sync.Mutex
	// client is nil until it has been opened.
	client   *client.Client
	isClosed bool
}

// workTimeoutHeader limits the time until a call's response begins, in milliseconds. The deadline also covers its transfer.
const workTimeoutHeader = "Puckett-Timeout-Ms"

// NewService returns a service. Close must follow.
func NewService(config Config) *Service {
	s := &Service{config: config, metrics: newCallMetrics(), feeds: feedserver.New(computeCallTimeout)}
	s.draining, s.beginDraining = context.WithCancel(context.Background())
	config.Monitor.ListKnownMoves = s.listAnnouncedMoves
	// The cluster file may later be edited or replaced. After a failure, each call tries again and reports the error.
	_, _ = s.GetClient()
	return s
}

// EndStreams makes each stream end once it has sent the results of the requests that it has started.
func (s *Service) EndStreams() { s.beginDraining() }

type workDeadlineKey struct{}

// attachWorkDeadline starts the timeout of workTimeoutHeader, so that all waits of the call share it.
func attachWorkDeadline(ctx context.Context, header http.Header) context.Context {
	if text := header.Get(workTimeoutHeader); text != "" {
		if milliseconds, err := strconv.ParseUint(text, 10, 32); err == nil {
			return context.WithValue(ctx, workDeadlineKey{}, time.Now().Add(time.Duration(milliseconds)*time.Millisecond))
		}
	}
	return ctx
}

// computeCallTimeout returns the SDK's timeout for the deadline of ctx, or 0 if there is none.
func computeCallTimeout(ctx context.Context) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return 0
	}
	if workDeadline, found := ctx.Value(workDeadlineKey{}).(time.Time); found && workDeadline.Before(deadline) {
		deadline = workDeadline
	}
	remaining := time.Until(deadline)
	return cmp.Or(min(remaining-remaining/responseTimeDivisor, maxCallTimeout), -1)
}

// GetClient returns the SDK client, and opens it if necessary.
func (s *Service) GetClient() (*client.Client, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, client.ErrClosed
	}
	if s.client == nil {
		config := client.Config{TokenFile: s.config.Credentials.TokenPath, LoopCount: s.config.LoopCount, MaxQueuedBytes: maxForwardedBytes, IsGateway: true, Logger: s.config.Logger}
		if s.config.Credentials.DialTLS != nil {
			config.GetNodeCertificate = s.config.Credentials.DialTLS.GetClientCertificate
		}
		var err error
		if s.client, err = client.Open(s.config.Monitor.GetConfig().Path, config); err != nil {
			return nil, err
		}
	}
	return s.client, nil
}

// Close ends the calls in progress as refused or unknown, and refuses later ones.
func (s *Service) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.client != nil && !s.isClosed {
		s.client.Close()
	}
	s.isClosed = true
}

// getCallClient returns the SDK client with the timeout of the call of ctx.
func (s *Service) getCallClient(ctx context.Context, minTimestamp uint64) (*client.Client, error) {
	store, err := s.GetClient()
	if err != nil {
		return nil, err
	}
	return store.WithOptions(client.CallOptions{Timeout: computeCallTimeout(ctx), MinTimestamp: minTimestamp}), nil
}
