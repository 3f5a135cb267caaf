# A stopping node wrote its stop token to an outdated copy

**Found by** an independent test of the operator's tools.

**Symptom.** A symbolic link was changed to an outdated copy, or the copy was mounted over the directory, before the stop. All replicas then served an overwritten value. Once the token was fixed, the originals turned out to be corrupt as well: the last checkpoint had written its table to the copy.

**Cause.** The node resolved the configured path again for each file.

**Fix.** The token is written and synced relative to a descriptor of the locked directory. Other files use the real path from the time of the lock. If that path has been replaced, the stop omits its checkpoint. A node exits instead of recording a join on another directory than the locked one.

**Cost.** One more descriptor.

**Test.** `TestSwitchToACopyBeforeTheStopRefusesItAndKeepsTheOriginal` and `TestNodeExitsIfTheLinkChangedBeforeItsJoin` in `internal/ops/cluster`. The case was rerun with real mounts.

**A regression.** An independent test of this fix renamed the target of the `data` link under running nodes, and updated the link. They exited at their next checkpoint. [Descriptor paths](mount-over-running-node.md) have since fixed that, and a mount or rename over the real path.
