# Two reinstalled hosts passed a replica that knew of their later writes

**Found by** the independent test of the operator's tools.

**Symptom.** One replica was down during a purchase. The other two hosts lost their disks and got the operator's directory again, with the unused data directories of `cluster init`. The shard served without the purchase, and sold its seats again.
Disk snapshots of both hosts, or a repeated `restore --host`, did the same.

**Cause.** Only a machine's own records made a disk count as lost in a handshake. The third replica knew of later writes by both, but it compared those only with the messages of running replicas, and forgot them when it adopted a new incarnation.

**Fix.** A replica keeps a peer's last progress in its state record until the new incarnation reports its own, and each handshake reply has it. A replica whose log is behind that counts as lost, for itself and for the third replica. So the [wait for an operator](../consent-to-a-loss.md) applies.
The independent test of that fix found that a copy from a catch-up kept its loss bound. A witnessed write beyond the bound now clears it.
A replica that catches up is likewise a witness of its source's reply.

| Option, by reasoning | Why not |
|---|---|
| Any later incarnation at a peer counts as a loss | A restart during a handshake looks the same, so two power losses in a row would need an operator. |
| The witness withholds its reply until the replica admits the loss | The third replica may already have the earlier reply, which says that nothing is lost. |
| Keep the evidence in memory | The witness can adopt an incarnation through the other peer, and then restart. |

**Limit.** The stored field is of format 7, so until `cluster finalize` a witness [stores a packed form](restarted-witness-lost-its-evidence.md). A request says whether its sender can decode the reply's field: sent to all, it kept a node of the previous release from learning that its build is too old. A witness that knows of no write beyond the old disks, or beyond such a bound, reveals nothing.

**Tests.** `witness_test.go`, with six mutations.
