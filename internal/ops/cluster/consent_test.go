package cluster_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/kv"
)

func (i *installation) expectMetric(node wire.Address, pattern string) {
	i.t.Helper()
	request, err := http.NewRequestWithContext(i.t.Context(), http.MethodGet, i.config.GetURL(node)+"/metrics", nil)
	requireNoError(i.t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(i.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(i.t, err)
	if !regexp.MustCompile(`(?m)^` + pattern + `$`).Match(body) {
		i.t.Errorf("the metrics of node %v have no line %q", node, pattern)
	}
}

func TestTwoEmptyDisksServeOnlyAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	const lagging, first, second wire.Address = 0, 1, 2
	const lossHeader = "LAST ACCEPTED LOSS"
	i := newInstallation(t, 1, 3, "--tune", "exclusion_timeout=1h")
	i.requireCommand("up")
	if output := i.requireCommand("status"); strings.Contains(output, lossHeader) {
		t.Errorf("the status of a new cluster shows a loss:\n%s", output)
	}
	i.expectMetric(first, `puckett_accepted_loss_timestamp_seconds\S* 0`)
	requireNoError(t, i.processes.Kill(lagging))
	_, err := openClient(t, i.config).Commit(newContext(t), "confirmed", kv.Put("confirmed", nil))
	requireNoError(t, err)
	requireNoError(t, errors.Join(i.processes.Kill(first, second), os.RemoveAll(i.config.Nodes[first].DataDirectory),
		os.RemoveAll(i.config.Nodes[second].DataDirectory), i.processes.Start(lagging, first, second)))
	for _, node := range []wire.Address{first, second} {
		i.waitForNode(node, func(status admin.Status) bool {
			return status.RejoinPhase == rejoin.PhaseAwaitingOperator && strings.HasPrefix(status.Reason, "at least two replicas")
		})
	}
	i.expectMetric(first, `puckett_awaiting_operator\S* 1`)

	i.requireCommand("force-rejoin", "0.1", "--accept-data-loss")
	for _, node := range []wire.Address{lagging, first, second} {
		i.waitForNode(node, func(status admin.Status) bool { return status.IsReady })
	}
	i.expectMetric(second, `puckett_accepted_loss_timestamp_seconds\S* [1-9]\S+`)
	if output := i.requireCommand("status"); !strings.Contains(output, lossHeader) {
		t.Errorf("the status does not show the accepted loss:\n%s", output)
	}
}

func TestReplacementThatAcceptsALossServesBesideAnEmptyDisk(t *testing.T) {
	const lagging, emptied, replaced wire.Address = 0, 1, 2
	i := newInstallation(t, 1, 3, "--tune", "exclusion_timeout=1h")
	i.requireCommand("up")
	requireNoError(t, errors.Join(i.processes.Kill(lagging, emptied, replaced),
		os.RemoveAll(i.config.Nodes[emptied].DataDirectory), os.RemoveAll(i.config.Nodes[replaced].DataDirectory)))
	i.requireCommand("replace-host", "127.0.0.3", "127.0.0.4", "--accept-data-loss")
	i = openInstallation(t, i.directory)
	i.requireCommand("up")
	i.expectLaterRecoveryEpoch(0)
}

func TestRetirementThroughTheAdminPort(t *testing.T) {
	t.Parallel()
	i := newInstallation(t, 1, 3, "--tune", "exclusion_timeout=1s")
	i.requireCommand("up")
	requireNoError(t, i.processes.Kill(2))
	newRetirement := func(receiver wire.Address) admin.Retirement {
		return admin.Retirement{ClusterID: i.config.ClusterID.String(), Receiver: receiver, Peer: 2, MinGeneration: 5}
	}
	i.waitForNode(0, func(status admin.Status) bool { return status.IsExclusionConfirmed })
	for name, changeRequest := range map[string]func(*admin.Retirement){
		"cluster": func(r *admin.Retirement) { r.ClusterID = "" }, "receiver": func(r *admin.Retirement) { r.Receiver = 1 },
		"generation": func(r *admin.Retirement) { r.ReceiverGeneration = 1 }, "peer": func(r *admin.Retirement) { r.Peer = 3 },
	} {
		retirement := newRetirement(0)
		changeRequest(&retirement)
		if _, err := i.processes.GetClient(0).RetirePeer(newContext(t), retirement); err == nil {
			t.Errorf("a request with a wrong %s succeeded, expected an error", name)
		}
	}
	i.waitForNode(0, func(status admin.Status) bool { return status.MinGenerations == replica.GenerationSet{} })
	i.waitUntil("the retirement is complete", func() bool {
		first, firstErr := i.processes.GetClient(0).RetirePeer(newContext(t), newRetirement(0))
		second, secondErr := i.processes.GetClient(1).RetirePeer(newContext(t), newRetirement(1))
		requireNoError(t, errors.Join(firstErr, secondErr))
		return replica.IsRetirementComplete(first, second)
	})
	requireNoError(t, errors.Join(i.processes.Kill(0, 1), i.processes.Start(0)))
	i.waitForNode(0, func(status admin.Status) bool { return status.MinGenerations == replica.GenerationSet{2: 5} })
}
