package main

import (
	"bytes"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestClientCommands(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 2).GetConfig().Path)
	exportPath := filepath.Join(t.TempDir(), "rows.csv")
	// expected is a regular expression for the output, followed by "error: " and the error if there is one.
	steps := []struct{ arguments, input, expected string }{
		{"put s/1 2 --counter --max 10", "", `^committed id=\w+ timestamp=\d+\n$`},
		{"add w/a 50 --create --min -20", "", `^committed`},
		{"commit --id buy add s/1 -2 add w/a -70 put order/{buy} paid", "", `^committed id=buy timestamp=\d+\n$`},
		{"commit add s/1 -2 add w/a -70 put order/{buy} paid --id buy --json", "", `"status":"committed","duplicate":true`},
		{"add s/1 -1 --id late", "", `^rejected id=late .* reason=below_minimum key=s/1\nerror: `},
		{"add s/1 1 --id buy", "", `^error: transaction ID was already used`},
		{"get s/1 w/a order/{buy} none", "", "^s/1\t0\tmax=10\nw/a\t-20\tmin=-20\norder/{buy}\t\"paid\"\nnone\tabsent\nerror: key \"none\" is absent$"},
		{"get w/a --bounds", "", "^w/a\t-20..-20\n$"},
		{"outcome buy", "", `^committed id=buy`},
		{"outcome other", "", `^not_found id=other\n$`},
		{"outcome other --resolve", "", `^aborted id=other`},
		{"put t\x1b[2J -", "\x1b]0;title\a\u009b", `^committed`},
		{"scan t", "", `^"t\\x1b\[2J"\t"\\x1b]0;title\\a\\u009b"\n$`},
		{"scan t --json", "", `^{"key":"t\\u001b\[2J","value":"\\u001b]0;title\\u0007\\u009b","version":"\d+\.0@[0-9a-f]{16}"}\n$`},
		{"get --raw order/{buy}", "", `^paid$`},
		{"put s/1 x --if-absent", "", `reason=row_exists`},
		{"delete s/1 --if-version 1.9", "", `reason=version_mismatch`},
		{"scan --limit 1", "", `^order/{buy}.*\nStopped at --limit 1`},
		{"export " + exportPath, "", `^Exported 4 rows`},
		{"export " + exportPath, "", `^error: .* exists`},
		{"delete w/a", "", `^committed`},
		{"import " + exportPath, "", `Wrote 1 rows.\nKept 3 existing rows`},
		{"import - --format jsonl", "{\"key\":\"new\",\"counter\":1}\n{\"key\":\"bad\"}", `^error: -: line 2: .*nothing was imported`},
		{"get w/a new", "", "^w/a\t-20\tmin=-20\nnew\tabsent"},
		{"add s/1 1.5", "", `^error: DELTA is "1.5"`},
		{"add s/1 1 --mx 3", "", `^error: unknown flag: --mx`},
		{"put s/1 1 --max 3", "", `^error: --min and --max need --counter`},
		{"commit add s/1", "", `^error: operations\[0]: 1 arguments, expected 'add KEY DELTA'`},
		{"get", "", `^error: 0 arguments, expected 'puckett get KEY...'`},
		{"commit --help", "", `check_version KEY VERSION`},
	}
	for _, step := range steps {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(strings.Split(step.arguments, " "))
		root.SetIn(strings.NewReader(step.input))
		root.SetOut(&output)
		root.SetErr(&output)
		if err := root.ExecuteContext(t.Context()); err != nil {
			output.WriteString("error: " + err.Error())
		}
		if !regexp.MustCompile(step.expected).Match(output.Bytes()) {
			t.Errorf("puckett %q printed %q, expected %q", step.arguments, &output, step.expected)
		}
	}
}
