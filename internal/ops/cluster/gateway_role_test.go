package cluster_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
)

func TestGatewayDistinguishesItsInsufficientRoleFromItsRevokedToken(t *testing.T) {
	t.Parallel()
	i := startSecureInstallation(t)
	store := puckettv1connect.NewStoreServiceClient(i.newHTTPClient(), i.urls[1])
	ctx := newTokenContext(newContext(t), strings.TrimSpace(i.requireCommand("token add", "operator", "--role", "admin")))
	i.copyTokenList()
	expectError := func(expectedText string, expectedCode connect.Code) {
		t.Helper()
		var err error
		i.waitUntil("CreateFeed fails with: "+expectedText, func() bool {
			_, err = store.CreateFeed(ctx, &puckettv1.Feed{Name: "orders"})
			return err != nil && strings.Contains(err.Error(), expectedText)
		})
		if connect.CodeOf(err) != expectedCode {
			t.Errorf("the error is %v, expected the code %v", err, expectedCode)
		}
	}
	expectError("role is too low", connect.CodePermissionDenied)
	i.requireCommand("token revoke", "gateway-1", "--timeout", "1m")
	expectError("the nodes refuse this server's own credentials", connect.CodeUnavailable)
}
