# A burst of reads of one written row stalled its leader

**Found by** an independent test of transactions.

**Symptom.** 40,000 multi-shard reads of a row that was being overwritten delayed unrelated commits by 2 to 3 s, and once caused an election.

**Cause.** The reads shared an advisory lock. Each scanned the list of its holders four times, and one release granted the whole queue within an iteration.

**Fix.** An entry counts its advisory locks by mode, and above 16 holders also by owner. A holder knows its index in the list. Each step now takes constant time.

**Cost.** Sixteen bytes for each entry, and a map for one with many holders.

**Test.** `TestSharedFetchVisitsNoOtherHolder` detaches the other holders, so the old scan panics.
