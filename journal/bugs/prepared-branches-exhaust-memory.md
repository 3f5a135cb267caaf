# Prepared branches exhausted memory

**Found by** an independent stress test.

**Symptom.** 27 MiB of prepared transactions took the replicas of one shard past 1 GiB.

**Cause.** A participant limited only its waiters, so every coordinator added its own 8 MiB. Each checkpoint copies all prepare records several times.

**Fix and cost.** A participant refuses a new prepare as `overloaded` above 12 MiB of bulk branches, or 12 MiB of other branches. The refused branch has no lock and nothing waits for the budget, so there is no deadlock. Restored branches are counted and never refused.

**Second cause.** The same load still exceeded a data limit of 1 GiB in some runs. The metadata of a checkpoint, with 12 MiB of prepare records, grew by appends, and was one Pebble block. The table writer pools its block buffers, and a compaction holds one block of each input. The metadata is now allocated once, and stored in rows of 128 KiB.

| One run each, the highest of three replicas | Peak RSS | Data segment |
|---|--:|--:|
| Before | 576 MiB | 906 MiB |
| One allocation | 636 MiB | 752 MiB |
| And rows of 128 KiB | 312 MiB | 384 MiB |

**Tests.** `TestParticipantLimitsPreparedBytes`, `TestMetadataIsEncodedInOneAllocation`, and `TestStoreMatchesModel` for the chunks.
