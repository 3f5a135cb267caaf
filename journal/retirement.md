# Replacing a replica that may still be running

## Problem

A new instance supersedes the old one unconditionally, and only the operator's word that the old machine is off makes that safe. A timer that did the same would lose data:
C returns after the check and commits with A, A loses its disk, and the empty instance supersedes the last copy.

## Design

The old instance must leave by agreement before the new one counts. `RetirePeer` makes a survivor that has a confirmed [exclusion](exclusion.md) of C ignore all instances of C below a generation, and
reports once that is synced. `IsRetirementComplete` requires both reports, from one exclusion and from incarnations that knew each other. Both survivors then have every commit of C, and never count it again.

| Rule | Without it | Test |
|---|---|---|
| Ignore an instance below the minimum generation, except for its handshakes and its evidence of a rollback | C is readmitted after the check. | `TestRetiredInstanceIsNotReadmitted` |
| Merge the minimum generations of every handshake message | A survivor that loses its disk forgets the retirement. | The same |
| During a handshake, a later generation of the partner revokes an exclusion | A returns on a copy from when A and C had excluded B, and the empty new C completes that pair. | `TestOldExclusionIsNotCompletedByANewInstance` |
| The new instance has a [loss bound](consent-to-a-loss.md) of zero, but its data is absent | One lost disk during the copy stops the shard; or two emptied survivors serve an empty one. | `TestNewInstanceIsNoLossOfData`, `TestNewInstanceBesideTwoLostDisksServesNothing` |
| The new instance starts with its peers' generations | After C and then B are replaced, A loses its disk and rejoins on the old C and the empty B. | `TestNewInstanceAndAFormerOneCompleteNoHandshake` |

A minimum never falls. So a controller cancels a retirement by giving the new generation to C's own directory. Dropping it would stop the shard for good if C has the only copy of a commit.

## Rejected option

Raft configuration changes with a learner were not built. They need entry types, and configurations in checkpoints and state transfers. They would not replace the handshake, because they cannot detect a rolled-back disk.
Their one gain is three running voters throughout a planned move.

## Evidence

The first draft lacked the third and the fifth rule. An exhaustive model found both, and random simulations had missed both, which is why each has a scripted test.

The simulator's fault `retireReplica` is a controller that acts on reports of any age, while the former instance keeps running. Its monitor checks both survivors' disks at the replacement, and counts no later sync of the former instance.
`CanLoseData` used to count an empty new instance and a running former one as lost disks, which would have excluded exactly the dangerous schedules. It counts neither after a retirement.

1,000 seeds of 20 s, with 1,615 replacements, passed. They are weak against broken rules: 300 of them found only two of six mutations, once each. The scripted tests find all.

A later seed showed a limit. A new instance restarted during its first handshake, so a peer knew an incarnation that its disk lacked, and it gave up its loss bound, as it must after a reinstallation.
One survivor then lost its disk and rejoined without the exclusion, and the other lost its disk too. The shard waited for an operator, although the first had every commit. Storing the incarnation before the request
would not help, because a copy of that disk makes the same claim later. So `CanLoseData` now counts such an instance as a lost disk, but only while a survivor lacks the exclusion.
