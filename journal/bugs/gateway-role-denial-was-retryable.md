# A gateway reported its own insufficient role as `unavailable`

**Found by** an independent test of the clients.

**Symptom.** The manual's gateway, which has the write role, answered an administrator's `CreateFeed` with `unavailable`. No retry could succeed.

**Cause.** A refused connection and a role that is too low were the same `ErrDenied`, and the server mapped both to `unavailable`.

**Fix.** The second is `ErrRoleTooLow`, which wraps `ErrDenied` and becomes `permission_denied`. That code means "no effect", so a transaction whose earlier request may have committed never has this error, and stays `unknown`. A revoked or unknown token stays `unavailable`.

**Limit.** If a gateway's token is replaced by one of a lower role during a call that changes a feed, some shards may have executed it before the denial. Repeat it at a node.

**Tests.** `TestGatewayDistinguishesItsInsufficientRoleFromItsRevokedToken` and `TestRoleErrorIsFinalOnlyIfNoRequestMayHaveCommitted`.
