# Answers that misled a client

**Problem.** The commit protocol was safe, but independent clients that followed the documentation still reported wrong
results. Each case below was reproduced first. The options were compared by reasoning; the rejected ones were not built.

## Outcome queries

`GetOutcome` and `ResolveOutcome` answered `refused` when the ID's shard had no leader. It described the query, in the field
that otherwise describes the transaction.

| Method | Choice | Rejected |
|---|---|---|
| `GetOutcome` | An error, as for every other read. | The status `unknown`. The importer tested for `refused` and took every other non-final status as "no marker", so it would have misread the new one. Other programs would too. |
| `ResolveOutcome` | The status `unknown`, on which callers already retry. | Marking the call as `WasUnknown`: it would then wait for its whole deadline on an unreachable shard. |

The API page promised that errors other than `deadline_exceeded` have no effect. The server cannot keep that promise,
because the client's library produces codes too. The page now lists the four codes that only a node produces before a
commit. The Node.js example had a list of retriable codes, and now has the inverse list. Behind a proxy that dropped one
response after its commit, connect-node reported `canceled` or `internal`; the old example failed on both, and the new one
gets the duplicate.

## A rerun, or the reuse of an ID

Any interactive request was a duplicate of any interactive outcome. In `rail`, a refund of 200 under the ID of a refund of 100,
and a cancellation under that ID, both returned `committed`. The request hash cannot separate the cases, because a rerun reads
its own effects.

| Compare | Why not |
|---|---|
| The written keys | "Read a counter n, write item/n" and "take the first free seat" write other keys in a real rerun. |
| All fetched keys | The same, for reads that depend on reads. |
| Any overlap of keys, in a Bloom filter | Two orders of one wallet overlap. |
| The call's owner (priority and nonce) | A retry after a client crash has a new one. |
| The keys of the first fetch | The default of formats 2 to 4: they are all that a deterministic function fixes before it sees any row. But a debit of 500 under the ID of a debit of 10 has the same keys, and was answered `committed`. |
| A random value for each call | It recognizes a call's own attempts exactly, but makes a second call with equal operations a mismatch. Storing both needs another field in every interactive outcome. |
| Whether any attempt of the call was `unknown` | Another transaction's outcome then passes for the call's own. |
| **The caller's fingerprint, or else the operations; and the hashes of the call's own requests** | Chosen. |

Without a fingerprint, the hash of the operations is stored in its field, so the encoding is unchanged. The client keeps the hashes of its last 256 commit requests, also in the retry token,
and turns the coordinator's mismatch into a rerun if one of them is the recorded one. A new call that reads its own effects and writes something else cannot be told from a reuse.
It now gets the mismatch error, which carries the recorded outcome. So does a retry of an outcome of format 1, which used to match every fingerprint.

The fingerprint adds 8 bytes to interactive outcomes and nothing to a purchase. Taking half of the request hash for it would
have kept the encoding, but old outcomes could not have been told from new ones. The coordinator's format version gates it.
The ID's shard may differ, which is safe because every accepted peer reads version 2.

## A refusal of a committed ID

`refused` describes one call, but programs read it as "not charged". An option, `WasUnknown`, fixed that only for those who passed it. Each client now remembers the IDs that it has
reported as `unknown`, in two generations of 100,000.

| At the bound | Why not |
|---|---|
| Forget the oldest silently | A large outage, which is when retries matter, brings the wrong answer back. |
| A Bloom filter that never forgets | A long-running process ends up answering `unknown` to everything. |
| Treat every call as `WasUnknown` | Such calls bypass load shedding and wait for their deadline, at the worst moment. |
| **Report each refusal as `unknown` until the evicted IDs are ten minutes old** | Chosen. Those calls had no effect, so their IDs are not added, and the state ends by itself. |

A final outcome does not remove an ID, because two callers may share it. API servers remember nothing: their callers retry through any server, and a remembered ID would hide a permanent error behind `unknown` forever.

With the memory, a Go function's "sold out" after an `unknown` would have been `unknown` on every retry, since the first request might still arrive. `Transact` now aborts the ID first, as Node.js and Python did.

For a new client, a refusal has `id_checked`. A flag from the coordinator would have been free, but a deposed leader can refuse an ID that its successor has committed. So the client looks the ID up, for at most
250 ms, after the refusals that last: `unreachable`, `in_doubt` and `disk_full`. That also finds the outcome of a call that was refused at a hot key's shard or at its first read. After `overloaded` it would add load, and a timeout leaves no time.

## Whitespace around an ID

`"order-1 "` got `not_found`, then a final `aborted`, while `"order-1"` had committed. A retried commit with it charged again.

| Option | Why not |
|---|---|
| Trim everywhere | Outcomes that format 1 recorded under such IDs become unreachable, and their retries commit again. |
| Look up the trimmed ID too | It may still be in flight, so `aborted` stays misleading. Aborting it as well ends a transaction that the caller did not name. |
| Refuse only queries | A client with an `unknown` commit under such an ID could never resolve it. |
| **Return a recorded outcome, and otherwise refuse in every method** | Chosen. The ID can never get an outcome, so the error is final too. |

The coordinator checks this once it holds the absent outcome row. The cost is that a program with padded IDs must trim them.

## The cancellation recipe

It lacked `check_exists` on the order. With the released binary and an absent order it committed, and created 3,000 cents and
3 seats. Its documented run passed because it used only a committed order. The test now calls the page's own shell functions
with absent, rejected, aborted and repeated orders. The checkout example had a relative: it answered a cancellation with "no
such order", and a delayed purchase then charged the rider. It now resolves the purchase first.

## `pending` after `committed`

A hot key's shard coordinates, and answers the client before the ID's shard hears the decision. `GetOutcome` then said `pending`.
The shard could have kept `pending` for attempts that it coordinates itself without an intent, but a caller can do nothing with that
status except ask again. So the session repeats every such lookup, as `Validate` already did, and no call returns it. The checker had
accepted it, and now does not.

## An error after an unknown request

The session returned the status `unknown` together with the error of a resend, and the API kept only the error. For an expired ID that was
`invalid_argument`, which means "no effect". The API now keeps the status. Doing only that would make a caller who repeats `unknown` calls
loop forever, so the next call gets the error, `failed_precondition`, even with `wasUnknown` or a retry token. `out_of_range` was the other
candidate, but released clients take it for a feed error without effect. They treat an unfamiliar `failed_precondition` as unknown, which is true.
