# An outage of the run's API nodes violated shard isolation

**Found by** the independent test of the tester's verdicts.

**Symptom.** With `--api-nodes 2`, a kill of shard 0 stopped both API nodes, and the run blamed the other shards for the failed calls.

**Cause.** The outages of the history ignored the route of the requests.

**Fix and cost.** The history also has the periods in which no API node connects the clients to a shard. They excuse only `shard_isolation`, because resolutions use the SDK.

**Tests.** `TestAPIOutagesNameTheShardsThatNoAPINodeReaches`, `TestOutageOfTheAPINodesExcusesAStall`.
