# A barrier read returned a version that the counter never had

**Found by** the checker, in simulations with a second accepted loss. The violation was first taken for a gap in the checker's model, and excused.

**Symptom.** After an accepted loss, 222 of 27,651 rows of barrier reads had the old value with a delta count of the recovery epoch times 2^32, minus 1.

**Cause.** The first addition of a recovery epoch raised the delta count to the epoch times 2^32, after the write's observers had run. A barrier read undid only the addition.
A cut had the opposite error: it applied a late addition to its preserved row without the jump, and so repeated a version of the abandoned epoch.
With escrow blocks the count also depended on the order of the additions, because the jump absorbed all additions of the first write.

**Fix.** The jump is part of `lock.Write.ApplyTo`, which the leader's row and the cut share, and replaces only the high 32 bits. The low bits thus always count additions, in any order.
An undo record has the previous count, which is restored if no other addition remains.

The checker now models the jump: the first observation after a write may have higher high bits, and all later ones must agree with it. The simulator's exception is gone.

**Tests.** `TestAcceptedLossLeavesOneVersionForEachStateOfACounter`, `TestVersionAtABarrierIsIndependentOfTheOrderOfAdditions`, and the mutation `barrier-read-keeps-the-delta-count-gap`.
