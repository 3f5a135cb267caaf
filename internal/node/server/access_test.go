package server_test

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

type route struct {
	method, path string
	role         wire.Role
}

// methodsByRole has each method of the API under the lowest role that may call it.
var methodsByRole = [...][]string{
	wire.RoleRead: {
		"Read", "GetBounds", "GetBoundsBatch", "GetBoundsStream", "Scan", "OpenSnapshot", "CloseSnapshot", "ScanHolds", "GetOutcome", "ListNodes",
		"ListFeeds", "Subscribe", "ReadFeed", "Watch",
	},
	wire.RoleWrite: {"Commit", "CommitBatch", "CommitStream", "DeletePrefix", "ResolveOutcome", "Fetch", "Validate", "Release", "AcknowledgeFeed"},
	wire.RoleAdmin: {"CreateFeed", "DeleteFeed"},
}

func listRoutes(t *testing.T) []route {
	routes := []route{
		{"GET", "/", wire.RoleRead},
		{"GET", "/dashboard/main.js", wire.RoleRead},
		{"GET", "/dashboard/overview", wire.RoleRead},
		{"GET", "/metrics", wire.RoleRead},
		{"GET", "/healthz", wire.RoleNone},
		{"GET", "/readyz", wire.RoleNone},
		{"GET", "/admin/credentials", wire.RoleRead},
		{"GET", "/admin/status", wire.RoleRead},
		{"GET", "/admin/placement", wire.RoleRead},
		{"POST", "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", wire.RoleRead},
		{"GET", "/admin/digest", wire.RoleAdmin},
		{"GET", "/admin/debug/pprof/goroutine", wire.RoleAdmin},
		{"PUT", "/admin/faults", wire.RoleAdmin},
		{"POST", "/admin/force-rejoin", wire.RoleAdmin},
	}
	methods := puckettv1.File_puckett_v1_store_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		name := string(methods.Get(index).Name())
		role := slices.IndexFunc(methodsByRole[:], func(names []string) bool { return slices.Contains(names, name) })
		if role < 0 {
			t.Fatalf("method %s is missing from methodsByRole", name)
		}
		routes = append(routes, route{"POST", servicePath + name, wire.Role(role)})
	}
	return routes
}

func TestEveryRouteRequiresItsRole(t *testing.T) {
	testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true})
	config := testCluster.GetConfig()
	expectRoles(t, config, newEndpoint(t, config), listRoutes(t))
	_, gateway := startGateway(t, testCluster)
	expectRoles(t, config, gateway, slices.DeleteFunc(listRoutes(t), func(r route) bool {
		isAdministrative := strings.HasPrefix(r.path, "/admin/") && !strings.Contains(r.path, "pprof") && r.path != "/admin/credentials"
		return isAdministrative || r.path == "/" || strings.HasPrefix(r.path, "/dashboard/")
	}))
}

func expectRoles(t *testing.T, config *clusterfile.Config, e endpoint, routes []route) {
	t.Helper()
	roles := map[string]wire.Role{"": wire.RoleNone, "Bearer ": wire.RoleNone, "Bearer wrong": wire.RoleNone}
	for name, role := range map[string]wire.Role{"read": wire.RoleRead, "write": wire.RoleWrite, "admin": wire.RoleAdmin} {
		content, err := os.ReadFile(filepath.Join(config.CredentialsDirectory, name+".token"))
		requireNoError(t, err)
		token := strings.TrimSpace(string(content))
		roles["Bearer "+token] = role
		roles["Basic "+base64.StdEncoding.EncodeToString([]byte("user:"+token))] = role
	}
	for authorization, role := range roles {
		for _, route := range routes {
			// The timeout ends the calls of OpenSnapshot that wait for an earlier snapshot to close.
			code, body := e.sendRequest(route.method, route.path, "{}", "Authorization: "+authorization, "Connect-Timeout-Ms: 200")
			if (code == 401) != (role == wire.RoleNone && role < route.role) || (code == 403) != (role != wire.RoleNone && role < route.role) || code == 404 {
				t.Errorf("%+v with role %d: %d %.200s", route, role, code, body)
			}
		}
	}
	e.baseURL = strings.Replace(e.baseURL, "https", "http", 1)
	if code, body := e.sendRequest("GET", "/metrics", ""); code != 400 {
		t.Errorf("request without TLS: %d %.200s, expected 400", code, body)
	}
}

func TestProbesWithoutTokenRevealOnlyTheirStatus(t *testing.T) {
	testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true})
	config := testCluster.GetConfig()
	credentials, err := config.LoadClientCredentials()
	requireNoError(t, err)
	_, gateway := startGateway(t, testCluster)
	requireNoError(t, testCluster.Kill(1, 2))
	for _, e := range []endpoint{newEndpoint(t, config), gateway} {
		waitUntil(t, "the server is not ready", func() bool {
			code, _ := e.sendRequest("GET", "/readyz", "")
			return code == 503
		})
		for path, expected := range map[string]string{"/healthz": "ok\n", "/readyz": "not ready\n"} {
			if _, body := e.sendRequest("GET", path, "", "Authorization: Bearer wrong"); body != expected {
				t.Errorf("%s%s answers %q, expected %q", e.baseURL, path, body, expected)
			}
		}
		if code, body := e.sendRequest("GET", "/readyz", "", "Authorization: Bearer "+credentials.Token); code != 503 || !strings.Contains(body, "is not ready: ") {
			t.Errorf("%s/readyz with a token answers %d %q, expected 503 with the reason", e.baseURL, code, body)
		}
	}
}

func TestLoopbackClusterRefusesForeignWebPages(t *testing.T) {
	e := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	for _, headers := range [][]string{
		{"Origin: https://shop.example"},
		{"Origin: null"},
		{"Origin: http://127.0.0.1:3000"},
		{"Host: rebound.example", "Origin: http://rebound.example", "Sec-Fetch-Site: same-origin"},
		{"Host: localhost.example"},
		{"Sec-Fetch-Site: cross-site"},
		{"Sec-Fetch-Site: same-site"},
	} {
		for _, route := range listRoutes(t) {
			isDashboardLink := route.path == "/" && strings.HasPrefix(headers[0], "Sec-Fetch-Site")
			if code, body := e.sendRequest(route.method, route.path, "{}", headers...); (code == 403) == isDashboardLink {
				t.Errorf("%+v with %q: %d %.200s", route, headers, code, body)
			}
		}
	}
	for _, headers := range [][]string{{"Origin: " + e.baseURL, "Sec-Fetch-Site: same-origin"}, {"Host: localhost:1"}, {"Host: [::1]:1"}} {
		if code, body := e.sendRequest("POST", servicePath+"Read", `{"keys":["a"]}`, headers...); code != 200 {
			t.Errorf("Read with %q: %d %s, expected 200", headers, code, body)
		}
	}
}

func TestMetricsCountCommits(t *testing.T) {
	e := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	e.expectCommit("a", `{"delete":{"key":"a"}}`, 200, `"committed"`)
	_, body := e.sendRequest("GET", "/metrics", "")
	for _, expected := range []string{
		`puckett_api_call_duration_seconds_count{method="Commit",result="committed"} 1`,
		`puckett_ready{node="0.0"} 1`,
		`puckett_commit_duration_seconds_bucket{node="0.0",le="0.00025"}`,
		`puckett_event_loop_delay_seconds_bucket{node="0.0",le="0.00025"}`,
		`puckett_store_memory_budget_bytes{node="0.0"}`,
		"# TYPE puckett_transactions_committed_total counter",
		"go_goroutines",
	} {
		if !strings.Contains(body, expected) {
			t.Errorf("the metrics lack %s", expected)
		}
	}
}
