package clients_test

import (
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// While it waits for a heartbeat, each program blocks for longer than its watch's timeout and the heartbeat interval.
// A reset must then replace the buffered heartbeats, whose age is unknown. Further rounds are for a pause that misses the wait.
const (
	// The timers run between an immediate and the next read of the sockets.
	blockedNodeProgram = `
import { Client } from "./dist/src/index.js";
const client = await Client.connect(process.env.PUCKETT_URL, { timeoutMs: 60_000 });
await client.read(["{key}"]);
const updates = client.watch("{key}", { timeoutMs: 8000 });
await updates.next();
let update;
for (let round = 0; round < 3 && !update?.reset; round++) {
  let hasBlocked = false;
  setTimeout(() => setImmediate(() => (hasBlocked = !!Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10_000))), 200);
  while (!hasBlocked) update = (await updates.next()).value;
}
console.log(update.reset);
await updates.next();
process.exit(0);
`
	// A function of ctypes.PyDLL keeps the global interpreter lock.
	blockedPythonProgram = `
import ctypes, os, threading, time, puckett
client = puckett.Client.connect(os.environ["PUCKETT_URL"], timeout=60)
client.read(["{key}"])
next(updates := client.watch("{key}", timeout=8))
for _ in range(3):
    end_time = time.monotonic() + 10
    threading.Timer(0.2, ctypes.PyDLL(None).sleep, [10]).start()
    update = next(updates)
    while time.monotonic() < end_time:
        update = next(updates)
    if update.reset:
        break
print(update.reset, flush=True)
next(updates)
os._exit(0)
`
)

func TestBlockedProgramKeepsItsWatch(t *testing.T) {
	requireTools(t)
	url := "PUCKETT_URL=" + clustertest.Start(t, 1).GetConfig().GetURL(seedNode)
	for directory, test := range map[string]struct{ commandLine, program string }{
		"node":   {`node --input-type=module -e "$PROGRAM"`, blockedNodeProgram},
		"python": {`python -c "$PROGRAM"`, blockedPythonProgram},
	} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			if output := runCommand(t, directory, test.commandLine, "PROGRAM="+test.program, url); !strings.EqualFold(output, "true\n") {
				t.Errorf("the reset flag of the first update after the pause is %q, expected true", output)
			}
		})
	}
}
