# A repeated remove-hosts failed

**Found by** the randomized test of the operator's commands.

**Symptom.** With agents, `remove-hosts` was interrupted, and the agents finished the removal. The repetition that the command's help asks for then exited with 1 and `is not in the cluster`.
With several hosts, one finished host kept it from waiting for the others.

**Cause.** The catalog forgets a removed host once that has deleted its data, so the command took the address for a misspelled one. It also refused a removed host that was still listed.
Without agents, the same followed a kill during the wait for the old nodes' exits, which came after the plan had been deleted from the file.

**Fix.** A call either begins the removal of all its hosts, or repeats one and drains none. It is a repetition if any of its hosts is draining, removed, or absent and recorded in `run/removals.json`. A list that also has a member is refused, in every copy of the directory.
Any other unknown address is still refused, because a success lets the operator turn a machine off. Without agents, the wait precedes the last change of the file.

New machines at *all* the addresses make a repetition look like a new command. So the file has each host's ID until a command has reported the success, and another ID is refused. The wait also follows host IDs.

**Failed attempts.** The first fix recorded only addresses and ignored each finished one, so the independent test had a repetition drain a new machine beside it. The second compared IDs only in the same directory, and only once another host had left.

**Cost.** To extend a running removal, name only the further hosts. After an interrupted command that was never repeated, the removal of a successor at its address first needs the deletion of that file, as the error says.

**Open.** Another copy has no record of a finished removal. It refuses the repetition, or removes new machines that have all its addresses, as the previous release does. A list of former hosts in the catalog would be a permanent field that gateways of the previous release refuse in `catalog.json`.

**Test.** `TestRepeatedRemovalDrainsNoNewMachine`, `TestClusterGrowsAndShrinksWithoutACopiedFile`, `TestRandomCommands` and `TestKnownIssueAnotherCopyDoesNotRecognizeAFinishedRemoval`.
