# `import --overwrite` exited at a short outage

**Found by:** an independent test of the fixes to `import`.

**Symptom.** A shard paused for 5 s in the write phase, and the import exited with `request refused`.

**Cause.** Commits were retried for a minute, but the reads before them were not.

**Fix.** The reads and lookups of a batch are retried for as long.

**Test.** `TestOverwriteOutlastsAnOutageOfItsShard`.
