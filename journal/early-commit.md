# Failed votes without a sync, and early commits

## Problem

More than half of the checkouts of `full-release` are rejections, and a fifth meet a sold-out row with an undecided return or reservation. A rejection took two syncs in series, and
a commit in one round kept its locks on the participants for two. [Sold-out rows](sold-out-rows.md) has the measurements; this entry has the two safety arguments.

## A failed vote waits only for a leadership check

`VoteFailed` promises nothing: the participant holds no lock and logs no record. It waited for a batch only to be true, which is what [bounds](availability-reads.md) need too. It now uses their queue.

The guard fails in every outcome of the undecided transactions in the lock table. That table could differ from the shard's real state in three ways:

| Difference | Rule |
|---|---|
| A later leader has committed more | A follower confirms the term after the evaluation. |
| This leader has decided a write that a crash would undo | The vote waits for the batch if any key of the branch has an unapplied `DecisionBatch`. The decisions of other coordinators are durable before they arrive. |
| The next leader could reuse the vote's timestamp | The vote waits for the batch if the clock is above the reserved clock of the applied log. |

The outcome is still decided by one entry of the ID's shard, which withdraws the intent and writes the outcome row. So its uniqueness through a failover is unchanged.

I did not build an implicit rejection, in which a participant logs its refusal and the client is answered before the outcome row is durable. Every leader would have to name the same failure, so the coordinator would need
all votes, and each refusal would need a record and an acknowledgement. It would save the leadership check and one message delay.

## A participant with waiters hears of a commit at once

A commit in one round is final when the coordinator answers: the intent and all prepare records are durable, the votes are within the distance of the intent, and no barrier defers it. The client learns of it then,
so a participant may too. The participant writes its rows and releases its locks.

One thing must not happen. If the participant also forgot its prepare record, a new leader of the coordinator's shard could find the intent, hear "absent", and abort an acknowledged commit. So the same batch
replaces the record with one that has the same attempt and vote, and no keys. That branch answers inquiries under every leader, applies nothing a second time, and ends with the ordinary decision. The stored format is unchanged.

- A decision of two rounds is never sent early, because a crash of its leader undoes it. The delivery marks the results that are implicit commits.
- A late copy of a prepare has a vote above the commit's timestamp, and ignores the message as it does a decision.
- A reader that sees the early write and then looks up the ID finds the outcome, or the restored intent, for which it waits.
- Cuts and barrier reads get the write with its timestamp, as from a decision. The feed's resolved timestamp stays below the intent until the commit record.

The participant asks with the existing query, when a request queues behind the branch, or at once if the key already has a queue or is a scarce counter. Other commits send nothing more.
A branch that receives an early commit logs its values twice, since no commit record can refer to its replaced prepare record.

An abort cannot be sent early in the same way. A deposed coordinator could abort one participant while its successor commits the intent, with a late copy of the failed prepare.

## Tests

Each rule has a scenario and a mutation: `reject-on-deposed-leader`, `failed-vote-reveals-an-unlogged-decision`, `early-commit-ends-the-branch`, `early-commit-keeps-the-logged-steps` and `early-commit-of-two-rounds`.
The scenarios that withhold a decision now withhold early commits too. The simulator counts early commits, and its test requires them.
