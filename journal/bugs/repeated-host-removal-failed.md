# A repeated remove-hosts failed

**Found by** the randomized test of the operator's commands.

**Symptom.** With agents, `remove-hosts` was interrupted, and the agents finished the removal. The repetition that the command's help asks for then exited with 1 and `is not in the cluster`.
With several hosts, one finished host kept it from waiting for the others.

**Cause.** The catalog forgets a removed host once that has deleted its data, so the command took the address for a misspelled one. It also refused a removed host that was still listed.
Without agents, the same followed a kill during the wait for the old nodes' exits, which came after the plan had been deleted from the file.

**Fix.** The command records its addresses in `run/drained-hosts`, and ignores those that are recorded or listed as removed. Any other unknown address is still refused, because a success lets the operator turn a machine off.
It also records the host IDs, because the independent test repeated a removal after a new machine had joined at one of its addresses, and that machine was drained. That is refused only in the same directory, once another of its hosts has left. Otherwise the new machine is still drained.
A repetition in another copy of the directory is therefore still refused once the catalog has forgotten the host. Without agents, the wait precedes the last change of the file.

**Test.** `TestClusterGrowsAndShrinksWithoutACopiedFile` and `TestRandomCommands`.
