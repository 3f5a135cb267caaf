# `add-hosts` soon after `cancel-moves` waited for ever

**Found by:** independent test of the operator's tools.

**Symptom.** The command printed its plan and nothing else, whatever its `--timeout`.

**Cause.** A cancelled destination on loopback drains for up to 5 s. The command took that process for a running destination, and waited for it to listen.

**Fix.** The wait starts a destination whose process has exited, unless the command had started that one. Cost: none.

**Test.** `TestResizeReplacesACancelledDestinationThatStillDrains`.
