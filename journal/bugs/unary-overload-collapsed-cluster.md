# Unary calls collapsed a cluster that was short of CPU time

**Found by** an independent stress test: 18 nodes on one core, each with 3,000 `Commit` calls in flight.

**Symptom.** Goodput fell from 2,265 to 89 commits a second, with 16,785 `unknown` outcomes in 30 s and elections in four of six shards.

**Cause.** Calls were admitted by memory alone. Thousands of runnable goroutines then shared the run queue with the event loops.

**Fix.** Above 128 executing calls, a new one waits in `callQueue`. A dispatcher starts a quota of them each millisecond, and halves the quota when its own round takes over 10 ms.
A call that has not started within half of its timeout is refused, and the refusals are paced too. Outcome queries have their own queue.
The same load now gives 2,443 commits a second against 3,515 at a light load, with no `unknown` and no election (one run).

**Wrong guess.** That a refusal is cheap. With unpaced refusals there was no election, but goodput was only 12 to 17%.

**Cost.** Above 128 calls, a call can wait a millisecond or more even with free CPU time. A call without a deadline can take 15 s instead of 10 s.
Refusals for lack of memory, above about 8,000 calls, had [a bug of their own](unpaced-refusals-took-the-cpu.md).

**Tests.** `TestSchedulingDelayPacesCallsAndRefusals` and `TestBlockedCallsExcludeNoneWithoutSchedulingDelay`.
