# Mutations as named points

## Problem

Each of the 262 mutations was a replacement of source text. Most changes of the core broke some, a replacement that still applied could fail to compile, and each needed its own build.

## Options

| Option | Result |
|---|---|
| A comment beside the line, with the replacement | It moves with the code, but a renamed identifier still breaks it, and it still needs a build. Not built. |
| A constant for each mutation, in one package | The compiler checks the names, but every new mutation edits one file. Not built. |
| **`mutation.IsActive("name")` behind a build tag** | Chosen. One build serves all, and a test compares the names in the source with the lists. The cost is about 300 conditions in the product's source. |

## What went wrong

- A point can stay in code that no test reaches any more. After the typed requests, reads built a request for each shard, so the scenario for `second-shard-trusts-min-timestamp` no longer passed through it. Only the whole run shows that.
- Five mutations needed 1,700 to 2,700 of the 3,000 seeds, and seeds change their meaning with the code. The limit is now 12,000, and a mutation that a scripted test detects sooner tries that first.
- A detector that fails without a mutation "detects" all of them. That happened twice, with a set-up error of the simulator and with a golden file, and the control showed it.
- A mutation made a simulator loop allocate 120 GB. The loop is fixed, but the runner has no memory limit.
