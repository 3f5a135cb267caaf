# One corrupt table discarded an intact log

**Found by** an independent test of storage faults.

**Symptom.** One inverted byte in a table, beside a dead host, counted as a second lost disk and expired every feed.

**Cause.** Any corruption quarantined both the store and the log. The log has the replica's votes and last position, which show what its peers must have.

**Fix.** Only the store is quarantined if the log is intact and has completed a handshake.

**Test.** `TestCorruptTableLeavesTheLogInPlace` in `internal/node`.
