# A failed read discarded a store that the shard needed

**Found by** the independent test of storage and upgrades.

**Symptom.** With one bad block on each replica, all three stores were discarded. With one in all, a store was discarded while a peer was shutting down. A damaged leader discarded its own while it supplied an empty replica.
Two damaged replicas discarded theirs for a lagging third, and the shard waited for an operator.

**Cause.** Only the file scrub checked the peers. The comparison of rows, state transfers and all other reads quarantined at once, and known damage did not affect leadership. Restarts ignored an announced repair.

**Fix.** [One decision](../repair.md) for all of them. A damaged replica keeps running, hands over leadership, and compares no rows.

**Cost.** A repair after a failed read begins a second or two later. Files that cannot be opened stay until a peer with complete data answers.

**Tests.** `repair_test.go` and `damage_test.go` in `internal/node`, `damage_test.go` in `internal/core/replica` and `internal/disk/storage`, and the mutations `damaged-leader-continues` and `wrong-rows-may-lead`.

The independent test of the last case waited for a quarantine, which no longer happens, and then for three ready replicas. The third [cannot catch up](../repair.md#limits), so the adapted copy requires only that the shard serves with every commit:

```diff
-        wait_until("a store is quarantined", lambda: any((cluster.get_data_directory(node) / "corrupt").exists() for node in (0, 1)))
+        wait_until("damage is found", lambda: any((cluster.get_data_directory(node) / "corrupt").exists() or cluster.get_status(node)["file_scrub"].get("damage") for node in (0, 1)))
+        time.sleep(20)
...
-            if all(cluster.get_status(node).get("is_ready") for node in cluster.nodes):
+            if all(cluster.get_status(node).get("is_ready") for node in (0, 1)):
+                cluster.require_commit(build_put("wallet/bob", "1"))
```
