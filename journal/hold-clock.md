# The hold clock

## Problem

A timer of the current term runs on the leader's monotonic clock, but a new leader had only the hold's deadline and the [median of three wall clocks](bugs/one-wrong-clock-expires-holds.md).
Two fast clocks on the hold's shard, or two slow ones on the shard that dated the deadline, expired a hold at once, and a paying buyer lost the seats.

## Options

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Restart every timeout at a leader change | Never early, but each election keeps all seats for up to another timeout, and frequent elections keep them forever. |
| Followers keep timers too | Followers would have to parse rows and keep a million timers, and a rolling restart still loses all of them. |
| One shard time that never advances faster than a monotonic clock | It falls behind for good in each outage, while another shard dates the deadline. All later holds would be late. |
| A table from deadlines to the times at which they were applied | It needs no change of the row, but one slow coordinator delays all holds of the shard. |
| A replicated clock for each shard, and a second deadline on it in each row | Chosen. |

## Design

A leader logs its reading before its first hold, and then once a second while the shard has active holds. A replica continues from the last logged reading, from the moment at which it applies it.
That moment follows the reading, so the clock of a later leader is never ahead of an earlier one's. A row's second deadline is set by the row's own shard, after a reading of the same term.

My first design took the highest estimate of all records and of the peers' pongs, to lose less time. That is unsafe: a leader that has just restarted dates its holds with a clock that is behind its followers'.
Only the last record of the log may count.

A new leader requires both deadlines, so a jump of a follower's monotonic clock alone does no harm either. It still never waits longer than one timeout.

## What bounds the lateness

| Event | Time that the clock loses |
|---|---|
| A follower that has been running takes over | The delay with which it applied the last record, usually below 50 ms |
| A replica takes over before it has applied a record that was logged after its start | Up to 1 s, and the time for which the shard had no leader |
| A leader changes while a hold or extension of another coordinator is undecided | For that hold, the time from the decision to the change |

So a hold is not charged for an outage of its whole shard, in which its buyer could not have confirmed it either.

## Cost

- One small log entry a second on an otherwise idle shard that has holds.
- One byte in an active row, and up to five after outages, because the row has the difference of the two deadlines.
- The hold clock starts at the wall clock. So a hold of a restored cluster or of an earlier format, which has no second deadline, [uses its first one](bugs/restored-hold-expired-by-wall-clocks.md) on both clocks.

A jump of the leader's own monotonic clock looks like a pause, after which a hold must expire. That has no fix.

## Tests

The `TestHoldClock` scenarios, and five mutations in `hold_mutations.go`. The simulator requires every expiry to follow its timeout, whatever the wall clocks are.
