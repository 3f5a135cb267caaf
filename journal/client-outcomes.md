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
| **The keys of the first fetch** | Chosen. They are all that a deterministic function fixes before it sees any row. |

The fingerprint is set once and travels in the retry token, so the attempts of one call match even if they choose keys at
random. Two cases remain undecidable: equal first keys with other parameters, and random first keys across calls. For those
the caller sets the fingerprint, as `rail` does. A duplicate whose request hash differs is also marked `rerun`, which is the
only signal for outcomes of format 1.

The fingerprint adds 8 bytes to interactive outcomes and nothing to a purchase. Taking half of the request hash for it would
have kept the encoding, but old outcomes could not have been told from new ones. The coordinator's format version gates it.
The ID's shard may differ, which is safe because every accepted peer reads version 2.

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
