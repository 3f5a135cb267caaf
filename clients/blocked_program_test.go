package clients_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// Each program repeats its watch until that has delivered an update. It then blocks for longer than the timeout and a heartbeat
// interval while it waits for the next one, up to three times, and prints "continued" or the error.
const (
	// The timers run between an immediate and the next read of the sockets.
	blockedNodeProgram = `
import { Client, UnavailableError } from "./dist/src/index.js";
const client = await Client.connect(process.env.PUCKETT_URL, { timeoutMs: 60_000 });
let updates;
do updates = client.watch("{key}", { timeoutMs: 1000 });
while (!(await updates.next().catch((error) => { if (!(error instanceof UnavailableError)) throw error; })));
try {
  for (let round = 0; round < 3; round++) {
    setTimeout(() => setImmediate(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 3000)), 50);
    await updates.next();
    await updates.next();
  }
  console.log("continued");
} catch (error) {
  if (!(error instanceof UnavailableError)) throw error;
  console.log(String(error));
}
process.exit(0);
`
	// A function of ctypes.PyDLL keeps the global interpreter lock.
	blockedPythonProgram = `
import contextlib, ctypes, os, threading, puckett
client = puckett.Client.connect(os.environ["PUCKETT_URL"], timeout=60)
while True:
    with contextlib.suppress(puckett.UnavailableError):
        next(updates := client.watch("{key}", timeout=1))
        break
try:
    for _ in range(3):
        threading.Timer(0.05, ctypes.PyDLL(None).sleep, [3]).start()
        next(updates)
        next(updates)
    print("continued", flush=True)
except puckett.UnavailableError as error:
    print(repr(error), flush=True)
os._exit(0)
`
)

func TestKnownIssueBlockedProgramLosesItsWatch(t *testing.T) {
	requireTools(t)
	url := "PUCKETT_URL=" + clustertest.Start(t, 1).GetConfig().GetURL(seedNode)
	nodeResult := strings.TrimSpace(runCommand(t, "node", `node --input-type=module -e "$PROGRAM"`, "PROGRAM="+blockedNodeProgram, url))
	pythonResult := strings.TrimSpace(runCommand(t, "python", `python -c "$PROGRAM"`, "PROGRAM="+blockedPythonProgram, url))
	// In Python, the receiver's thread can take the lock first, so only the failure in Node.js is certain.
	var violation error
	if nodeResult != "continued" || pythonResult != "continued" {
		violation = fmt.Errorf("the results are %q in Node.js and %q in Python, expected that both watches continue", nodeResult, pythonResult)
	}
	knownbug.ExpectFailure(t, "A blocked Node.js or Python program loses its watch", violation)
}
