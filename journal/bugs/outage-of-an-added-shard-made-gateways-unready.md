# The outage of one added shard made every gateway unready

**Found by** the independent test of resharding.

**Symptom.** After a growth from 4 to 5 shards, stopping shard 4 made every gateway answer 503 to `/readyz`, so a load balancer stopped all sales.

**Cause.** The check scanned each initial shard, which needs every shard that now has one of its slots.

**Fix.** It scans single slots, evenly spread: one for each initial shard, and at least 16. Any answer suffices.

**Cost.** A cluster of fewer than 16 shards gets 16 empty scans for each check, instead of one for each shard.

**Test.** `TestGatewayIsReadyWithoutAShardThatHasSlotsOfAllInitialShards` in `internal/node/server`.
