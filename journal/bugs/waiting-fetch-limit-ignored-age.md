# The limit on waiting fetches let younger transactions overtake the oldest

**Found by:** an independent test of the memory limits.

**Symptom.** 300 callers fetched a hot counter with a seat map of 250 KB. The slowest transaction took 15 to 19 s instead of 3.6 s.

**Cause.** The [limit](waiting-fetches-exhaust-memory.md) refused the fetch that arrived, whatever its age, and new calls took each free share while it backed off. No released build had that limit.

**Fix.** The youngest waiting fetch is refused instead.

**Test.** `TestWaitingFetchLimitRefusesTheYoungestFetch`.
