# An outdated copy served at the mount point of its original

**Found by** an independent test of the operator's tools.

**Symptom.** The data was copied to a new disk, and the nodes ran on. With the new disk at the same mount point, all three returned an overwritten value, and then refused the originals as outdated. A symbolic link that was changed to the copy also served that value.

**Cause.** Files at the recorded path and mount point were not compared with the stop token.

**Fix.** They are refused if their file system ID or real path has changed and they contradict the token log. The ID alone proves nothing, because a reboot can change it on XFS or in a container. Different tokens alone prove nothing either, because a power loss can undo an unsynced write or removal. So the log lists a token only after its write to the data directory, or its removal, is durable.

**Cost.** One more sync at each join, two at each clean stop, and 69 bytes for each restart.

**Limit.** The tokens miss a copy between two crashes, and one at the same real path on a file system with the same ID. The [write record](outdated-copy-at-same-path.md) has since covered those.

**Test.** `TestNodeRefusesAnOutdatedCopyAtTheMountPointOfItsOriginal`, `TestNodeRefusesAnOutdatedCopyBehindAChangedSymbolicLink` and `TestCurrentFilesPassWithAnotherFileSystemID` in `internal/ops/cluster`. The case was rerun with real mounts.
