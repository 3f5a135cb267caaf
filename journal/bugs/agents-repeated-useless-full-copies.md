# The agents repeated useless full copies

**Found by** the independent test of restores.

**Symptom.** While the feed expired during each full copy, the agents added 20 or more copies in 45 s and pruned none. No warning named `backup_max_bytes`.

**Cause.** `Follow` returns after two such copies, but each agent called it again after 2 s. Pruning needs a later restore point.

**Fix.** The agent reports the setting, and pauses for 1 minute, then 4, and so on up to the copy interval. A changed backup setting or a restore point of another agent ends the pause.
A stop until the operator acts would leave the cluster without a backup after a passing surge. Deleting the copies would remove the only states that can be restored.

**Cost.** The backup resumes later after such a surge. For as long as one lasts, the three agents still add up to six copies in each copy interval.

**Tests.** `TestAgentsPauseABackupWhoseFeedExpiresDuringEachCopy` and `TestBackupPauseGrowsUpToTheCopyInterval`.
