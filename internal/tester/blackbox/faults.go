package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

// injector injects faults into a local cluster, with signals, file operations, commands and /admin/faults.
type injector struct {
	*localCluster
	recorder  *recorder
	settings  *settings
	random    *rand.Rand
	moveCount int
	// shardCount is the number of shards that exist throughout the current fault.
	shardCount int
	// faultStart and faultDuration are those of the current fault.
	faultStart, faultDuration time.Duration
}

func (i *injector) selectNodes(isSelected func(nodeNumber) bool) (nodes []nodeNumber) {
	for node := range nodeNumber(i.shardCount * replicaCount) {
		if isSelected(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (i *injector) sendAdminRequests(ctx context.Context, nodes []nodeNumber, method, path, body string) error {
	_, addresses, err := readClusterFile(i.directory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			request, err := http.NewRequestWithContext(ctx, method, i.recorder.nodes.scheme+addresses[node.String()]+path, strings.NewReader(body))
			if err != nil {
				return err
			}
			request.Header.Set("Content-Type", "application/json")
			response, err := i.recorder.nodes.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			if response.StatusCode >= http.StatusMultipleChoices {
				return fmt.Errorf("%s of node %v: %s: %s", path, node, response.Status, text)
			}
			return err
		})
	}
	return group.Wait()
}

func (i *injector) applyAdminFault(ctx context.Context, nodes []nodeNumber, body string) error {
	err := i.sendAdminRequests(ctx, nodes, http.MethodPut, "/admin/faults", body)
	sleepFor(ctx, i.faultDuration)
	return errors.Join(err, i.sendAdminRequests(ctx, nodes, http.MethodPut, "/admin/faults", "{}"))
}

func (i *injector) listOtherNodes(nodes []nodeNumber) []nodeNumber {
	return i.selectNodes(func(node nodeNumber) bool { return !slices.Contains(nodes, node) })
}

// encodeOtherNodes returns a JSON array of the nodes that are not in nodes.
func (i *injector) encodeOtherNodes(nodes []nodeNumber) []byte {
	others := i.listOtherNodes(nodes)
	for node := i.shardCount * replicaCount; node < slices.Max(append(i.settings.shardCounts, i.settings.shardCount))*replicaCount; node++ {
		others = append(others, nodeNumber(node))
	}
	encoded, _ := json.Marshal(others) // Integers cannot fail.
	return encoded
}

// isolateNodes leaves the nodes reachable for clients, so that deposed leaders get requests.
func (i *injector) isolateNodes(ctx context.Context, nodes []nodeNumber) error {
	return i.applyAdminFault(ctx, nodes, fmt.Sprintf(`{"network": {"drop_inbound": %[1]s, "drop_outbound": %[1]s}}`, i.encodeOtherNodes(nodes)))
}

func (i *injector) isolateNodesFromClients(ctx context.Context, nodes []nodeNumber) error {
	const format = `{"network": {"drop_inbound": %[1]s, "drop_outbound": %[1]s, "drop_client_outbound": true}}`
	return i.applyAdminFault(ctx, nodes, fmt.Sprintf(format, i.encodeOtherNodes(nodes)))
}

func (i *injector) dropInbound(ctx context.Context, nodes []nodeNumber) error {
	return i.applyAdminFault(ctx, nodes, fmt.Sprintf(`{"network": {"drop_inbound": %s}}`, i.encodeOtherNodes(nodes)))
}

func (i *injector) delaySyncs(ctx context.Context, nodes []nodeNumber) error {
	return i.applyAdminFault(ctx, nodes, fmt.Sprintf(`{"disk": {"sync_delay": %d}}`, time.Duration(50+i.random.IntN(1000))*time.Millisecond))
}

func (i *injector) skewClocks(ctx context.Context, nodes []nodeNumber) error {
	return i.applyAdminFault(ctx, nodes, fmt.Sprintf(`{"clock_offset": %d}`, time.Duration(2*i.random.IntN(2)-1)*time.Hour))
}

func (i *injector) pauseNodes(ctx context.Context, nodes []nodeNumber) error {
	err := i.signalNodes(syscall.SIGSTOP, nodes)
	sleepFor(ctx, i.faultDuration)
	return errors.Join(err, i.signalNodes(syscall.SIGCONT, nodes))
}

func (i *injector) killNodes(ctx context.Context, nodes []nodeNumber) error {
	defer sleepFor(ctx, i.faultDuration)
	return i.signalNodes(syscall.SIGKILL, nodes)
}

// cutPower discards unsynced writes, and removes the restart markers as a reboot does.
func (i *injector) cutPower(ctx context.Context, nodes []nodeNumber) error {
	file, _, err := readClusterFile(i.directory)
	if err != nil {
		return err
	}
	err = errors.Join(i.sendAdminRequests(ctx, nodes, http.MethodPost, "/admin/faults/power-loss", ""), i.killNodes(ctx, nodes))
	for _, node := range nodes {
		for _, path := range listPaths(fmt.Sprintf("/dev/shm/puckett-%s-%v-*", file.ClusterID, node)) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// excludeNodes kills nodes for long enough that their peers exclude them, and then cuts the power of those peers.
func (i *injector) excludeNodes(ctx context.Context, nodes []nodeNumber) error {
	err := i.killNodes(ctx, nodes)
	i.recordFault(verify.Fault{Name: "kill-zone", KeepsMajorities: true})
	i.faultDuration = time.Second
	return errors.Join(err, i.cutPower(ctx, i.listOtherNodes(nodes)))
}

func (i *injector) wipeDisks(ctx context.Context, nodes []nodeNumber) error {
	err := i.killNodes(ctx, nodes)
	for _, node := range nodes {
		path, findErr := i.findDataDirectory(node)
		err = errors.Join(err, findErr, os.RemoveAll(path))
	}
	return err
}

// rollBackDisk copies the data directory of one node, lets the node run, and then restores the copy.
func (i *injector) rollBackDisk(ctx context.Context, nodes []nodeNumber) error {
	path, err := i.findDataDirectory(nodes[0])
	if err != nil {
		return err
	}
	copyPath := filepath.Join(i.directory, "old-disk")
	if err := errors.Join(i.killNodes(ctx, nodes), os.CopyFS(copyPath, os.DirFS(path)), i.startStoppedNodes(ctx)); err != nil {
		return err
	}
	sleepFor(ctx, i.faultDuration)
	return errors.Join(i.wipeDisks(ctx, nodes), os.Rename(copyPath, path))
}

func (i *injector) restartNodes(ctx context.Context, _ []nodeNumber) error {
	return i.runClusterCommand(ctx, "restart")
}

// moveZone moves all replicas of zone 0, which a new host joins, to that host.
func (i *injector) moveZone(ctx context.Context, nodes []nodeNumber) error {
	_, addresses, err := readClusterFile(i.directory)
	oldHost, _, splitErr := net.SplitHostPort(addresses[nodes[0].String()])
	if err := errors.Join(err, splitErr); err != nil {
		return err
	}
	i.moveCount++
	if err := i.runClusterCommand(ctx, "add-hosts", "--hosts", fmt.Sprint("127.0.0.", replicaCount+i.moveCount)); err != nil {
		return err
	}
	return i.runClusterCommand(ctx, "remove-hosts", "--hosts", oldHost)
}
