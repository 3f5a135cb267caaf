# A writer on an incomplete copy ends the original backup

**Found by** the independent test of backups. It is open.

**Symptom.** `backup --follow` on a copy that lacks a log segment deletes the original's feed. With 20 ms of delay on one shard, the original's writer exits; a restart recovers. Separately, a writer whose reads of `changes.json` fail for 15 to 20 s at its start exits with "has another writer".

**Cause.** `resumeLog` begins a new backup with the copied feed name, and `recreateFeed` deletes that feed. In the second case `closeLog` compares the head, now readable, with the empty writer ID of `recoverHead`.

**What a fix needs.** A new feed name for such a restart, and a head of unknown ownership that is read again before the comparison.
