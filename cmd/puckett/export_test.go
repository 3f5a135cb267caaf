package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestFailedExportKeepsItsHoldsFile(t *testing.T) {
	const expected = "holds of the earlier export\n"
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 1).GetConfig().Path)
	runSteps(t, []commandStep{{"put note text", "", `^committed`}})
	holdsPath := filepath.Join(t.TempDir(), "holds.jsonl")
	if err := os.WriteFile(holdsPath, []byte(expected), exportFileMode); err != nil {
		t.Fatal(err)
	}
	_, closedOutput := io.Pipe()
	if err := closedOutput.Close(); err != nil {
		t.Fatal(err)
	}
	command := newRootCommand()
	command.SetArgs([]string{"export", "--overwrite", "--holds", holdsPath})
	command.SetOut(closedOutput)
	if err := command.ExecuteContext(t.Context()); err == nil {
		t.Fatal("the export to a closed pipe succeeded, expected an error")
	}
	if actual, err := os.ReadFile(holdsPath); string(actual) != expected {
		t.Errorf("the holds file has %q with error %v, expected %q", actual, err, expected)
	}
}

func TestFeedReadRefusesAnEmptySnapshotID(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 1).GetConfig().Path)
	runSteps(t, []commandStep{
		{"feed create orders", "", `^created`},
		{"feed read orders --snapshot=", "", `^error: invalid argument "" for "--snapshot" flag`},
	})
}
