# The node of an added shard was told to use a removed shard's directory

**Found by** an independent history check, whose driver starts single nodes as their units do.

**Symptom.** After a shrink and a growth without `cluster up`, which deletes the removed nodes, node 2.2 refused to start: "its data is in data/2.2-g2; set 'data_directory: data/2.2-g2'". With that setting it joined the new group with the log of the deleted one. The group's leader then reported lost commits and waited for an operator, so the growth never finished. The group had no slots yet.

**Cause.** An unused directory yields to any default directory with a log of the same address. Resharding reuses addresses.

**Fix.** The directories that the cluster file lists under `removed_nodes` are no candidates.

**Limit.** A log does not identify its group. The files of a removed node in the directory of an added one are [recognized by their term](added-node-ran-on-the-log-of-a-removed-shard.md).

**Test.** `TestNodeOfAnAddedShardIgnoresTheDirectoryOfARemovedOne` in `internal/node`.
