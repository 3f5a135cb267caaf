package main

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// signalingReader closes its channel when the command reads its value, just before it reads the row.
type signalingReader chan struct{}

func (r signalingReader) Read([]byte) (int, error) {
	close(r)
	return 0, io.EOF
}

func TestPutReplacesNoConcurrentlyCreatedCounter(t *testing.T) {
	const roundCount = 60
	path := clustertest.Start(t, 1).GetConfig().Path
	c := clienttest.Open(t, path)
	t.Setenv(clusterfile.PathVariable, path)
	for round := range roundCount {
		key, input, result := fmt.Sprint("w/", round), make(signalingReader), make(chan error, 1)
		command := newRootCommand()
		command.SetArgs([]string{"put", key, "-"})
		command.SetIn(input)
		command.SetOut(io.Discard)
		go func() { result <- command.ExecuteContext(t.Context()) }()
		select {
		case <-input:
		case err := <-result:
			result <- err
		}
		// The delay only varies the interleaving: the assertion holds for all of them.
		time.Sleep(time.Duration(round) * 50 * time.Microsecond)
		outcome, err := c.Commit(t.Context(), fmt.Sprint("create-", round), kv.CheckAbsent(key), kv.PutCounter(key, 5000, 0, 5000))
		if putErr := <-result; err != nil || putErr == nil && outcome.Status == kv.StatusCommitted {
			t.Fatalf("key %q: the put has error %v, and the creation is %v with error %v; expected one to fail", key, putErr, outcome.Status, err)
		}
	}
}

func TestPutKeepsDuplicatesAndHoldSemantics(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 2).GetConfig().Path)
	const duplicate, reused = `^committed .* duplicate`, `error: transaction ID was already used`
	runSteps(t, []commandStep{
		{"put seats 10 --counter --id create", "", `^committed`},
		{"put seats 10 --counter --id create", "", duplicate},
		{"put seats 11 --counter --id create", "", reused},
		{"put note a --id text", "", `^committed`},
		{"put note b", "", `^committed`},
		{"put note a --id text", "", duplicate},
		{"put note b --id text", "", reused},
		{"commit --id cart add seats -4 hold 10m", "", `^committed`},
		{"put seats 10 --counter", "", `^committed`},
		{"commit release_hold cart", "", `reason=counter_replaced`},
	})
}
