package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

func TestCheckReportsTheRequestsUnderFaults(t *testing.T) {
	recorded := history.New(history.Config{Timeout: 5 * time.Second})
	recorder := recorded.NewRecorder()
	for second, status := range []kv.Status{kv.StatusCommitted, kv.StatusRefused, kv.StatusCommitted, kv.StatusCommitted} {
		invoked := time.Duration(second) * time.Second
		recorder.RecordCommit(&history.Commit{
			Interval: history.Interval{Invoked: invoked, Completed: invoked + time.Millisecond}, TransactionID: fmt.Sprint(second),
			Operations: []kv.Operation{kv.Delete("k")}, Outcome: kv.Outcome{Status: status, Timestamp: uint64(second + 1)},
		})
	}
	recorded.AddFault(history.Fault{Kind: "kill", Target: "leader:0", Start: time.Second, End: 2500 * time.Millisecond})
	historyPath, htmlPath := filepath.Join(t.TempDir(), "history"), filepath.Join(t.TempDir(), "report.html")
	if err := recorded.Save(historyPath); err != nil {
		t.Fatal(err)
	}
	result, err := checkHistoryFiles([]string{historyPath})
	if err = cmp.Or(err, result.SaveHTML(htmlPath)); err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(htmlPath)
	for _, expected := range []string{"<h2>Timeline</h2>", "<title>kill leader:0", "2 requests arrived and 1 committed", "<td>5000.0</td>"} {
		if !strings.Contains(string(page), expected) {
			t.Errorf("the HTML report lacks %q; error %v", expected, err)
		}
	}
}
