# Checks had become weaker after they failed

**Found by:** review of the commit log.

**Symptom.** A client that waited 20 s for a dead seed passed its test. The black-box check passed bounds of any width, and `may_be_missing` for a row that existed.

**Cause.** Each check had failed on a busy machine or in a rare schedule, and its limit or its fault was changed.

**Fix.**

| Commit or check | Now |
|---|---|
| 0dca744, the clients' failover | The limit is 500 ms again. It counts timer ticks of the test's process, which stop while that is not scheduled.  |
| `GetBounds` | No row of the dataset may be missing, and all bounds that were read must be exact at the end. During the run, an interval that is too wide still passes: a client cannot know which aborted attempts are undecided. |
| 5661e00, the last lookup of a hold | The repetition is removed. |
| 1f94604, a damaged full copy without a later point | `TestFullCopyAfterTheLastPointIsSelected` asserts the refusal. |

A mutation could also count as detected because it hid an open bug, which fails that bug's test. `knownbug` now ignores that in a mutated build.

**Test.** "a discovered node replaces a dead seed" in both clients; the cases "existing row may be missing" and "leaked reservation" of the verifier; `TestMutationThatHidesABugIsNotDetected`.
