# A copy that an earlier release made outvoted the right replica

**Found by** the independent test of storage and upgrades.

**Symptom.** Under format 4, a bit flipped in a leader's memory, and a second replica copied its store. After the upgrade, the scrub replaced the only replica with the right row.

**Cause.** The state record of formats 1 to 4 has no source of the last copy, which was read as "no copy".

**Fix.** The first start on such a record marks the store as a possible copy of both peers, until a pass has found all rows equal.

**Cost.** A difference in the first pass after such an upgrade is reported, and an operator chooses the replica to replace.

**Limit.** A record that format 5 or 6 has already rewritten has no trace of its origin. Its first pass is due within half a day of that upgrade.

**Test.** `TestScrubDoesNotCountAStoreOfFormat4UntilAPassIsComplete`, and the mutation `earlier-format-counts-as-a-witness`.
