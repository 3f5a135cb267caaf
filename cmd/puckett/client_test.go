package main

import (
	"bytes"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// commandStep is one command. expected is a regular expression for its output, followed by "error: "
// and the error if there is one.
type commandStep struct{ arguments, input, expected string }

func TestClientCommands(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 2).GetConfig().Path)
	exportPath := filepath.Join(t.TempDir(), "rows.csv")
	runSteps(t, []commandStep{
		{"put s/1 2 --counter --max 10", "", `^committed id=\S+ timestamp=\d+\n$`},
		{"add w/a 50 --create --min -20", "", `^committed`},
		{"commit --id buy add s/1 -2 add w/a -70 put order/{buy} paid", "", `^committed id=buy timestamp=\d+\n$`},
		{"commit add s/1 -2 add w/a -70 put order/{buy} paid --id buy --json", "", `"status":"committed","duplicate":true`},
		{"add s/1 -1 --id late", "", `^rejected id=late .* reason=below_minimum key=s/1\nerror: `},
		{"add s/1 1 --id buy", "", `^error: transaction ID was already used`},
		{"get s/1 w/a order/{buy} none", "", "^s/1\t0\tmax=10\nw/a\t-20\tmin=-20\norder/{buy}\t\"paid\"\nnone\tabsent\nerror: key \"none\" is absent$"},
		{"get w/a --bounds", "", "^w/a\t-20..-20\n$"},
		{"outcome buy", "", `^committed id=buy`},
		{"outcome buy\u00a0 --resolve", "", `^error: .* whitespace`},
		{"outcome other", "", `^not_found id=other\n$`},
		{"outcome other --resolve", "", `^aborted id=other`},
		{"put t\x1b[2J -", "\x1b]0;title\a\u009b", `^committed`},
		{"scan t", "", `^"t\\x1b\[2J"\t"\\x1b]0;title\\a\\u009b"\n$`},
		{"scan t --json", "", `^{"key":"t\\u001b\[2J","value":"\\u001b]0;title\\u0007\\u009b","version":"\d+\.0@[0-9a-f]{16}"}\n$`},
		{"get --raw order/{buy}", "", `^paid$`},
		{"put s/1 x --if-absent", "", `reason=row_exists`},
		{"delete s/1 --if-version 1.9@1", "", `reason=version_mismatch`},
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
	})
}

func TestCommandsDestroyNothingQuietly(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 2).GetConfig().Path)
	const overwrite, wallets = "import - --format csv --overwrite", "key,counter\nw/a,100\nw/b,200\n"
	runSteps(t, []commandStep{
		{"put s/1 400 --counter --min -5 --max 500", "", `^committed`},
		{"put s/1 450 --counter --id restock", "", `^committed`},
		{"put s/1 450 --counter --id restock", "", `^committed .* duplicate`},
		{"put s/1 451 --counter --id restock", "", `error: transaction ID was already used`},
		{"put s/1 550 --counter", "", `^error: .* key "s/1" has max 500, which is below the new value 550`},
		{"put s/1 450", "", `^error: .* key "s/1" is a counter, and would become a bytes row`},
		{overwrite, "key,counter\ns/1,501\n", `^error: line 2: .* key "s/1" has max 500`},
		{overwrite, "key,counter\ns/1,450\n", `Wrote 1 rows`},
		{overwrite, "key,value\nnew,1\ns/1,1\n", `^error: line 3: .* would become a bytes row.*nothing was imported`},
		{"get s/1 new", "", "^s/1\t450\tmin=-5\tmax=500\nnew\tabsent"},
		{"put s/1 550 --counter --max 600", "", `^committed`},
		{"get s/1", "", "^s/1\t550\tmin=-5\tmax=600\n$"},
		{"set-bounds s/1 --max 549", "", `^rejected .* reason=above_maximum`},
		{"set-bounds s/1", "", `^error: .* requires min or max`},
		{"set-bounds s/1 --max none", "", `^committed`},
		{"get s/1", "", "^s/1\t550\tmin=-5\n$"},
		{"commit set_bounds s/1 -9 700 set_counter s/1 -7", "", `^committed`},
		{"get s/1", "", "^s/1\t-7\tmin=-9\tmax=700\n$"},
		{"put s/1 1 --counter --redefine", "", `^committed`},
		{"get s/1", "", "^s/1\t1\n$"},
		{"put s/1 text --redefine", "", `^committed`},
		{"put s/1 450 --counter", "", `^error: .* is a bytes row, and would become a counter`},
		// The ID has an outcome, so the error must not say that nothing was written.
		{"put s/1 450 --counter --id restock", "", `^committed .* duplicate`},
		{overwrite + " --redefine", "key,counter\ns/1,1\n", `Wrote 1 rows`},

		{overwrite + " --dry-run", wallets, `^This is a new import.\n.* Wrote 0 rows`},
		{overwrite, wallets, `^This is a new import.\n.* Wrote 2 rows`},
		{"put w/a 1 --counter", "", `^committed`},
		{overwrite, wallets, `^error: line 2: .* key "w/a" has changed .*: .*--id.*nothing was imported`},
		{"put w/a 100 --counter", "", `^committed`},
		{overwrite + " --json", "Counter;Key\r\n200;w/b\r\n100;w/a", `"kind":"repeat","written":0`},
		{"add w/a -30", "", `^committed`},
		{overwrite, wallets + "w/c,1\n", `^error: line 2: .* key "w/a" has had additions .*: .*--id.*nothing was imported`},
		{"get w/a", "", "^w/a\t70\n$"},
		{overwrite + " --id reset", wallets, `^This is a new import.\n.* Wrote 2 rows`},
		{"add w/a -1", "", `^committed`},
		{overwrite + " --id reset", wallets, `^This repeats`},
		{"get w/a", "", "^w/a\t99\n$"},
	})
}

func TestCommandsChangeNoData(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 1).GetConfig().Path)
	const withTotal = "key,counter\na,1\nb,2\nSumme,3\n"
	runSteps(t, []commandStep{
		{"import - --format csv", withTotal, `^error: -: line 4: key "Summe" has 3 and the name of a total.*--allow-totals.*nothing was imported`},
		{"import - --format csv", "key,counter\nSumme,3\na,1\nb,2\n", `^error: -: line 2: key "Summe"`},
		{"import - --format csv --allow-totals", withTotal, `Wrote 3 rows`},
		{"import - --format csv", "key,counter\n1.23457E+15,3\n", `^error: -: line 2: .* rounded`},
		{"import - --format csv", "key,value\r\nnote,\"a\r\nb\nc\"\r\n", `Wrote 1 rows`},
		{"get --raw note", "", "^a\r\nb\nc$"},
		{"put w/large 9007199254740993 --counter", "", `^committed`},
		{"get w/large --json", "", `"counter":"9007199254740993","min":0`},
		{"get w/large --json --bounds", "", `"lowest":"9007199254740993","highest":"9007199254740993"`},
		{"export --prefix w/", "", `"counter":"9007199254740993"`},
	})
}

func runSteps(t *testing.T, steps []commandStep) {
	t.Helper()
	for _, step := range steps {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetIn(strings.NewReader(step.input))
		root.SetOut(&output)
		root.SetErr(&output)
		if err := executeCommand(t.Context(), root, strings.Split(step.arguments, " ")); err != nil {
			output.WriteString("error: " + err.Error())
		}
		if !regexp.MustCompile(step.expected).Match(output.Bytes()) {
			t.Errorf("puckett %q printed %q, expected %q", step.arguments, &output, step.expected)
		}
	}
}

func TestOutcomeShowsRestorePoint(t *testing.T) {
	layout := clusterfile.Layout{ShardCount: 1, RestorePoint: time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)}
	t.Setenv(clusterfile.PathVariable, clustertest.StartLayout(t, layout).GetConfig().Path)
	runSteps(t, []commandStep{
		{"outcome lost", "", `^not_found id=lost restore_point=2020-01-02T03:04:05Z\nThis cluster was restored`},
		{"outcome lost --resolve", "", `^aborted id=lost timestamp=\d+ restore_point=2020-01-02T03:04:05Z\nThis cluster was restored`},
		{"outcome lost --json", "", `^{.*"restore_point":"2020-01-02T03:04:05Z"}\n$`},
		{"put k v --id new", "", `^committed id=new timestamp=\d+\n$`},
		{"outcome new", "", `^committed id=new timestamp=\d+\n$`},
	})
}
