# Two rounds and no escrow blocks by default

## Problem

A review of the documented limits showed, on real processes with default settings, that two optimizations each broke a promise:

- With [one round](one-round-commit.md), a seat on a healthy shard stayed reserved for a whole partition of 30 s, although its coordinator had a majority.
- With [escrow blocks](escrow-blocks.md), a purchase committed while no replica of its seat's shard ran.

The manual had been narrowed to allow both.

## Options

| Option | Result |
|---|---|
| Let a new leader abort an intent without the silent participant | Unsafe: the previous leader may have answered `committed`. |
| Check that the counter's shard is reachable before a block is used | That is the round trip which a block saves. |
| Turn both off by default | Chosen. Merged additions and guarded decrements remain. |

Both paths stay as switches. `disable_escrow_blocks` keeps its name and now defaults to true, so every existing cluster file means what it says.
The options only decide whether a new intent or block is created, so those in an existing log are recovered as before.

## Cost

At 540ed0f on one machine at 250,000 purchases a second, quiet runs had a p50 of 29 and 30 ms and a p99 of 46 and 62 ms with both changes, against 21 and 30 ms without.
One counter is limited to about 300,000 additions a second.

## Tests

The scenarios and the engine's tests set both switches, so the coverage of those paths is unchanged. A quarter of the random simulations take two rounds.
