# Bugs in the node, the log and the disk fault injector

No run of the tester has found a safety bug in these packages so far. These are the defects that were found.

| defect | how found | fix | test |
|---|---|---|---|
| Recovery would have reported corruption if the oldest live frame began with entries that the same frame went on to replace. | Reading the code before its first commit. | Such entries are skipped until the first live one. | `TestLogMatchesModelAcrossCrashes` |
| A power loss tore only the last unsynced log write, so a log that never synced survived the fault. | The mutation `log-never-syncs` was not caught. | Every unsynced write is destroyed, from the middle of the first. | Its successors `aio-write-never-syncs` and `blocking-write-never-syncs`. |
| AIO writes bypass the injector, so no fault test would notice a missing `RWF_DSYNC`. | Review after the previous defect. | The flag is asserted. | `TestAIOWritesAreRecovered` |
| A leader waited for the whole hand-over timeout when the entire cluster stopped. | `cluster down` took 1.7 s for 6 nodes. | The wait ends once neither peer is connected. | None; it only costs time. |
| The node reset GOMAXPROCS every second, which removed the processor that the transport had added for a relay. | Work on the relays. | The node adds that processor itself. | None. |
| A follower's catch-up blocks its leader's loop on disk reads. | p99 of 1.2 s for 4 s when a zone restarted in `zone-failure.yaml`. | Avoided for outages that the log cache covers, and otherwise by the later [prefetch](catch-up.md). | None. |
| `ShareMemory` replaced the ballast while a status request read its length. The race detector halted the node, which showed only as refused connections. | One CI run. Four concurrent loops of the test then each hit it within a minute. | An atomic pointer. A failed cluster test now prints the end of each node's log. | `TestNodeLowersItsMemoryBudgetForMoreNodes` polls the status during the reopening. It failed at its first run before the fix. |
| The detached nodes of `cluster up` outlived a killed test binary. | Leftover processes. | A watchdog process of the tests kills them when its pipe closes. | `TestNodesEndWithAKilledTestBinary` |
