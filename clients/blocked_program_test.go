package clients_test

import (
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// While it waits for an update of $PREFIX, each program blocks for 10 s. Its watch has a timeout of $TIMEOUT_SECONDS.
// It prints whether the next update is a reset or has a staleness that includes the pause, and whether the first fresh update
// is a reset. Further rounds are for a pause that misses the wait.
const (
	// The timers run between an immediate and the next read of the sockets.
	blockedNodeProgram = `
import { Client } from "./dist/src/index.js";
const client = await Client.connect(process.env.PUCKETT_URL, { timeoutMs: 60_000 });
await client.read([process.env.PREFIX]);
const updates = client.watch(process.env.PREFIX, { timeoutMs: process.env.TIMEOUT_SECONDS * 1000 });
await updates.next();
let update;
let isPauseDetected = false;
for (let round = 0; round < 3 && !isPauseDetected; round++) {
  let hasBlocked = false;
  setTimeout(() => setImmediate(() => (hasBlocked = !!Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10_000))), 200);
  while (!hasBlocked) update = (await updates.next()).value;
  isPauseDetected = update.reset || update.stalenessMs >= 9000;
}
while (update.stalenessMs >= 9000) update = (await updates.next()).value;
console.log(isPauseDetected, update.reset);
await updates.next();
process.exit(0);
`
	// A function of ctypes.PyDLL keeps the global interpreter lock.
	blockedPythonProgram = `
import ctypes, os, threading, time, puckett
client = puckett.Client.connect(os.environ["PUCKETT_URL"], timeout=60)
client.read([os.environ["PREFIX"]])
next(updates := client.watch(os.environ["PREFIX"], timeout=int(os.environ["TIMEOUT_SECONDS"])))
for _ in range(3):
    end_time = time.monotonic() + 10
    threading.Timer(0.2, ctypes.PyDLL(None).sleep, [10]).start()
    update = next(updates)
    while time.monotonic() < end_time:
        update = next(updates)
    if is_pause_detected := update.reset or update.staleness >= 9:
        break
while update.staleness >= 9:
    update = next(updates)
print(is_pause_detected, update.reset, flush=True)
next(updates)
os._exit(0)
`
)

// Buffered rows need a reset. Otherwise the watch must keep its stream, because a new one delivers nothing during an outage.
func TestBlockedProgramKeepsItsWatch(t *testing.T) {
	requireTools(t)
	config := clustertest.Start(t, 1).GetConfig()
	store := clienttest.Open(t, config.Path)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer func() { cancel(); writer.Wait() }()
	writer.Go(func() {
		for retry.Sleep(ctx, 500*time.Millisecond) == nil {
			clienttest.Commit(t, store, kv.Put("{busy}", []byte(rand.Text())))
		}
	})
	var programs sync.WaitGroup
	defer programs.Wait()
	for directory, test := range map[string]struct{ commandLine, program string }{
		"node":   {`node --input-type=module -e "$PROGRAM"`, blockedNodeProgram},
		"python": {`python -c "$PROGRAM"`, blockedPythonProgram},
	} {
		for prefix, expected := range map[string]string{"{idle}": "true false\n", "{busy}": "true true\n"} {
			for _, timeout := range []string{"TIMEOUT_SECONDS=8", "TIMEOUT_SECONDS=30"} {
				programs.Go(func() {
					command := buildCommand(t, directory, test.commandLine, "PROGRAM="+test.program, "PREFIX="+prefix, timeout, "PUCKETT_URL="+config.GetURL(seedNode))
					if output, err := command.CombinedOutput(); err != nil || !strings.EqualFold(string(output), expected) {
						t.Errorf("%s, prefix %s, %s: the output is %q with the error %v, expected %q", directory, prefix, timeout, output, err, expected)
					}
				})
			}
		}
	}
}
