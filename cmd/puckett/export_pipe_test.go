package main

import (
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
