# Bugs found by code review

Each was found by reading, and confirmed by a test that failed before the fix. None gave a wrong answer.
The simulator had missed them because its values and requests are small.

| defect | fix | test |
|---|---|---|
| The first chunk of a snapshot carried all of the checkpoint's metadata. Nine prepared 2 MiB transactions exceed the 16 MiB message limit, so the transport dropped that chunk every time, and a follower could not catch up before a smaller checkpoint. | The metadata is split into chunks. | `TestSnapshotMetadataAboveTheMessageLimit` |
| The 32 MiB limit on the answers that wait for a batch was checked only on arrival. Reads queued behind a writer were granted together: 256 reads of one 256 KiB row held 64 MiB, and the queue admits 65,536. | It is also checked at the grant, and the session retries the excess. | `TestReadsGrantedTogetherRespectTheHeldAnswerLimit` |
| A transaction takes the engine's decode buffers. After a large request that was refused, a purchase retained 40 KiB of payload and capacity for 4,096 operations, which admission did not count. | Oversized buffers are discarded before decoding. | `TestSmallTransactionDoesNotRetainTheBuffersOfALargeRequest` |
| A restored row had no size limit but the message's, so it could store a value or transaction ID that no client may write, and fill a log entry too large to replicate. | Restore applies the limits of `kv`. | `TestRestoreRejectsOversizedRows` |

## Not changed in that review

These came from reading alone. [Prepared bytes](bugs/prepared-branches-exhaust-memory.md), [scans](asynchronous-reads.md) and [`min_timestamp`](min-timestamp.md) have since been limited.

- A participant limits the number of waiting prepares, but not the bytes of its prepared ones. Only the
  admission limits of all coordinators together bound those.
- All scan pages of a batch, up to 1,024 of 1 MiB, are read in one iteration of the event loop.
- `min_timestamp` is capped at 2^62. Once a client has pushed a clock there, the validation round of a
  `Read` no longer advances other shards to the read's timestamp. Results stay correct, but their
  timestamps stop being a valid hint for the checker.
