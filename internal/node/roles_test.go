package node_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/wiretest"
)

// requiredRoles are the lowest roles for a request that names a user's snapshot or feed, and a backup's cut or feed.
type requiredRoles struct{ user, backup wire.Role }

var methodRoles = map[wire.Method]requiredRoles{
	wire.MethodProbe:           {wire.RoleRead, wire.RoleRead},
	wire.MethodFetch:           {wire.RoleRead, wire.RoleRead},
	wire.MethodValidate:        {wire.RoleRead, wire.RoleRead},
	wire.MethodRelease:         {wire.RoleRead, wire.RoleRead},
	wire.MethodBounds:          {wire.RoleRead, wire.RoleRead},
	wire.MethodScan:            {wire.RoleRead, wire.RoleRead},
	wire.MethodWatch:           {wire.RoleRead, wire.RoleRead},
	wire.MethodMap:             {wire.RoleRead, wire.RoleRead},
	wire.MethodCutMap:          {wire.RoleRead, wire.RoleAdmin},
	wire.MethodGetOutcome:      {wire.RoleRead, wire.RoleRead},
	wire.MethodCommit:          {wire.RoleWrite, wire.RoleWrite},
	wire.MethodResolve:         {wire.RoleWrite, wire.RoleWrite},
	wire.MethodBeginDeletion:   {wire.RoleWrite, wire.RoleWrite},
	wire.MethodCutArm:          {wire.RoleRead, wire.RoleAdmin},
	wire.MethodCutCapture:      {wire.RoleRead, wire.RoleAdmin},
	wire.MethodCutScan:         {wire.RoleRead, wire.RoleAdmin},
	wire.MethodCutRead:         {wire.RoleRead, wire.RoleAdmin},
	wire.MethodCutRenew:        {wire.RoleRead, wire.RoleAdmin},
	wire.MethodCutClose:        {wire.RoleRead, wire.RoleAdmin},
	wire.MethodBarrier:         {wire.RoleRead, wire.RoleRead},
	wire.MethodRestorePoint:    {wire.RoleAdmin, wire.RoleAdmin},
	wire.MethodBarrierReadArm:  {wire.RoleRead, wire.RoleRead},
	wire.MethodBarrierAdvance:  {wire.RoleRead, wire.RoleRead},
	wire.MethodBarrierRead:     {wire.RoleRead, wire.RoleRead},
	wire.MethodBarrierRelease:  {wire.RoleRead, wire.RoleRead},
	wire.MethodFeedList:        {wire.RoleRead, wire.RoleRead},
	wire.MethodFeedRead:        {wire.RoleRead, wire.RoleAdmin},
	wire.MethodFeedAcknowledge: {wire.RoleWrite, wire.RoleAdmin},
	wire.MethodFeedCreate:      {wire.RoleAdmin, wire.RoleAdmin},
	wire.MethodFeedStart:       {wire.RoleAdmin, wire.RoleAdmin},
	wire.MethodFeedDelete:      {wire.RoleAdmin, wire.RoleAdmin},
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

// sendRequests returns the codes by the index of their requests, up to the answer to a final probe. A denial is never later than that.
func sendRequests(t *testing.T, config *clusterfile.Config, role wire.Role, requests []wire.Request) responseCollector {
	credentials, err := config.LoadClientCredentialsWithOptions(pki.ClientOptions{TokenPath: config.GetTokenDirectory().GetRolePath(role)})
	requireSuccess(t, err)
	connection, err := transport.New(transport.Config{
		ClusterID: config.ClusterID.String(), Placement: config.NewPlacementTable(), DialTLS: credentials.DialTLS, GetToken: credentials.ReadToken,
	})
	requireSuccess(t, err)
	defer connection.Close()
	for index, request := range append(requests, wire.Request{Body: &wire.ProbeRequest{}}) {
		request.ID, request.Timeout = uint64(index), conditionTimeout
		connection.Send(0, request.Append(nil))
	}
	codes := responseCollector{}
	for deadline := time.Now().Add(conditionTimeout); time.Now().Before(deadline); connection.Poll(pollInterval, codes) {
		if _, isAnswered := codes[uint64(len(requests))]; isAnswered {
			return codes
		}
		connection.Flush()
	}
	t.Fatalf("the final probe has no answer after %v", conditionTimeout)
	return nil
}

func TestEveryBinaryMethodRequiresItsRole(t *testing.T) {
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true}).GetConfig()
	var requests []wire.Request
	var expectedRoles []wire.Role
	for _, method := range wire.ListMethods() {
		roles, found := methodRoles[method]
		if !found {
			t.Fatalf("method %d is missing from methodRoles", method)
		}
		expectedRoles = append(expectedRoles, roles.user, roles.backup)
		requests = append(requests,
			wire.Request{Body: wiretest.NewBody(method, wiretest.Fields{"CutTimestamp": 1<<32 | wire.ReaderCutFlag, "Name": "f"})},
			wire.Request{Body: wiretest.NewBody(method, wiretest.Fields{"CutTimestamp": 1 << 32, "Name": "f", "HasOutcomes": true})})
	}
	for role := wire.RoleRead; role <= wire.RoleAdmin; role++ {
		codes := sendRequests(t, config, role, requests)
		for index, request := range requests {
			if code, expectsDenial := codes[uint64(index)], role < expectedRoles[index]; (code == wire.CodeDenied) != expectsDenial {
				t.Errorf("%s token, method %v, for a backup: %v: code %d, expected denial: %v", tokens.RoleNames[role], request.GetMethod(), index%2 == 1, code, expectsDenial)
			}
		}
	}
}
