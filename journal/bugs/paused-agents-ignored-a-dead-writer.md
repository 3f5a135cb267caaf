# Paused agents did not replace a dead writer of the backup

**Found by** the independent test of the [pause after useless full copies](agents-repeated-useless-full-copies.md).

**Symptom.** Two agents had paused, and the third died during its first full copy. The next restore point followed after 65 s, and could take 24 h.

**Cause.** Only a restore point of another agent ended the pause.

**Fix.** The pause also ends when the agent that was last seen writing does not answer. A writer that pauses too ends no pause, or the agents would repeat their copies again.
A writer that dies within one poll interval of its start, which is 2 s, can go unnoticed.

**Test.** `TestPausedAgentsReplaceAWriterThatDiesDuringItsCopy`.
