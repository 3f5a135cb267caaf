# A leader whose disk stalled during reads was never replaced

**Found by** the simulator's check of progress with a failed minority, after its seeds had changed.

A replica measures its disk by its syncs. If the disk stalled while no entry was pending, and every later request needed a row from it, the leader proposed nothing. Its shard then answered none of those requests until some write found all its rows in memory.

A leader now proposes an empty batch after 250 ms without a finished load or scan, so that the usual transfer follows. `TestLeaderWithOnlyStalledReadsIsReplaced` has the schedule.
