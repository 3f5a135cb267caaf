package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/disk/diskfault"
)

// The administrative paths. All start with PathPrefix but HealthPath and ReadyPath, which package server serves.
const (
	PathPrefix = "/admin/"
	// HealthPath answers 200 while the process runs, even if its disk is stalled: a restart would not help.
	HealthPath = "/healthz"
	// ReadyPath answers 200 if Status.IsReady, and otherwise 503.
	ReadyPath = "/readyz"
	// StatusPath answers a Status. Below PathPrefix, a reader may need only it, PlacementPath and CredentialsPath.
	StatusPath = PathPrefix + "status"

	digestPath           = PathPrefix + "digest"
	forceRejoinPath      = PathPrefix + "force-rejoin"
	faultsPath           = PathPrefix + "faults"
	resetConnectionsPath = PathPrefix + "faults/reset-connections"
	powerLossPath        = PathPrefix + "faults/power-loss"
	profilePath          = PathPrefix + "debug/pprof/"
)

const maxRequestBytes = 1 << 20

// Node is the administrative interface of one node. Client implements it over HTTP.
type Node interface {
	Mover
	// GetStatus returns the node's current state.
	GetStatus(ctx context.Context) (Status, error)
	// GetDigest reads the whole applied state of the replica.
	GetDigest(ctx context.Context) (Digest, error)
	// ForceRejoin makes a replica that waits for an absent peer trust its own disk. If the disk
	// lost acknowledged entries, committed transactions can be lost.
	ForceRejoin(ctx context.Context) error
	// RetirePeer makes the replica ignore the earlier instances of a peer that it has excluded. The report is zero until that is durable.
	RetirePeer(ctx context.Context, retirement Retirement) (replica.RetirementReport, error)
	// FinalizeFormat durably activates a format in the data directory and the cluster directory. It is idempotent.
	FinalizeFormat(ctx context.Context, finalization Finalization) error
	// ExecuteShardCommand has a leader log a step of a migration or of a change of the shard count. Only Status.Shard shows its effect.
	ExecuteShardCommand(ctx context.Context, command ShardCommand) error
	// SetFaults replaces all injected faults.
	SetFaults(ctx context.Context, faults Faults) error
	// ResetConnections closes all connections of the binary port.
	ResetConnections(ctx context.Context) error
	// CutPower discards all unsynced writes, tears the next log write, and blocks all further disk
	// access. The caller then kills the process and removes its restart marker.
	CutPower(ctx context.Context) (diskfault.PowerLoss, error)
}

// NewHandler returns the handler for PathPrefix. Profiles are below /admin/debug/pprof/.
func NewHandler(node Node) http.Handler {
	mux := NewProfileHandler()
	addMoveRoutes(mux, node)
	mux.Handle("GET "+StatusPath, serveQuery(node.GetStatus))
	mux.Handle("GET "+digestPath, serveQuery(node.GetDigest))
	mux.Handle("POST "+forceRejoinPath, serveCommand(node.ForceRejoin))
	mux.Handle("POST "+retirePath, serveRetirement(node))
	mux.Handle("POST "+FinalizePath, serveCommandWithBody(node.FinalizeFormat))
	mux.Handle("POST "+shardCommandPath, serveCommandWithBody(node.ExecuteShardCommand))
	mux.Handle("PUT "+faultsPath, serveCommandWithBody(node.SetFaults))
	mux.Handle("POST "+resetConnectionsPath, serveCommand(node.ResetConnections))
	mux.Handle("POST "+powerLossPath, serveQuery(node.CutPower))
	return mux
}

// NewProfileHandler returns the part of NewHandler that serves the profiles.
func NewProfileHandler() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET "+profilePath, http.StripPrefix("/admin", http.HandlerFunc(pprof.Index)))
	mux.HandleFunc("GET "+profilePath+"profile", pprof.Profile)
	mux.HandleFunc("GET "+profilePath+"trace", pprof.Trace)
	return mux
}

func serveQuery[T any](query func(context.Context) (T, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		result, err := query(request.Context())
		if err != nil {
			writeError(writer, err)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(result) // Fails only if the caller has disconnected.
	}
}

func serveCommand(command func(context.Context) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := command(request.Context()); err != nil {
			writeError(writer, err)
			return
		}
		_, _ = fmt.Fprintln(writer, "ok") // Fails only if the caller has disconnected.
	}
}

// serveWithBody decodes the JSON body of a request, and serves the handler that getHandler returns for it.
func serveWithBody[T any](getHandler func(T) http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
		decoder.DisallowUnknownFields()
		var body T
		if err := decoder.Decode(&body); err != nil {
			http.Error(writer, "decode request body: "+err.Error(), http.StatusBadRequest)
			return
		}
		getHandler(body)(writer, request)
	}
}

func serveCommandWithBody[T any](command func(context.Context, T) error) http.HandlerFunc {
	return serveWithBody(func(body T) http.HandlerFunc {
		return serveCommand(func(ctx context.Context) error { return command(ctx, body) })
	})
}

func writeError(writer http.ResponseWriter, err error) {
	statusCode := http.StatusServiceUnavailable
	if errors.Is(err, ErrFaultInjectionDisabled) {
		statusCode = http.StatusNotImplemented
	}
	http.Error(writer, fileutil.ResolveDescriptorPaths(err.Error()), statusCode)
}
