package node_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expectRefusal runs node 0.0 of config, which must exit with an error that contains expectedText.
func expectRefusal(t *testing.T, config *clusterfile.Config, expectedText string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "node", "--cluster", config.Path, "--id", "0.0")
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expectedText) {
		t.Errorf("error %v with output %q, expected a failure that contains %q", err, output, expectedText)
	}
}

func TestSecondProcessOnDirectoryIsRefused(t *testing.T) {
	expectRefusal(t, clustertest.Start(t, 1).GetConfig(), "another process is using it")
}

func TestForeignDirectoryIsRefusedByName(t *testing.T) {
	var configs [2]*clusterfile.Config
	for index := range configs {
		created, err := cluster.CreateTemporary(t.TempDir(), clusterfile.Layout{ShardCount: 1}, cluster.Options{})
		requireSuccess(t, err)
		t.Cleanup(func() { requireSuccess(t, created.Close()) })
		configs[index] = created.GetConfig()
	}
	own, other := configs[0], configs[1]
	for expectedOwner, directory := range map[string]string{
		"node 0.1 of cluster " + own.ClusterID.String():   own.Nodes[1].DataDirectory,
		"node 0.0 of cluster " + other.ClusterID.String(): other.Nodes[0].DataDirectory,
	} {
		requireSuccess(t, os.RemoveAll(own.Nodes[0].DataDirectory))
		requireSuccess(t, os.Rename(directory, own.Nodes[0].DataDirectory))
		expectRefusal(t, own, "belongs to "+expectedOwner)
	}
}

func TestFaultInjectionIsUnreachableWithoutItsFlag(t *testing.T) {
	options := cluster.Options{Executable: clustertest.GetExecutable(t)}
	started, err := cluster.StartTemporary(t.Context(), t.TempDir(), clusterfile.Layout{ShardCount: 1}, options)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, started.Close()) })
	node := started.GetClient(0)
	_, powerError := node.CutPower(t.Context())
	for _, err := range []error{node.SetFaults(t.Context(), admin.Faults{}), node.ResetConnections(t.Context()), powerError} {
		if !errors.Is(err, admin.ErrFaultInjectionDisabled) {
			t.Errorf("error %v, expected %v", err, admin.ErrFaultInjectionDisabled)
		}
	}
}

// responseCollector records the code of each response by its ID.
type responseCollector map[uint64]wire.Code

func (c responseCollector) HandleMessage(_ wire.Address, payload []byte) {
	var response wire.Response
	if response.Decode(payload) == nil {
		c[response.ID] = response.Code
	}
}

func (responseCollector) HandleDisconnect(wire.Address) {}

func TestRoleLimitsRequestsOnBinaryPort(t *testing.T) {
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true}).GetConfig()
	credentials, err := config.LoadClientCredentials()
	requireSuccess(t, err)
	requests := []wire.Request{
		{ID: 1, Method: wire.MethodBounds, Keys: []string{"key"}},
		{ID: 2, Method: wire.MethodCommit, TransactionID: "id", Operations: []kv.Operation{kv.Delete("key")}},
		{ID: 3, Method: wire.MethodCutClose, CutTimestamp: 1 << 32},
		{ID: 4, Method: wire.MethodCutClose, CutTimestamp: 1<<32 | wire.ReaderCutFlag},
	}
	requiredRoles := map[uint64]wire.Role{1: wire.RoleRead, 2: wire.RoleWrite, 3: wire.RoleAdmin, 4: wire.RoleRead}
	for role, tokenName := range map[wire.Role]string{wire.RoleRead: "read", wire.RoleWrite: "write", wire.RoleAdmin: "admin"} {
		token, err := os.ReadFile(config.CredentialsDirectory + "/" + tokenName + ".token")
		requireSuccess(t, err)
		connection, err := transport.New(transport.Config{
			ClusterID: config.ClusterID.String(), Placement: config.NewPlacementTable(),
			DialTLS: credentials.DialTLS, GetToken: func() string { return strings.TrimSpace(string(token)) },
		})
		requireSuccess(t, err)
		for _, request := range requests {
			request.Timeout = conditionTimeout
			connection.Send(0, request.Append(nil))
		}
		codes := responseCollector{}
		for deadline := time.Now().Add(conditionTimeout); len(codes) < len(requests) && time.Now().Before(deadline); {
			connection.Flush()
			connection.Poll(pollInterval, codes)
		}
		connection.Close()
		for _, request := range requests {
			code, found := codes[request.ID]
			if expectsDenial := role < requiredRoles[request.ID]; !found || (code == wire.CodeDenied) != expectsDenial {
				t.Errorf("%s token, method %d: code %d (answered: %v), expected denial: %v", tokenName, request.Method, code, found, expectsDenial)
			}
		}
	}
}
