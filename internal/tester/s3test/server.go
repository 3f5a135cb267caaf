// Package s3test starts S3 servers on loopback for tests.
package s3test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// Bucket exists on every server.
const (
	Bucket                       = "backups"
	accessKeyID, secretAccessKey = "test-key", "test-secret"
	region                       = "us-east-1"
)

// Server is an S3 endpoint on loopback.
type Server struct{ URL string }

// getVariables leaves the client no other endpoint and no other source of credentials.
func (s *Server) getVariables() []string {
	return []string{
		"AWS_ENDPOINT_URL=" + s.URL, "AWS_REGION=" + region, "AWS_ACCESS_KEY_ID=" + accessKeyID, "AWS_SECRET_ACCESS_KEY=" + secretAccessKey,
		"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

func isAWSVariable(assignment string) bool { return strings.HasPrefix(assignment, "AWS_") }

// GetEnvironment returns the environment for a command that uses the server.
func (s *Server) GetEnvironment() []string {
	return append(slices.DeleteFunc(os.Environ(), isAWSVariable), s.getVariables()...)
}

// SetEnvironment makes this process use the server until the test ends.
func (s *Server) SetEnvironment(t *testing.T) {
	for _, assignment := range os.Environ() {
		if name, _, _ := strings.Cut(assignment, "="); isAWSVariable(assignment) {
			t.Setenv(name, "")
		}
	}
	for _, assignment := range s.getVariables() {
		name, value, _ := strings.Cut(assignment, "=")
		t.Setenv(name, value)
	}
}

// StartSeaweedFS starts a real server. See clustertest.FindProgram for a machine without it.
func StartSeaweedFS(t *testing.T) *Server {
	t.Helper()
	services := []string{"s3", "master", "volume", "filer"}
	program, directory := clustertest.FindProgram(t, "weed"), t.TempDir()
	ports, err := cluster.ReservePorts(2 * len(services))
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKeyID, secretAccessKey)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	command := exec.CommandContext(t.Context(), program, "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.raftHashicorp",
		"-master.volumeSizeLimitMB=64", "-volume.max=100", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock")
	for index, service := range services {
		port := ports.BasePort + 2*index
		command.Args = append(command.Args, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
	}
	address := fmt.Sprint("127.0.0.1:", ports.BasePort)
	server := &Server{URL: "http://" + address}
	var output strings.Builder
	command.Dir, command.Env, command.Stdout, command.Stderr = directory, []string{"HOME=" + directory, "AWS_EC2_METADATA_DISABLED=true"}, &output, &output
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() { // It is killed.
			t.Logf("the output of SeaweedFS ends with:\n%s", output.String()[max(output.Len()-2000, 0):])
		}
	})
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), Region: region, MaxRetries: 1})
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	requireNoError(t, retry.RunUntilSuccess(ctx, 100*time.Millisecond, func() error { return client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) }))
	// The volumes become writable later than the bucket.
	requireNoError(t, retry.RunUntilSuccess(ctx, 100*time.Millisecond, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		_, err := client.PutObject(attemptContext, Bucket, "ready", strings.NewReader("ready"), int64(len("ready")), minio.PutObjectOptions{})
		return err
	}))
	return server
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
