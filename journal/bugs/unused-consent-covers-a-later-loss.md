# An unused consent covers a later loss

**Found by** the independent test of repairs and replacements. It is open.

**Symptom.** `replace-host --accept-data-loss` runs while a peer restarts. That peer returns, and a purchase commits. Before the replacement first starts, one disk is emptied and the other is restored from an earlier copy. The shard serves without the purchase, and asks nobody.

**Cause.** The consent stays in the cluster file until its instance joins, and only an election that one of the disks remembers ends it. [The consent beside a stale leader](stale-leader-hid-the-need-for-consent.md) lengthens the time in which it is recorded by two election timeouts.

**What a fix needs.** Evidence of the later election outside the two disks, such as the machine records, or a leader that withdraws the consent from the cluster file. Neither has been tried.
