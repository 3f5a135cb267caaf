package deploy_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func readPodTemplate(t *testing.T, kind string) podTemplate {
	return readManifestObjects(t, kind)[0].Spec.Template.Spec
}

// statefulSet runs the command of each pod as a process on a loopback address. root has the volumes and the operator's directory.
type statefulSet struct {
	t        *testing.T
	root     string
	basePort int
	template podTemplate
	pods     map[int]*exec.Cmd
}

func formatPodName(index int) string { return fmt.Sprintf("puckett-zone%d-%d", index%3, index/3) }

func formatPodAddress(index int) string { return fmt.Sprint("127.0.0.", index+1) }

func (s *statefulSet) getPath(format string, arguments ...any) string {
	return filepath.Join(s.root, fmt.Sprintf(format, arguments...))
}

func (s *statefulSet) runCommand(subcommand string, arguments ...string) (string, error) {
	arguments = append(append(strings.Fields("cluster "+subcommand), s.getPath("prod")), arguments...)
	output, err := exec.CommandContext(s.t.Context(), clustertest.GetExecutable(s.t), arguments...).Output()
	if exitErr, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%w: %s", err, exitErr.Stderr)
	}
	return string(output), err
}

func (s *statefulSet) requireCommand(subcommand string, arguments ...string) string {
	s.t.Helper()
	output, err := s.runCommand(subcommand, arguments...)
	requireNoError(s.t, err)
	return output
}

// copyFiles copies paths from the operator's directory to directory.
func (s *statefulSet) copyFiles(directory string, paths ...string) {
	for _, path := range paths {
		target := filepath.Join(directory, path)
		requireNoError(s.t, errors.Join(os.MkdirAll(filepath.Dir(target), 0o700), os.WriteFile(target, []byte(readFile(s.t, s.getPath("prod/%s", path))), 0o400)))
	}
}

func (s *statefulSet) startPod(index int, environment ...string) {
	replacer := strings.NewReplacer("/var/lib/puckett", s.getPath("state-%d", index), "/etc", s.root, "$(POD_NAME)", formatPodName(index))
	pod := exec.Command(clustertest.GetExecutable(s.t), strings.Fields(replacer.Replace(strings.Join(s.template.Containers[0].Args, " ")))...)
	pod.Args = append(pod.Args, "--attach-nodes")
	pod.Env, pod.Stderr = append(append(os.Environ(), "PUCKETT_HOST="+formatPodAddress(index)), environment...), s.t.Output()
	pod.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(s.t, pod.Start())
	s.pods[index] = pod
}

// deletePod also removes the restart markers, which are in the memory of a pod.
func (s *statefulSet) deletePod(index int) {
	pod := s.pods[index]
	delete(s.pods, index)
	requireNoError(s.t, errors.Join(pod.Process.Signal(syscall.SIGTERM), pod.Wait(), cluster.KillAllInstances(agent.ListClusterDirectories(s.getPath("state-%d", index))...)))
}

func (s *statefulSet) waitForReadiness(port int, indexes ...int) {
	s.t.Helper()
	for _, index := range indexes {
		s.waitForStatusOK(fmt.Sprintf("https://%s:%d%s", formatPodAddress(index), port, s.template.Containers[0].ReadinessProbe.HTTPGet.Path))
	}
}

func (s *statefulSet) waitForStatusOK(url string) {
	s.t.Helper()
	config, err := clusterfile.Load(s.getPath("prod"))
	requireNoError(s.t, err)
	credentials, err := config.LoadClientCredentials()
	requireNoError(s.t, err)
	// The kubelet does not verify a certificate either.
	credentials.DialTLS.VerifyConnection, credentials.DialTLS.InsecureSkipVerify = nil, true
	prober := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.DialTLS, DisableKeepAlives: true}}
	waitUntil(s.t, func() error {
		response, err := prober.Get(url)
		if err == nil && response.Body.Close() == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s has the status %s", response.Request.URL.Redacted(), response.Status)
		}
		return err
	})
}

func (s *statefulSet) invitePod(index int, flags ...string) {
	words := strings.Fields(s.requireCommand("invite", append(flags, "--address", formatPodAddress(index))...))
	requireNoError(s.t, errors.Join(os.MkdirAll(s.getPath("invitations"), 0o700), os.WriteFile(s.getPath("invitations/%s", formatPodName(index)), []byte(words[len(words)-1]+"\n"), 0o600)))
}

// The steps are those of docs/deployment.md.
func TestCommandsOfTheKubernetesManifest(t *testing.T) {
	t.Parallel()
	const shardCount = 2
	ports, err := cluster.ReservePorts(catalog.ReservedPortCount + 2*shardCount*clusterfile.PortsPerNode)
	requireNoError(t, err)
	defer ports.Release()
	s := &statefulSet{t: t, root: t.TempDir(), basePort: ports.BasePort + catalog.ReservedPortCount, template: readPodTemplate(t, "StatefulSet"), pods: map[int]*exec.Cmd{}}
	t.Cleanup(func() {
		for index := range s.pods {
			s.deletePod(index)
		}
	})
	agentPort, gatewayPort := s.basePort-2, s.basePort-1
	s.requireCommand("init", "--shards", strconv.Itoa(shardCount), "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--tls", "--base-port", strconv.Itoa(s.basePort))
	s.requireCommand("certificate issue", s.getPath("gateway"), "--names", "127.0.0.1")
	requireNoError(t, os.WriteFile(s.getPath("gateway/gateway.token"), []byte(s.requireCommand("token add", "gateway-1", "--role", "write")), 0o600))
	for _, item := range s.template.Volumes[0].Secret.Items {
		s.copyFiles(s.getPath("seed"), item.Path)
	}
	for index := range 3 {
		s.startPod(index, "PUCKETT_INITIALIZE=true")
	}
	waitUntil(t, func() error {
		_, err := s.runCommand("adopt")
		return err
	})
	s.waitForReadiness(agentPort, 0, 1, 2)
	requireNoError(t, os.RemoveAll(s.getPath("seed")))
	s.requireCommand("finalize")
	store := clienttest.Open(t, s.getPath("prod"))
	clienttest.Commit(t, store, kv.Put("greeting", []byte("hello")))

	s.copyFiles(s.getPath("gateway-state"), "cluster.yaml", "catalog.json", "credentials/ca.pem")
	arguments := strings.NewReplacer("/etc", s.root, ":7399", fmt.Sprint("127.0.0.1:", gatewayPort)).Replace(strings.Join(readPodTemplate(t, "Deployment").Containers[0].Args, " "))
	startProgram(t, "env", append([]string{"PUCKETT_CLUSTER=" + s.getPath("gateway-state"), "PUCKETT_TOKEN_FILE=" + s.getPath("gateway/gateway.token"), clustertest.GetExecutable(t)}, strings.Fields(arguments)...)...)
	s.waitForReadiness(gatewayPort, 0)
	waitUntil(t, func() error {
		_, err := os.Stat(s.getPath("gateway-state/credentials/tokens.json"))
		return err
	})

	// The gateway has no read.token, so Prometheus needs an added token.
	token := strings.TrimSpace(s.requireCommand("token add", "prometheus", "--role", "read"))
	s.waitForStatusOK(fmt.Sprintf("https://prometheus:%s@127.0.0.1:%d/metrics/targets", token, gatewayPort))

	// A pod that has lost its volume waits for an invitation.
	s.deletePod(2)
	if log := readFile(t, s.getPath("state-2/logs/0.2.log")); !strings.Contains(log, "stopp") {
		t.Errorf("the log of a deleted pod's node is %q, expected a clean stop", log)
	}
	requireNoError(t, os.RemoveAll(s.getPath("state-2")))
	if s.startPod(2); s.pods[2].Wait() == nil {
		t.Error("a pod without a volume, a seed or an invitation has exited with 0")
	}
	s.invitePod(2, "--reinstall")
	s.startPod(2)
	for index := 3; index < 6; index++ {
		s.invitePod(index, "--zone", strconv.Itoa(index%3))
		s.startPod(index)
	}
	waitUntil(t, func() error {
		if status, _ := s.runCommand("status"); strings.Count(strings.Join(strings.Fields(status), " "), "active up 1 ") != 6 || strings.Contains(status, "OPERATION") {
			return fmt.Errorf("the status is %s, expected one node on each of 6 hosts", status)
		}
		return nil
	})
	for index := range 6 {
		s.waitForReadiness(agentPort, 0, 1, 2, 3, 4, 5)
		s.deletePod(index)
		s.startPod(index)
	}
	if result, err := store.Read(t.Context(), "greeting"); err != nil || string(result.Rows[0].Value) != "hello" {
		t.Errorf("the row is %+v with the error %v, expected hello", result.Rows, err)
	}
}
