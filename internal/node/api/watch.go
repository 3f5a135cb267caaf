package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// maxWatchRequestBytes holds a prefix of kv.MaxKeyBytes in which JSON escapes every byte.
	maxWatchRequestBytes = 8 * kv.MaxKeyBytes
	clusterIDLength      = 16
)

// positionPattern matches a client.WatchUpdate.Position: the cluster's ID, the version of a migrated slot, and the state of its shard.
var positionPattern = regexp.MustCompile(`^(?i:[0-9a-f]{16}(v[0-9a-f]{8})?[0-9a-f]{24})$`)

// newWatchHandler serves Watch as a stream of gRPC or Connect, and for plain JSON as one update on each line.
func newWatchHandler(s *Service, procedure string) http.Handler {
	serveStream := func(ctx context.Context, request *puckettv1.WatchRequest, stream *connect.ServerStream[sharedMessage]) error {
		isJSON := strings.Contains(stream.Conn().RequestHeader().Get("Content-Type"), "json")
		return s.serveWatch(ctx, request, isJSON, stream.Send)
	}
	streamHandler := connect.NewServerStreamHandlerSimple(procedure, serveStream, codecOptions, connect.WithReadMaxBytes(maxWatchRequestBytes))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := admission.GetCall(request.Context()).OpenServerStream(); err != nil {
			_ = errorWriter.Write(writer, request, convertError(err)) // It fails only if the client has disconnected.
		} else if strings.HasPrefix(request.Header.Get("Content-Type"), "application/json") {
			s.serveWatchLines(writer, request)
		} else {
			streamHandler.ServeHTTP(writer, request)
		}
	})
}

// serveWatchLines reports an error before the first update as a unary call does, and a later one as a last line {"error": ...}.
func (s *Service) serveWatchLines(writer http.ResponseWriter, request *http.Request) {
	var message puckettv1.WatchRequest
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxWatchRequestBytes))
	if err == nil {
		err = strictJSONCodec("json").Unmarshal(body, &message)
	}
	if err != nil {
		_ = errorWriter.Write(writer, request, convertReceiveError(err))
		return
	}
	hasBegun, call := false, admission.GetCall(request.Context())
	writeLine := func(line *sharedMessage) error {
		if !hasBegun {
			hasBegun = true
			writer.Header().Set("Content-Type", "application/x-ndjson")
		}
		_, lineErr := writer.Write(*line)
		_, endErr := io.WriteString(writer, "\n")
		return cmp.Or(lineErr, endErr, call.FlushError())
	}
	// These writes fail only if the client has disconnected.
	if err = s.serveWatch(request.Context(), &message, true, writeLine); !hasBegun {
		_ = errorWriter.Write(writer, request, err)
	} else if failure, isFailure := errors.AsType[*connect.Error](err); isFailure {
		line, _ := json.Marshal(map[string]map[string]string{"error": {"code": failure.Code().String(), "message": failure.Message()}})
		_ = writeLine(new(sharedMessage(line)))
	}
}

// serveWatch passes send each update, in the encoding that isJSON selects. Its result is never nil.
func (s *Service) serveWatch(callContext context.Context, request *puckettv1.WatchRequest, isJSON bool, send func(*sharedMessage) error) error {
	defer httpserver.CountLongStream(callContext)()
	call, validity := admission.GetCall(callContext), GetCaller(callContext).Validity
	// The server's ReadTimeout would end the stream. This fails only for a closed connection.
	_ = http.NewResponseController(call).SetReadDeadline(time.Time{})
	ctx, cancel := context.WithCancel(callContext)
	defer cancel()
	defer context.AfterFunc(s.draining, cancel)()
	defer context.AfterFunc(validity, cancel)()
	err := s.forwardUpdates(ctx, request, func(update *client.WatchUpdate) (bool, error) {
		encoder := s.watchUpdates.getEncoder(update, isJSON)
		return call.SendUpdate(encoder.getMaxBytes(), func() error {
			message, err := encoder.encodeMessage()
			if err != nil {
				return err
			}
			return send(message)
		})
	})
	switch {
	case s.draining.Err() != nil:
		return connect.NewError(connect.CodeUnavailable, errors.New("the server is shutting down; watch again at another one"))
	case validity.Err() != nil:
		return connect.NewError(connect.CodeUnauthenticated, errors.New("the token has been revoked; watch again with another one"))
	default:
		return convertError(err)
	}
}

// forwardUpdates passes send the updates from the first reset that has reached request.MinPosition, until either fails.
func (s *Service) forwardUpdates(ctx context.Context, request *puckettv1.WatchRequest, send func(*client.WatchUpdate) (isSent bool, _ error)) error {
	minPosition := request.MinPosition
	if minPosition != "" && !positionPattern.MatchString(minPosition) {
		return fmt.Errorf("%w: min_position %.50q is malformed, expected the position of an update", kv.ErrInvalid, minPosition)
	}
	store, err := s.getCallClient(ctx, 0)
	if err != nil {
		return err
	}
	if minPosition != "" && minPosition[:clusterIDLength] != fmt.Sprintf("%016x", store.GetClusterID()) {
		minPosition = "" // The reader continues at a restored cluster.
	}
	deadline := time.Now().Add(client.DefaultTimeout)
	return store.OfferUpdates(ctx, request.Prefix, func(update *client.WatchUpdate) (bool, error) {
		switch {
		case update.Position >= minPosition:
			return send(update)
		case time.Now().After(deadline):
			return false, fmt.Errorf("the watch is at position %s, below min_position %s: %w", update.Position, minPosition, &client.RefusedError{Reason: kv.RefusalUnavailable})
		default:
			return false, nil
		}
	})
}
