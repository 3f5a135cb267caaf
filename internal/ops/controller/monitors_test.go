package controller

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func TestMonitorsFollowARecoveredCatalog(t *testing.T) {
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	document, c := catalog.NewDocument(config), New(nil, &pki.Credentials{}, nil)
	defer c.Close()
	for range 2 {
		if err := document.AssignCatalog(clusterfile.NewID(), func(*catalog.Host) bool { return true }); err != nil {
			t.Fatal(err)
		}
		if err := c.openMonitors(document); err != nil {
			t.Fatal(err)
		}
		if actual := c.monitors[catalog.CatalogGroup].GetConfig().ClusterID; actual != document.Catalog.ClusterID {
			t.Errorf("the monitor has the cluster ID %v, expected %v", actual, document.Catalog.ClusterID)
		}
	}
}
