# Choices with many candidates stopped a shard

**Found by** the independent test of assigned seats.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 1,000 claims that each searched 256 rows of 16 KiB caused ten elections. | One iteration ran all that were admitted, as small transactions. | Keys and rows count in the [cost](../request-cost.md), and a leader paces it. | `TestWideSearchesAreSpreadOverIterations`, mutation `costly-request-is-not-paced` |
| `add_first` requests of 2 KiB with 256 long keys ended a leader. | The budget of prepares counted the shared prefix once, and the record has it for each key. | The cost has the expanded keys. | `TestSkippedKeysCountInTheBranchBudget` |
| 16,384 purchases that waited for their second fare stopped all admission. | Admission, and the SDK's queue of bulk commits, compared only a choice's first key with the blocking ones. | They compare all. | `TestWaitersOfALaterCandidateLeaveAdmissionOpen` |

**Cost.** A transaction with more than about 120 keys is now bulk, whatever its size, and so yields to small ones.
