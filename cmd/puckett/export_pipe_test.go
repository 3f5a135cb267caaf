package main

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestExportToAClosedPipeClosesItsSnapshot(t *testing.T) {
	path := clustertest.Start(t, 1).GetConfig().Path
	clienttest.Commit(t, clienttest.Open(t, path), kv.Put("key", nil))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	if err := reader.Close(); err != nil {
		t.Fatal(err)
	}
	// A concurrently forked process has a copy of reader until its exec.
	for err == nil {
		_, err = writer.WriteString("\n")
	}
	for index := range cut.MaxCutCount + 1 {
		var errorOutput strings.Builder
		command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "export", "--cluster", path, "--timeout", "40s")
		command.Stdout, command.Stderr = writer, &errorOutput
		err := command.Run()
		if exit, isExit := errors.AsType[*exec.ExitError](err); !isExit || exit.Sys().(syscall.WaitStatus).Signal() != syscall.SIGPIPE {
			t.Fatalf("export %d ended with %v and %q, expected SIGPIPE", index, err, errorOutput.String())
		}
	}
}

func commitRowsAbovePipeCapacity(t *testing.T, clusterPath string) {
	// The values exceed the capacity of a pipe, even with pages of 64 KiB.
	value := bytes.Repeat([]byte("x"), 250<<10)
	clienttest.Commit(t, clienttest.Open(t, clusterPath), kv.Put("a", value), kv.Put("b", value), kv.Put("c", value), kv.Put("d", value), kv.Put("e", value))
}

// terminateAfterFirstByte reads one byte of a command's output, sends SIGTERM, and expects the exit status 1.
func terminateAfterFirstByte(t *testing.T, sharesPipeWithErrors bool, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), append(arguments, "--timeout", "40s")...)
	output, err := command.StdoutPipe()
	if sharesPipeWithErrors {
		command.Stderr = command.Stdout
	}
	if err = errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context has killed the process.
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatalf("%v wrote no row: %v", arguments, err)
	}
	if err := command.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
		t.Fatalf("%v ended with %v, expected exit status 1", arguments, err)
	}
}

func TestInterruptedExportToAFullPipeClosesItsSnapshot(t *testing.T) {
	path := clustertest.Start(t, 1).GetConfig().Path
	commitRowsAbovePipeCapacity(t, path)
	for range cut.MaxCutCount + 1 {
		terminateAfterFirstByte(t, false, "export", "--cluster", path)
	}
}

func TestSignalEndsACommandWhoseOutputAndErrorsShareAFullPipe(t *testing.T) {
	path := clustertest.Start(t, 1).GetConfig().Path
	runSteps(t, []commandStep{{"feed create orders --cluster " + path, "", `^created`}})
	commitRowsAbovePipeCapacity(t, path)
	for _, arguments := range [][]string{{"export"}, {"scan"}, {"feed", "read", "orders"}} {
		t.Run(arguments[0], func(t *testing.T) {
			t.Parallel()
			terminateAfterFirstByte(t, true, append(arguments, "--cluster", path)...)
		})
	}
}
