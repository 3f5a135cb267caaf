# Huge pages for the Go heap

## Problem

At 40,000 purchases a second a leader handles two purchases and six prepares in a wake-up, and took 320 us for it. Its user time for a purchase was about four times that at 400,000 a second.
The profile had no peak: the time lay on the first access to each object. A process that shares its cores with 143 others has no TLB entries when it wakes, and in a virtual machine each miss walks two page tables, which are cold too.

The store already used huge pages. The Go heap did not, because the kernel's setting is `madvise` and the runtime gives no advice.

## Method

Separate runs on a shared machine differ by 10% and more. So the variants ran **at the same time, on different shards of one cluster**, and the table has the median CPU time of each group's processes. Groups with
equal code agree within 2%. All runs are `crush` on 2.8M rows at 40,000 a second, on 24 cores.

| Variant | Leader, ms a second | Two followers |
|---|--:|--:|
| Small pages | 144.4 | 70.2 |
| **Huge pages for the heap** | 124.5 | 63.6 |

[Earlier](commit-path-cost.md) the same idea gained 3% at 500,000 a second, and was dropped. Large batches amortize the misses, so that was the wrong load to judge it by.

## Options

| Option | Result |
|---|---|
| **Allocate 256 MiB at the start, advise it, and free it** | The allocator prefers low addresses, so it fills that range first. A node's anonymous memory grew by 4 to 6 MiB. |
| `MADV_COLLAPSE` on the running heap | The same gain, but 144 processes needed 2.3 s for it, and the p99 of the run doubled. It is used only for the few pages that exist at the start. |
| Huge pages for the program's text too | No further gain: the leaders' time fell to 0.908 of its earlier value, against 0.899 for the heap alone. |
| `transparent_hugepage=always` | Not measured. It is the operator's setting, and makes the advice redundant. |

If a later runtime changes its address order, the advice has no effect, and `TestHugeHeapHasLaterAllocationsButNotTheBallast` fails.
