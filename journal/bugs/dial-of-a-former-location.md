# A dial of a paused machine outlived its replacement

**Symptom.** `TestPausedHostIsReplacedAndContinuesWithoutHarm` sometimes got puts refused as `unreachable`, although the shard had a leader throughout.

**Cause.** A paused process still accepts connections, so a dial waits 3 s for the handshake on the Unix socket, and 3 s on TCP. A move closed the connections to the former location, but not such a dial,
and a peer has only one at a time. Once the new replica took the leadership, the client reached only its followers. That had merely delayed calls, until a shard without a reachable leader began to refuse them after 2 s.
This was derived from the code and one run's logs. The first guess, a machine short of CPU time, was wrong: the test also failed on a quiet one.

**Fix.** A change of the placement cancels the dials of the moved nodes.

**Test.** `TestMoveEndsTheDialOfASilentFormerLocation`.
