# Attempts and branches as state machines

## Problem

An attempt was eleven Booleans and three pointers whose nil value was a mode. Its cleanup was in four functions, advisory locks were released in six places under differing conditions,
and a lock request had 16 Booleans. Each new feature had to guess which combinations could occur, and only the checker could tell that it had guessed wrongly, long after the cause.

## Design

| Before | Now |
|---|---|
| `hasOwnVerdict`, `hasSentPrepares`, `isPending`, `intent`, `isSuspended` | `attemptPhase`. `setPhase` panics on a transition that its table lacks. |
| `allowsDeferral`, `hasDeferredVoter` | `deferralStep` |
| `holdsOutcomeRow` | Derived from the phase and the first voter |
| Flags of the lock request that only the commit protocol read | `attemptPlan` and `branchPlan` |
| `abortAttempt`, `logDecision`, `abortBranch`, `removeBranch` and a special case for expired IDs | `finishAttempt` and `finishBranch` |
| Six conditions for advisory locks | Three events and one rule, in `advisory.go` |
| The other flags of the lock request | `lock.Purpose` and `lock.Policy` |
| Prefixes of hold rows in the lock table | `lock.RowTraits`, from a function of package `hold` that only the slow paths call |
| Ten conditions for an intent, which a new operation would have met | `attemptPlan.allowsIntent`, from a list of the operations that may use one |

Two things did not fit into the phase. A wound can arrive in any phase, so `isWounded` stays. And a rejection can wait for a barrier before its coordinator's own locks are settled.
I first planned a second state variable for those locks. It is unnecessary: in `phaseDeciding` their verdict can change nothing, so that phase treats it as settled.

An early commit needs no phase of its own either, because a restored branch cannot tell that it had one. It is a prepared branch without keys.

## Evidence

The simulator hashes every message with its time. 3,000 seeds had the same hashes before and after, once the old code had three deliberate differences:
a lookup has its flag without reads too, a lookup is no dry run, and a decision record precedes the settlement of its escrow blocks.

The machine was too busy for timing: seven alternating runs of `BenchmarkPurchase` took 4.6 to 6.3 s before, and 4.3 to 6.3 s after. So the table has Cachegrind's counts for one commit,
from the difference between 130,000 and 30,000 of them. They cover the transaction layer of all leaders, and the benchmark's encoding of the requests.

| | `BenchmarkPurchase`: instructions | Misses of L1, and of a 2 MiB cache | `BenchmarkCheckout`: instructions |
|---|--:|--:|--:|
| ac32cf6 | 24,524 | 137, 89.5 | 22,162 |
| With named mutations, flags as a varint and the hold clock | 24,909 | 140, 91.2 | 22,512 |
| With the state machines too | 25,146 | 140, 90.5 | 22,731 |

So they add 1% to the instructions of a layer that takes well under half of a purchase's CPU time. A transaction shrank from 1,056 to 1,000 bytes, and a branch from 624 to 584.
