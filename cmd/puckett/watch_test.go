package main

import (
	"bytes"
	"context"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestRangeExplainAndWatchCommands(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 2).GetConfig().Path)
	runSteps(t, []commandStep{
		{"commit put other 4", "", `^committed`},
		// It has one shard, so that after a change of leader it cannot wait for a lock of its own earlier attempt.
		{"commit --id t --explain put {t}a 1 put {t}b 2 put {t}c 3", "", `^committed .*\nexplanation client_ms=.* decision_ms=[0-9.]+ blocking_key="" coordinator=[01]\n$`},
		{"scan {t} --reverse --end-before {t}c", "", `^{t}b\t"2"\n{t}a\t"1"\n$`},
		{"scan --reverse --start-after other", "", `^{t}c\t"3"\n{t}b\t"2"\n{t}a\t"1"\n$`},
		{"watch t --updates 1", "", `^error: .*prefix "t" has no complete hash tag`},
		{"watch {absent} --updates 1", "", `^# all rows: 0\n$`},
	})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var output bytes.Buffer
	command, lines, result := newRootCommand(), make(lineCounter, 8), make(chan error, 1)
	command.SetArgs(strings.Fields("watch {w}b"))
	command.SetOut(io.MultiWriter(&output, lines))
	go func() { result <- command.ExecuteContext(ctx) }()
	// A follower's first update may precede any earlier commit, so the rows are written after it.
	commands := map[int]string{1: "commit put {w}a 1 put {w}b 2", 3: "commit delete {w}b put {w}c 5"}
	for index := range 5 {
		if commands[index] != "" {
			runSteps(t, []commandStep{{commands[index], "", `^committed`}})
		}
		select {
		case <-lines:
		case err := <-result:
			t.Fatalf("the command ended with %v, expected line %d", err, index)
		}
	}
	cancel()
	expected := regexp.MustCompile(`^# all rows: 0\n# changed rows: 1\n{w}b\t"2"\n# changed rows: 1\n{w}b\tabsent\n$`)
	if err := <-result; err != nil || !expected.Match(output.Bytes()) {
		t.Errorf("the command printed %q and ended with %v, expected %q", &output, err, expected)
	}
	const allRows = "# all rows: 1\n{t}b\t\"2\"\n"
	// The follower may lag, but only until this deadline.
	ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for output.Reset(); output.String() != allRows; {
		output.Reset()
		command = newRootCommand()
		command.SetArgs(strings.Fields("watch {t}b --updates 1"))
		command.SetOut(&output)
		if err := command.ExecuteContext(ctx); err != nil || ctx.Err() != nil || output.String() != allRows && output.String() != "# all rows: 0\n" {
			t.Fatalf("the command printed %q and ended with %v, expected %q", &output, err, allRows)
		}
	}
}
