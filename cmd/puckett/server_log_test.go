package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// openUnwritablePipe returns the write end of a pipe that is full, or else has no reader.
func openUnwritablePipe(t *testing.T, isFull bool) *os.File {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	if !isFull {
		_ = reader.Close()
		return writer
	}
	// Fd makes the descriptor blocking for a child, so the pipe is filled first.
	connection, err := writer.SyscallConn()
	if err == nil {
		err = connection.Control(func(descriptor uintptr) {
			for writeErr := error(nil); !errors.Is(writeErr, syscall.EAGAIN); {
				_, writeErr = syscall.Write(int(descriptor), []byte{'\n'})
			}
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return writer
}

func checkListening(address string) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}

func TestUnwritableStandardErrorNeitherStopsNorEndsAServer(t *testing.T) {
	t.Run("full pipe", func(t *testing.T) { testServersWithStandardError(t, openUnwritablePipe(t, true)) })
	t.Run("closed pipe", func(t *testing.T) { testServersWithStandardError(t, openUnwritablePipe(t, false)) })
}

func testServersWithStandardError(t *testing.T, pipe *os.File) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	supervisor := clustertest.Start(t, 1)
	config := supervisor.GetConfig()
	if err := supervisor.Stop(config.GetAllNodes()...); err != nil {
		t.Fatal(err)
	}
	startServer := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(ctx, clustertest.GetExecutable(t), append(arguments, "--cluster", config.Path, "--drain-time", "0s")...)
		command.Stderr = pipe
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = command.Wait() }) // The end of ctx has killed the process.
		return command
	}
	ports, err := cluster.ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	addresses := []string{fmt.Sprint("127.0.0.1:", ports.BasePort)}
	servers := []*exec.Cmd{startServer("gateway", "--listen", addresses[0])}
	for _, node := range config.GetAllNodes() {
		addresses, servers = append(addresses, config.Nodes[node].HTTPListenAddress), append(servers, startServer("node", "--id", node.String()))
	}
	for _, address := range addresses {
		if err := retry.RunUntilSuccess(ctx, 50*time.Millisecond, func() error { return checkListening(address) }); err != nil {
			t.Fatal(err)
		}
	}
	c := clienttest.Open(t, config.Path)
	// The leader logs the creation of a feed on its event loop.
	if err := retry.RunUntilSuccess(ctx, 50*time.Millisecond, func() error { return c.CreateFeed(ctx, kv.Feed{Name: "orders"}) }); err != nil {
		t.Fatal(err)
	}
	clienttest.Commit(t, c, kv.Put("key", nil))

	failing := startServer("node", "--id", "9.9")
	for _, server := range servers {
		if err := server.Process.Signal(syscall.SIGTERM); err != nil {
			t.Error(err)
		}
	}
	for _, server := range servers {
		if err := server.Wait(); err != nil {
			t.Errorf("%q ended with %v, expected status 0", server.Args[1:], err)
		}
	}
	if err := failing.Wait(); failing.ProcessState.ExitCode() != 1 {
		t.Errorf("a node with an invalid ID ended with %v, expected status 1", err)
	}
}
