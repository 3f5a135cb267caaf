package api

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
	"github.com/puckett-rail/puckett/kv"
)

// earlyContentTypes can get an early refusal. A fixed list bounds Service.earlyRefusals.
var earlyContentTypes = []string{
	"application/grpc", "application/grpc+proto", "application/grpc+json", "application/proto", "application/json", "application/json; charset=utf-8",
}

var grpcTimeoutUnits = map[byte]time.Duration{
	'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
}

// earlyRefusalKey has all that the encoding of a refusal depends on.
type earlyRefusalKey struct {
	isCommit    bool
	contentType string
	retryDelay  time.Duration
}

// ParseEarlyTimeout returns the timeout of a unary call, or false if its headers allow no early refusal.
func ParseEarlyTimeout(header http.Header) (timeout time.Duration, isRefusable bool) {
	if !slices.Contains(earlyContentTypes, header.Get("Content-Type")) || header.Get("Expect") != "" {
		return 0, false
	}
	text, unit := header.Get("Connect-Timeout-Ms"), time.Millisecond
	if grpcText := header.Get("Grpc-Timeout"); grpcText != "" {
		text, unit = grpcText[:len(grpcText)-1], grpcTimeoutUnits[grpcText[len(grpcText)-1]]
	} else if text == "" {
		return session.DefaultTimeout, true
	}
	count, err := strconv.ParseUint(text, 10, 64)
	return time.Duration(min(float64(count)*float64(unit), float64(maxCallTimeout))), err == nil && unit != 0
}

// RefuseEarly counts a call for which ParseEarlyTimeout has returned timeout, and returns the refusal that its handler
// would send after sendDelay. retryDelay must have few distinct values.
func (s *Service) RefuseEarly(request *http.Request, timeout, retryDelay, sendDelay time.Duration) *httpserver.EarlyResponse {
	procedure := request.URL.Path
	key := earlyRefusalKey{procedure == puckettv1connect.StoreServiceCommitProcedure, request.Header.Get("Content-Type"), retryDelay}
	if key.isCommit {
		s.reportRefusal(cmp.Or(timeout-timeout/responseTimeDivisor, 1))
		s.metrics.callDuration.WithLabelValues(path.Base(procedure), kv.StatusRefused.String()).Observe(sendDelay.Seconds())
	}
	response, found := s.earlyRefusals.Load(key)
	if !found {
		response, _ = s.earlyRefusals.LoadOrStore(key, recordRefusal(key))
	}
	return response.(*httpserver.EarlyResponse)
}

func recordRefusal(key earlyRefusalKey) *httpserver.EarlyResponse {
	const procedure = puckettv1connect.StoreServiceCommitProcedure
	handler := connect.NewUnaryHandlerSimple(procedure, func(context.Context, *emptypb.Empty) (*puckettv1.Outcome, error) {
		refusal := client.RefusedError{Reason: kv.RefusalOverloaded, RetryAfter: key.retryDelay}
		if key.isCommit {
			return encodeOutcome(new(session.NewRefusedOutcome(refusal, false)), nil), nil
		}
		return nil, convertError(&refusal)
	}, codecOptions)
	return httpserver.RecordEarlyResponse(handler, &http.Request{
		Method: http.MethodPost, URL: &url.URL{Path: procedure}, ProtoMajor: 2, Header: http.Header{"Content-Type": {key.contentType}},
		Body: io.NopCloser(bytes.NewReader(encodeEmptyRequest(key.contentType))),
	})
}
