# Client deadlines, resends and the meaning of "refused"

**Problem.** Messages can vanish silently, yet a request may rightly wait seconds in a server's queue. A resend makes an
overload worse, and turns a clean `refused` into `unknown`. These choices were made by reasoning and checked by the
scripted tests of `internal/core/session`; the alternatives were not built.

| Question | Choice | Rejected |
|---|---|---|
| Where does a first request go? | Only to a replica that has answered a probe as the leader. It costs one round trip per shard and leader. | Sending to the preferred leader at once: every commit to a stopped cluster would be `unknown`. |
| When was a message lost? | Probes carry consecutive IDs and a connection keeps order, so a skipped ID proves a loss. A slow leader answers them all. A resend after 3 s covers losses between probes. | A short resend timeout, which duplicates a whole burst while it is queued. |
| When is a commit `refused`? | Each copy has a send number in its request ID and a bit in a mask. An answer without effect clears the bit, and the result is `refused` only with an empty mask. | One sticky flag set by any resend. It is safe, but reports `unknown` even after every copy was refused. |
| Who times out first? | The server, by up to 100 ms, so that its refusal arrives before the client's deadline. | Equal deadlines: every expired commit would be `unknown`. |
| When is a shard unreachable? | After 44 probe rounds (about 2 s) without an answer. | Elapsed time: a client that was itself paused would refuse calls on waking. |
| How are deadlines tracked? | A dense array of due times, swept when its recorded minimum passes, at most every 4 ms. With healthy shards that is once in 3 s. | A heap, which costs a logarithmic removal with cache misses for every call, although almost no call expires. |

**A limit.** "Refused promptly" and "a retry of an ambiguous commit is never refused" conflict when the ID's shard is
unreachable: a new call cannot know that an earlier one exists. `refused` therefore describes one call, and a caller that
retries after `unknown` says so with `WasUnknown`.

**The function's error in `Transact`.** Validating the reads is not enough. A rerun after a lost answer reads the effect of
its own commit, validates, and would report "sold out" to the buyer who got the last seat. So the ID's outcome is looked up
after the validation. If there is none but an earlier copy is unanswered, the result is `unknown`.

## Current behaviour in brief

The Go client probes all three replicas once a leader is silent for 100 ms, and sends a request again if a probe is lost.
