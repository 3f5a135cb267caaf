# Three lost disks served an empty shard

**Found by** an independent test of the recorded history.

**Symptom.** All three replicas set their files aside within a second, and the shard then answered that committed rows were absent.

**Cause.** Two empty replicas had the third's position as their floor. When the third lost its data, they lowered the floor to its empty log, and counted as initialized.

**Fix.** A replica that has lost data repeats its handshake when the source of a floor loses its own. That handshake needs an initialized replica. A first version only began a new history there, which would still have served no rows.

**Cost.** Such a shard is unavailable instead of empty.

**Test.** `TestLossOfTheLastDiskBeginsNoEmptyHistory`.
