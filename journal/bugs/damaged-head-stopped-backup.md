# A damaged `changes.json` stopped a continuous backup for good

**Found by:** independent test from bug reports of other backup tools.

**Symptom.** After one flipped bit, each start of `backup --follow` exited 1.

**Cause.** The cluster ID and the feed's name came only from that file, so its error preceded the case that starts a new generation.

**Fix.** They come from an earlier head, or from a manifest and whatever name the damaged file still has. Failing that the feed gets a new name, and the earlier feed stays until it is deleted. A directory in which no file names the cluster is refused. Cost: one full copy.

**Test.** `TestFollowerContinuesAfterItsHeadIsDamaged`.
