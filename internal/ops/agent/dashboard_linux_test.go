package agent_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/browsertest"
)

func TestDashboardFollowsAReplacementInBrowser(t *testing.T) {
	page := browsertest.NewPage(t, browsertest.DesktopWidth)
	c := startManagedCluster(t, 2, 3)
	page.OpenURL("http://" + c.loadDocument().GetLocation(c.loadDocument().Data.Replicas[0].Instance).GetHTTPAddress())
	page.WaitForText("#redundant-shards", "^2 / 2$")
	page.WaitForText("#hosts", `^127.0.0.1\s+active\s+0\s+2\s+up\s+[0-9a-f]+`)
	c.machines[2].losePower()
	page.WaitForText("#redundant-shards", "^0 / 2$")
	page.WaitForText("#operations", `1.2\s+waiting\s+it is excluded, and no host can receive it; add a host`)
	c.requireCommand("set", "replace_after=1s")
	page.WaitForText("#problems", "Warning: replicas of zone 2 must leave their host")
	c.joinMachine()
	page.WaitForText("#redundant-shards", "^2 / 2$")
	page.WaitForText("#hosts", `127.0.0.3\s+active\s+2\s+0\s+down\s+–\s+–\s+127.0.0.4\s+active\s+2\s+2\s+up`)
	page.WaitForText("#operations", "^None$")
	c.machines[0].killAgent()
	page.WaitForText("#problems", "the agent of this page's host does not answer")
}
