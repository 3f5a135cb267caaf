# Two repairs filled one disk

**Found by** the independent test of [repairs](../repair.md).

**Symptom.** Two damaged replicas on one disk waited for space. Once it had room for one copy, both began, and all nodes on it stayed unready with a full disk.

**Cause.** Each compared only its own copy with the free space.

**Fix.** A repair also counts what the unready nodes on its disk have yet to copy: the size of their intact peer's store and log, less that of their own. The files of a node that has announced its repair do not count.
That announcement now lasts until the quarantine, and a node that cannot open its files makes one too. Both nodes announce before their last check, so at least one sees the other, and both retry at random times.

**Rejected.** A lock for each disk would make a stalled copy delay all other repairs, also with ample space, and a restart would lose it. A preallocated file would have to shrink in step with the copy.

**Cost.** A repair that is otherwise possible asks each node on its disk for its status. A stopped node that lacks its files keeps their size reserved (`TestKnownIssueRepairWaitsForTheSpaceOfAStoppedNode`). Ignoring it would let its next start fill the disk. A node of the previous release counts no other copy.

**Test.** `TestRepairWaitsForTheSpaceOfAnotherCopyOnItsDisk`.
