package agent_test

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

func TestCatalogNodesAcceptOnlyTheNodeKey(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	c.waitForLayout(1, 1, 1)
	directory := listCatalogDirectories(c.machines[0].directory)[0]
	config, err := clusterfile.Load(directory)
	requireNoError(t, err)
	for role := wire.RoleRead; role <= wire.RoleAdmin; role++ {
		token, err := tokens.ReadSecret(config.GetTokenDirectory().GetRolePath(role))
		requireNoError(t, err)
		store, err := client.Open(directory, client.Config{Token: token, Timeout: testTimeout})
		requireNoError(t, err)
		defer store.Close()
		if _, err := store.Read(t.Context(), "catalog"); !errors.Is(err, client.ErrDenied) {
			t.Errorf("the read with the %s token has the error %v, expected %v", tokens.RoleNames[role], err, client.ErrDenied)
		}
		credentials, err := config.LoadClientCredentialsWithOptions(pki.ClientOptions{Token: token})
		requireNoError(t, err)
		nodes := monitor.New(config, credentials)
		defer nodes.CloseConnections()
		if _, err := nodes.GetStatus(t.Context(), 0); !errors.Is(err, admin.ErrDenied) {
			t.Errorf("the HTTP request with the %s token has the error %v, expected %v", tokens.RoleNames[role], err, admin.ErrDenied)
		}
	}
	// A command in the catalog's directory, such as force-rejoin, presents the node key.
	(&testCluster{t: t, directory: directory}).waitForCommand("3 of 3 nodes ready", "status")
}
