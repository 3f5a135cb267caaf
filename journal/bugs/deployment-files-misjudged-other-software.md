# The deployment files assumed more than Kubernetes, Prometheus and systemd provide

| Symptom | Cause | Fix |
|---|---|---|
| A rollout deleted a pod while another was unready, so every shard lost its majority. | With `Parallel`, the controller waits only for pods with a higher ordinal, and a deletion ignores the disruption budget. `OrderedReady` never starts the second pod. | `OnDelete`, and `rollout.sh`, which evicts. Both behaviours were observed with the API server and controller manager of 1.34. |
| `PuckettDiskCorrupt` fired again an hour after a gap in the scrapes. | It compared a counter with its value an hour earlier, and took an absent sample for 0. No other rule has an offset. | A gauge with the time of the last corruption. It also shows one in a gap, or after a restart that leaves the count equal. |
| A mistyped host ended the systemd unit with success. So did an address that was not yet assigned at boot. | Every host other than the replica's meant status 3. | Status 3 needs a known host, and the unit reports it as a failure. A removed host now restarts its nodes until they are disabled. |
| The steps after `restore` copied `ca-key.pem` to every host. | The message and the manual named the whole directory. | Both exclude the key. |

**Tests.** `TestAlertsOfSyntheticSeries` and `TestOnlyAKnownHostExitsAsMoved`. The rollout has no test in CI.
