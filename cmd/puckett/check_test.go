package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

func TestCheckSucceedsOnlyForAPass(t *testing.T) {
	directory := t.TempDir()
	writesPath, finalPath, emptyPath := filepath.Join(directory, "writes"), filepath.Join(directory, "final"), filepath.Join(directory, "empty")
	writes, final, empty := history.New(history.Config{}), history.New(history.Config{}), history.New(history.Config{})
	writes.NewRecorder().RecordCommit(&history.Commit{TransactionID: "t", Operations: []kv.Operation{kv.Put("k", nil)}, Outcome: kv.Outcome{Status: kv.StatusCommitted, Timestamp: 1}})
	final.NewRecorder().RecordFinalRow("k", kv.Row{Kind: kv.RowBytes, Version: kv.Version{Timestamp: 1}})
	final.MarkFinalStateComplete()
	empty.MarkFinalStateComplete()
	for path, recorded := range map[string]*history.History{writesPath: writes, finalPath: final, emptyPath: empty} {
		if err := recorded.Save(path); err != nil {
			t.Fatal(err)
		}
	}

	htmlPath := filepath.Join(directory, "report.html")
	for verdict, paths := range map[string][]string{"pass": {writesPath, finalPath}, "fail": {writesPath, emptyPath}, "inconclusive": {writesPath}} {
		var output strings.Builder
		command := newCheckCommand()
		command.SetArgs(append(paths, "--html", htmlPath))
		command.SetOut(&output)
		command.SetErr(&output)
		if err := command.Execute(); (err == nil) != (verdict == "pass") || !strings.Contains(output.String(), "verdict: "+verdict) {
			t.Errorf("check of %v returned %v, expected verdict %s:\n%s", paths, err, verdict, output.String())
		}
		if page, err := os.ReadFile(htmlPath); err != nil || !strings.Contains(string(page), ": "+verdict) {
			t.Errorf("the HTML report lacks verdict %s; error %v", verdict, err)
		}
	}
}
