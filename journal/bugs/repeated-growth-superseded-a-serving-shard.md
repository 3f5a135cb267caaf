# The file of a repeated growth superseded a serving shard

**Found by** the independent test of the fixes for outdated cluster files.

**Symptom.** One copy of `cluster.yaml` cancelled a growth and began it again, while another finished the first. Once the first copy reached the hosts, the three nodes of the added shard exited, and empty ones took their place.

**Cause.** The check compared only epochs and shard counts, which both growths share. Nodes adopt the highest generation that any file has, and spread it.

**Fix.** A file is outdated if an instance below the generation of its `new_groups` has applied a later epoch than the file has. Commands refuse it, `up` starts nothing with it, a node refuses to start with it, and a running node ignores it. The cache of moves omits the generation of `new_groups`, which would outlive the file.

**Cost.** With a file that adds a shard after a removal, a node asks three others at its start and at a reload, for at most 1 s. If none of the three answers, the file passes.

**Test.** `TestFileOfARepeatedGrowthSupersedesNoServingShard` and `TestMoveCacheOmitsTheGenerationOfNewGroups`.
