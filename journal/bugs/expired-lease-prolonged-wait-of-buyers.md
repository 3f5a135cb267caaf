# An expired lease made buyers wait for a second read group

**Found by:** review of the tests. `TestInteractiveTransactionsStarveNoBuyer` failed on 4 of 40 seeds, and on 4 of 40 with the default options.

**Symptom.** The slowest buyer took up to 662 ms, against a limit of 600 ms and a median of 455 ms over the seeds.

**Cause.** A fetch from several shards can hold one lock for a whole lease while it waits for another. The leader then suspects the client, and refuses its queued fetches. They returned with their old priority and a new arrival time, so the interval after which they yield to additions began again. I first suspected the length of that interval, but the traced failures all had an expiry just before its end.

**Fix and cost.** Such a fetch moves to a later group if it delays additions, which the oldest never does. Over the same 80 runs the slowest buyer takes 497 ms. The median of committed interactive transactions went from 377 to 378 with the default options.

**Test.** `TestExpiredLeaseDoesNotProlongTheWaitOfBuyers` has four of the failing seeds. The first test keeps its limits, and also runs with the default options.
