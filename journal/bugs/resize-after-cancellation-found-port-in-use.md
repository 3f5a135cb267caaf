# A resize directly after cancel-moves failed with "port is already in use"

**Found by:** independent test of the operator's tools.

**Symptom.** 9 of 49 resizes on 12 shards failed when they began directly after `cancel-moves`. A repeat succeeded.

**Cause.** A plan reuses the ports that the cluster file no longer lists, but a sealed source or a cancelled destination exits only later.

**Fix.** `StartDestinations` repeats its check for up to 15 s while a port is in use. A wait in `CancelMoves` would miss a source whose move the cluster directory already records as complete. With the fix, 53 of 53 resizes succeeded.

**Cost.** A destination's port that another program holds is reported 15 s later. A source whose takeover needs longer still fails the command, which can be repeated.

**Test.** `TestResizeWaitsForTheReleaseOfADestinationsPort`.
