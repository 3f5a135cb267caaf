# `feed read --snapshot ""` read from the acknowledged cursor

**Found by:** review of the commands.

**Symptom.** With the empty ID of a failed command substitution, the command printed transactions that the snapshot may already have.

**Cause.** An empty ID was taken for an omitted flag.

**Fix.** It is an error, as in the other commands with `--snapshot`.

**Test.** `TestFeedReadRefusesAnEmptySnapshotID`.
