package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/controller"
	"github.com/puckett-rail/puckett/kv"
)

// The paths of an agent. A document is in the form of catalog.Document.Encode.
const (
	statusPath = "/agent/status"
	// cachePath is the agent's own document. Before the adoption it describes the host's files.
	cachePath = "/agent/cache"
	// publicPath is the part of that document which a reader may see.
	publicPath = "/agent/public"
	// catalogPath is the catalog.Store.
	catalogPath = "/agent/catalog"
	preparePath = "/agent/prepare-catalog"
	recoverPath = "/agent/recover-catalog"
	promisePath = "/agent/promise"
	restartPath = "/agent/restart"
	joinPath    = "/agent/join"
)

const (
	// readTimeout limits a request, so that a caller without credentials cannot keep a connection.
	readTimeout = 10 * time.Second
	// storeTimeout limits a call of the catalog on behalf of a command, which then repeats it.
	storeTimeout = 5 * time.Second
	// maxSmallRequestBytes limits every request but those with a document.
	maxSmallRequestBytes = 4 << 10
	// maxConnectionCount keeps descriptors free for the start of nodes. Each agent and gateway needs about one connection.
	maxConnectionCount = 1024
)

// Status describes an agent.
type Status struct {
	ClusterID string         `json:"cluster_id"`
	HostID    catalog.HostID `json:"host_id"`
	Address   string         `json:"address"`
	// Directory is the real path of the agent's cluster directory.
	Directory string `json:"directory"`
	// Version is that of the cached document, and zero before the adoption.
	Version catalog.Version `json:"version"`
	// CatalogID is the cluster ID of that document's catalog. An earlier build omits it.
	CatalogID clusterfile.ID `json:"catalog_id,omitzero"`
	// ReplacedEpoch precedes the epoch that the agent has promised to a recovery. It is 0 once the agent has the document of that epoch.
	ReplacedEpoch uint64 `json:"replaced_epoch,omitempty"`
	controller.HostStatus
	// UnmanagedInstances must run on the host, but have no process that the agent could restart.
	UnmanagedInstances []catalog.InstanceID `json:"unmanaged_instances,omitempty"`
	// Report is set by the agent that runs the controller.
	Report *controller.Report `json:"report,omitempty"`
	Builds HostBuilds         `json:"builds"`
	// Backup is set by the agent that writes the continuous backup.
	Backup   *BackupStatus `json:"backup,omitempty"`
	Problems []string      `json:"problems,omitempty"`
}

// route is one operation of the API. Its handler gets the request's body, and returns that of the response.
type route struct {
	pattern         string
	role            wire.Role
	maxRequestBytes int64
	handle          func(ctx context.Context, body []byte) ([]byte, error)
}

func (a *agent) listRoutes() []route {
	return []route{
		{"GET " + statusPath, wire.RoleRead, 0, func(context.Context, []byte) ([]byte, error) { return json.Marshal(a.getStatus()) }},
		{"GET " + admin.ManagementPath, wire.RoleRead, 0, a.serveManagement},
		{"GET " + targetsPath, wire.RoleRead, 0, a.listTargets},
		{"GET " + publicPath, wire.RoleRead, 0, encodeResult(a.getPublicDocument)},
		{"GET " + cachePath, wire.RoleAdmin, 0, encodeResult(a.getCachedDocument)},
		{"PUT " + cachePath, wire.RoleAdmin, catalog.MaxEncodedBytes, decodeArgument(a.requireNodeKey(func(_ context.Context, document *catalog.Document) error { return a.applyDocument(document) }))},
		{"POST " + recoverPath, wire.RoleAdmin, 2 * catalog.MaxEncodedBytes, a.serveRecovery},
		{"POST " + promisePath, wire.RoleAdmin, maxSmallRequestBytes, a.servePromise},
		{"GET " + catalogPath, wire.RoleAdmin, 0, encodeResult(a.loadCatalog)},
		{"PUT " + catalogPath, wire.RoleAdmin, catalog.MaxEncodedBytes + maxSmallRequestBytes, a.serveChange},
		{"POST " + preparePath, wire.RoleAdmin, catalog.MaxEncodedBytes, decodeArgument(a.requireNodeKey(a.prepareCatalog))},
		{"POST " + backupPartPath, wire.RoleAdmin, maxSmallRequestBytes, a.serveBackupPart},
		{"POST " + joinPath, wire.RoleNone, maxSmallRequestBytes, a.admitHost},
		{"POST " + restartPath, wire.RoleAdmin, maxSmallRequestBytes, func(ctx context.Context, body []byte) ([]byte, error) {
			var id catalog.InstanceID
			if err := json.Unmarshal(body, &id); err != nil {
				return nil, err
			}
			return nil, a.restartNode(ctx, id)
		}},
	}
}

// previousVotersParameter is the query parameter that adds catalog.Document.PreviousVoters to a response, which is otherwise one JSON value.
const previousVotersParameter = "previous_voters"

// previousVotersKey is the context key of a bool, which is true if the request has previousVotersParameter.
type previousVotersKey struct{}

func encodeResult(query func(context.Context) (*catalog.Document, error)) func(context.Context, []byte) ([]byte, error) {
	return func(ctx context.Context, _ []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		document, err := query(ctx)
		if err != nil {
			return nil, err
		} else if ctx.Value(previousVotersKey{}) != true {
			return document.EncodeConfirmed()
		}
		return document.Encode()
	}
}

func decodeArgument(command func(context.Context, *catalog.Document) error) func(context.Context, []byte) ([]byte, error) {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		document, err := catalog.Decode(body)
		if err != nil {
			return nil, err
		}
		return nil, command(ctx, document)
	}
}

// serveAPI returns when ctx ends.
func (a *agent) serveAPI(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	for _, route := range a.listRoutes() {
		mux.Handle(route.pattern, a.requireRole(route.role, &route))
	}
	mux.HandleFunc("GET "+admin.HealthPath, serveHealth)
	mux.HandleFunc("GET "+admin.ReadyPath, a.serveReadiness)
	mux.Handle("GET "+metricsPath, a.requireRole(wire.RoleRead, a.newMetricsHandler()))
	server := httpserver.New(httpserver.Config{
		Handler: http.NewCrossOriginProtection().Handler(mux), TLS: a.credentials.ListenTLS, Logger: a.Logger, MaxConnectionCount: maxConnectionCount,
	})
	defer context.AfterFunc(ctx, func() { _ = server.Shutdown(ctx, func() {}) })() // The process ends anyway.
	if err := server.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serve the agent's port: %w", err)
	}
	return nil
}

// requireRole also writes the audit log.
func (a *agent) requireRole(role wire.Role, handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		caller := a.authenticateCaller(request)
		if err := a.auditRequest(caller, role, request); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		if role != wire.RoleNone && (caller == nil || caller.Role < role) {
			http.Error(writer, fmt.Sprintf("%s needs a token with the role %s", request.Pattern, tokens.RoleNames[role]), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, caller)))
	}
}

// auditRequest logs a change that needs the admin role. It limits the entries of a token with a lower one, which could otherwise fill the log.
func (a *agent) auditRequest(caller *tokens.Identity, role wire.Role, request *http.Request) error {
	if caller == nil || role != wire.RoleAdmin || request.Method == http.MethodGet {
		return nil
	}
	isAllowed := caller.Role >= role
	if !isAllowed && !a.denials.AllowEntry(caller.Name) {
		return nil
	}
	return admin.AuditRequest(a.Logger, caller, request.Pattern, request.RemoteAddr, isAllowed)
}

func (r *route) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// Unlike the server's ReadTimeout, this deadline does not end the context of a long call.
	responseController := http.NewResponseController(writer)
	err := responseController.SetReadDeadline(time.Now().Add(readTimeout))
	body, readErr := io.ReadAll(http.MaxBytesReader(writer, request.Body, r.maxRequestBytes))
	if err = errors.Join(err, readErr); err != nil {
		http.Error(writer, "read the request: "+err.Error(), http.StatusBadRequest)
		return
	}
	_ = responseController.SetReadDeadline(time.Time{}) // The first call has succeeded.
	ctx := context.WithValue(request.Context(), previousVotersKey{}, request.URL.Query().Has(previousVotersParameter))
	switch response, err := r.handle(ctx, body); {
	case errors.Is(err, catalog.ErrConflict):
		http.Error(writer, err.Error(), http.StatusConflict)
	case errors.Is(err, catalog.ErrInvalidInvitation), errors.Is(err, errNeedsNodeKey), errors.Is(err, errTokenRevoked), isRefusal(err):
		http.Error(writer, err.Error(), http.StatusForbidden)
	case errors.Is(err, kv.ErrInvalid):
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(response) // Fails only if the caller has disconnected.
	}
}

// authenticateCaller returns nil for an unknown caller. Without TLS that is a web page whose own name resolves to loopback.
func (a *agent) authenticateCaller(request *http.Request) *tokens.Identity {
	if request.TLS == nil {
		if host, _, err := net.SplitHostPort(request.Host); err != nil || !clusterfile.IsLoopback(host) {
			return nil
		}
	} else if len(request.TLS.PeerCertificates) > 0 {
		return tokens.NodeIdentity
	}
	return a.credentials.AuthenticateToken(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
}

func (a *agent) getStatus() Status {
	status := Status{ClusterID: a.files.ClusterID, HostID: a.hostID, Address: a.address, Report: a.report.Load(), Builds: a.builds.getBuilds(), Problems: a.problems.listMessages()}
	status.Directory, status.Backup = datadir.FindRealPath(string(a.directory)), a.backup.getStatus()
	current := a.current.Load()
	if current == nil {
		return status
	}
	// This follows the read of current, so a promise that the status lacks returns that document or a later one.
	if promisedEpoch := a.promisedEpoch.Load(); promisedEpoch > current.Version.Epoch {
		status.ReplacedEpoch = promisedEpoch - 1
	}
	status.Version, status.CatalogID, status.OutdatedInstances = current.Version, current.Catalog.ClusterID, a.listOutdatedInstances(current)
	status.UnmanagedInstances = current.listUnmanagedInstances()
	if deleted := a.deletedInstances.Load(); deleted != nil {
		status.DeletedInstances = *deleted
	}
	var err error
	if status.FreeBytes, status.TotalBytes, err = measureDiskSpace(current.configs[catalog.DataGroup]); err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	return status
}

func (a *agent) getCachedDocument(context.Context) (*catalog.Document, error) {
	if current := a.current.Load(); current != nil {
		return current.Document, nil
	}
	return a.describeFiles()
}

// prepareCatalog initializes this host's directories of the catalog of document. It fails once the host knows that
// catalog, because an absent directory is then a lost disk. So it precedes the first PUT of document to any agent.
func (a *agent) prepareCatalog(_ context.Context, document *catalog.Document) error {
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	host := document.FindHost(a.hostID)
	if current := a.current.Load(); host == nil || !document.IsManaged() || current != nil && document.Version.Epoch <= current.Version.Epoch {
		return fmt.Errorf("the document of epoch %d has no new catalog for host %s", document.Version.Epoch, a.address)
	}
	if a.current.Load() != nil && a.promisedEpoch.Load() < document.Version.Epoch {
		return errRecoveryWithoutPromise
	}
	dataConfig, err := document.BuildConfig(catalog.DataGroup, host, string(a.directory))
	if err != nil {
		return err
	}
	// A later format than that of the data would exclude the nodes of the previous release. A replica follows that of its peers.
	dataFormat, err := dataConfig.LoadActiveFormat()
	if err != nil {
		return err
	}
	config, err := document.BuildConfig(catalog.CatalogGroup, host, string(a.directory))
	if err != nil {
		return err
	}
	return cluster.InitializeHostDirectories(config, host.Address, max(format.PreviousVersion, dataFormat, document.Release.ActiveFormat))
}
