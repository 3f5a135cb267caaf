# The early refusal of a large request was late, and reset its stream

**Found by** the independent test of early refusals, with `curl` and commits of 700 KB.

**Symptom.** Each refusal arrived 1 s late, after the deadline, and `curl` exited with status 92.

**Cause.** The refusal waits for the end of its request. Discarded `DATA` returned only to the connection's window, so a request above the stream's window of 512 KiB could not end.

**Fix.** The stream's window is updated with the connection's.

**Test.** `TestEarlyStreamReturnsItsWindowUntilItsRequestEnds`.
