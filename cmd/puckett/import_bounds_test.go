package main

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestOverwriteChecksANegativeValueAgainstTheKeptMin(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 1).GetConfig().Path)
	const overwrite = "import - --format csv --overwrite"
	runSteps(t, []commandStep{
		{"put w/a 400 --counter --min -50", "", `^committed`},
		{overwrite, "key,counter\nw/a,-20\n", `Wrote 1 rows`},
		{overwrite, "key,counter\nw/a,-51\n", `^error: line 2: .* has min -50.*nothing was imported`},
		{overwrite, "key,counter\nw/a,-1\nw/new,-1\n", `^error: line 3: .* needs a min.*nothing was imported`},
		{overwrite, "key,counter,min\nw/a,-1,0\n", `outside min 0`},
		{overwrite, "alice,-1\nkey,counter\nw/a,1\n", `line 1: a row precedes the header`},
		{overwrite + " --redefine", "key,counter\nw/a,-1\n", `outside min 0`},
		{"import - --format csv", "key,counter\nw/new,-1\n", `outside min 0`},
		{"get w/a w/new", "", "^w/a\t-20\tmin=-50\nw/new\tabsent"},
		{overwrite, "key,counter,max\nw/a,-30,-10\n", `Wrote 1 rows`},
		{"get w/a", "", "^w/a\t-30\tmin=-50\tmax=-10\n$"},
	})
}
