# A restored cluster rejected a lost commit without `restore_point`

**Found by** the independent test of backups.

**Symptom.** The retry of a purchase that only the source had committed was rejected by its version check, or refused with `id_checked`. Neither answer warned, and after the rejection `GetOutcome` did not either.

**Cause.** The rule listed the answers that deny a commit, and had only the rejections by a hold. But any guard can fail in the restored state and have passed in the source.

**Fix.** Every rejection and every refusal with `id_checked` has the restore point, in all three clients.

**Test.** `TestRestorePointAccompaniesEachUncommittedAnswer` in `internal/node/server`.
