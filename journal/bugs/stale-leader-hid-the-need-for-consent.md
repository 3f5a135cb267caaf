# replace-host dropped the consent beside a leader without followers

**Found by** the independent test of storage and upgrades.

**Symptom.** Both followers' machines were replaced with `--accept-data-loss` right after they failed. The commands succeeded without recording the consent, and the shard waited for `force-rejoin`.

**Cause.** A leader reports that it serves for two more election timeouts. The command took that as proof that no commit is lost, which the handshake does not accept.

**Fix.** A serving leader spares the consent only if the other peer answers, and is not in a handshake.

**Cost.** With that flag, a shard whose other peer runs but does not answer the command begins a recovery epoch needlessly.

**Test.** `TestServingLeaderReplacesConsentOnlyBesideAFollower` in `internal/ops/controller`.
