# Typed requests, and tables of methods, records and operations

## Problem

`wire.Request` was one positional struct of 26 fields for 27 methods, with seven of eight flag bits in use. `AbortCount` also meant that a cut may move, and a response's `Timestamp` had five meanings.
Record kinds were in four constant blocks, and were dispatched by numeric range. One operation was named in 26 files.

## Requests

| Option | Result |
|---|---|
| Protobuf for control messages | Not built. The deterministic core may not import it, and each message would need a conversion beside its schema. |
| A union struct with a field for each body | Not built. A method could still disagree with its fields, and each decode would clear them all. |
| An interface `Body`, with one function that lists the fields for both directions | Chosen. Most bodies take one to three lines for their encoding. |

Escape analysis decided the rest. A call through the interface moves the coder and the body to the heap, and a function that also decodes makes its slices escape.
The SDK's `Commit` would then have moved each caller's operations to the heap. So commits and bounds reads keep handwritten encoders, and their bodies are reused.
For the same reason an operation's descriptor has data and no functions, and `Row.Apply` stays an exhaustive switch.

The header has no epoch yet. Method numbers from 0x80 are reserved for a longer header, which costs no byte now.

Flags became a varint. The first seven encode as before, so no stored byte changed.

## Cost

Nanoseconds as minimum / median / maximum of 10 or 12 alternating runs, on a machine that other work overloaded. No benchmark gained an allocation.

| Benchmark | Before | With the three tables |
|---|---|---|
| `txn` Purchase, all leaders | 13,885 / 17,663 / 22,338 | 14,850 / 17,951 / 23,155 |
| The same, an earlier series | 19,149 / 24,081 / 28,850 | 18,367 / 24,092 / 32,820 |
| `session` Commit | 354 / 539 / 786 | 474 / 680 / 839 |
| `session` GetBounds | 178 / 281 / 370 | 191 / 295 / 403 |

By the medians, a purchase costs 0.15 to 0.45 us more, of the 54 us that it takes in all processes. The noise exceeds that, and `crush` was not compared.
A handwritten outcome in the response, in place of the coder's calls, made no measurable difference: 680 against 668 ns.

The API's feed now builds its messages from the binary encoder of `apiwire`, so that an operation's protobuf form is written once.
Converting and marshalling a purchase rose from 3.6 to 4.5 us to 6.9 to 7.1 us (three runs each). The Go client and `feed read` do not use that path.
A server that must stream more could append the encoded operations directly for binary callers.
