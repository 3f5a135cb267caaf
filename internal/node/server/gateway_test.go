package server_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestGatewayIsReadyWhileAnyShardAnswers(t *testing.T) {
	testCluster := clustertest.Start(t, 2)
	_, e := startGateway(t, testCluster)
	nodes := testCluster.GetConfig().GetAllNodes()
	for index, expectedCode := range []int{200, 503} {
		requireNoError(t, testCluster.Kill(nodes[3*index:3*index+3]...))
		if code, body := e.sendRequest(http.MethodGet, "/readyz", ""); code != expectedCode {
			t.Errorf("readiness with %d shards down: %d %s, expected %d", index+1, code, body, expectedCode)
		}
		if code, body := e.sendRequest(http.MethodGet, "/healthz", ""); code != 200 {
			t.Errorf("health with %d shards down: %d %s, expected 200", index+1, code, body)
		}
	}
}

func TestGatewayIsReadyWithoutAShardThatHasSlotsOfAllInitialShards(t *testing.T) {
	testCluster := clustertest.Start(t, 2)
	goal := &clusterfile.ShardingGoal{Slots: keyspace.NewSlotSet(0), Target: 1}
	requireNoError(t, testCluster.Reshard(t.Context(), goal, cluster.ReshardOptions{FollowGroups: testCluster.FollowGroupsOnLoopback, OnProgress: func(string) {}}))
	_, e := startGateway(t, testCluster)
	requireNoError(t, testCluster.Kill(testCluster.GetConfig().GetLastShardNodes()...))
	if code, body := e.sendRequest(http.MethodGet, "/readyz", ""); code != http.StatusOK {
		t.Errorf("readiness without shard 1: %d %s, expected 200", code, body)
	}
}

func TestGatewayRefusesInvalidFlags(t *testing.T) {
	testCluster := clustertest.Start(t, 1)
	for expectedMessage, arguments := range map[string][]string{
		"served only on loopback": {"--listen", ":0"},
		"expected HOST:PORT":      {"--listen", "127.0.0.1"},
		"address already in use":  {"--listen", testCluster.GetConfig().Nodes[0].HTTPAddress},
		"does not use TLS":        {"--tls-certificate", "a.pem", "--tls-key", "b.pem"},
		"core count is 0":         {"--cores", "0"},
	} {
		if _, err := testCluster.StartGateway(t.Context(), arguments...); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("%v: error %v, expected %q", arguments, err, expectedMessage)
		}
	}
}

func TestGatewayPresentsItsOwnCertificate(t *testing.T) {
	testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true})
	config := testCluster.GetConfig()
	certificatePath, keyPath := filepath.Join(t.TempDir(), "gateway.pem"), filepath.Join(t.TempDir(), "gateway-key.pem")
	nodeKeyPath := filepath.Join(config.CredentialsDirectory, "node-key.pem")
	nodeKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	nodeKeyDER, err := x509.MarshalPKCS8PrivateKey(nodeKey)
	requireNoError(t, errors.Join(
		err,
		os.Rename(filepath.Join(config.CredentialsDirectory, "node.pem"), certificatePath),
		os.Rename(nodeKeyPath, keyPath),
		os.WriteFile(nodeKeyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: nodeKeyDER}), 0o600),
		config.IssueNodeCertificate(),
	))
	_, e := startGateway(t, testCluster, "--tls-certificate", certificatePath, "--tls-key", keyPath)
	expected, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	requireNoError(t, err)
	response, err := e.httpClient.Get(e.baseURL + "/healthz")
	requireNoError(t, err)
	defer response.Body.Close()
	if actual := response.TLS.PeerCertificates[0]; !actual.Equal(expected.Leaf) {
		t.Errorf("the certificate has the serial number %v, expected %v", actual.SerialNumber, expected.Leaf.SerialNumber)
	}
}
