# One admission policy for the HTTP port

## Problem

Each overload bug of the API server had added a pool or a queue. There were nine memory pools, three call queues and three wrappers of the `ResponseWriter`, each with its own rule for a stalled client.
A new method had to be placed in them by a `switch` on its path, and each new pool raised the bound on the memory, which was 448 MiB besides the streams.

## Options

| Option | Result |
|---|---|
| One pool for everything | Not built. The pools exist because large messages excluded purchases, purchases the outcome queries, and those the handshakes. |
| One table of fixed budgets | Not built. It is the nine pools in an array, and the bound is still their sum. |
| **A class may hold a share of the free memory** | Chosen. Network switches divide their buffers so. The total is bounded whatever the number of classes, and a class that arrives last still finds memory. |

With 512 MiB and a share of 1/7, a class alone gets 64 MiB, as most pools had. Large messages have 1/3 (128 MiB), callers without a token 1/15 (32 MiB), and outcome queries and handshakes 1/31 (16 MiB).
`TestFullClassesAreBoundedAndExcludeNoOther` fills all classes in random orders: each gets at least 4 MiB, and all together at most 400 MiB.

The cost is that classes affect each other. While large messages have their 128 MiB, unary calls get 48 MiB. The largest batch needs 56 MiB, so the only call of a class always fits.
Open streams keep a fixed count, because it follows the connection limit.

Every request is one `admission.Call`, which authentication precedes and routing follows. The queue has one dispatcher, and a list for each class.

The split did not shrink the code. The policy lost two wrappers, but four packages need exported names, comments and imports.

## Calls without memory

See [the bug](bugs/unpaced-refusals-took-the-cpu.md).
