# A node reported the peak memory of its parent

**Found by** a review of the tests that depend on the machine.

**Symptom.** `peak_memory_bytes` in a node's status, and so in the report of `run --cluster`, was never below the peak of the process that had started the node.

**Cause.** It was `ru_maxrss`, which Linux keeps across `exec`.

**Fix.** It is `VmHWM`, which belongs to the address space. Without `/proc` it is still `ru_maxrss`.

**Tests.** `TestPeakMemoryExcludesTheParentProcess` fails without the fix.
