# Audit entries were erased, dropped or hidden

**Found by:** the independent tests of agents, and of the known issues.

| Symptom | Cause |
|---|---|
| A read token rotated an administrator's entry out of an agent's log in 20 s. | The agent logged each `POST` with a valid token, also on the route for joins, which needs no role. |
| A feed was created without an entry while a gateway's standard error was stalled. | Audit entries shared the queue that drops lines. |
| A write token hid its deletion of `wallets/` behind 300 other deletions. | A full summary only counted further prefixes. |

**Fix.** A token's action has its entry, or is refused as `unavailable`.

- The log retains an entry that names a token until it is written, and repeats a failed write. Each token may have 4 MiB of them, so none displaces or blocks another. At that limit the HTTP port, the agent and the leader refuse the action.
- An HTTP request waits up to 1 s for the write, so a crash loses no entry of a working log. It does not wait for a log that is already stalled.
- A full summary is written at once, at a limited rate. Beyond that rate the deletion is refused. The API logs a deletion before it begins.
- An agent logs only the routes that need the admin role, and limits the entries of lower roles as a node does.

Refusing every action until its entry is written was rejected: on a full disk it would refuse the deletions that free the space. The node key is never refused, because replacements depend on it.

**Cost.** On a server that logs to standard error, a token's deletions are limited to 160 KiB of distinct prefixes at once and then 4 KiB a second, which is about 180 a second of 20 bytes. Before, those above 75 a second ran without an entry. `--log-file` has no such limit.

**Open.** A crash loses the entries that a stalled log retains, a leader's last queued ones, and an unwritten summary. With `--log-file`, a token can still rotate its own deletions out of their 32 MiB. A write token can also delete rows with ordinary commits, which are not logged.

**Tests.** `TestReadTokenCannotFillTheAuditLogOfAnAgent`, `TestAuditEntriesOutlastAStalledLog`, `TestFailingLogRetainsEachAuditEntryOrRefusesItsAction`, `TestGatewayLogsEveryDeletionOfATokenOrRefusesIt` and `TestLeaderRefusesDeletionsThatItCannotLog`.
