# Pages of wide holds ran a node out of memory

**Found by:** the independent floods of the core.

**Symptom.** 200 callers of `ScanHolds` in JSON, over holds with 256 additions on keys of two bytes, ended a node with 3 GiB within seconds.

**Cause.** A page was limited by its stored bytes. 1.3 MB of them became 256,000 operations and as many messages, before the call had reserved anything. The generated floods use long keys, which fill a page with far fewer operations.

**Fix.** A page ends at 16,384 reversals, and the API reserves memory for their number before it builds a message. The node then peaked at 462 MiB, and refused the excess.

**Cost.** Holds with more than 16 operations need more pages, and the shards read up to 16 times as many of their bytes.

**Not changed.** `Scan` also reserves only its encoded size, but a page has at most 10,000 rows. 4,000 callers of such pages took a node to 1.8 GiB, without an exit.

**Test.** `TestPageOfHoldsIsLimitedByItsReversals`.
