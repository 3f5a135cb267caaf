# A growth during `is_paused` skipped the lowering of memory budgets

**Found by** an independent design review, in the controller's model.

**Symptom.** A growth from 12 to 24 shards finished while all old nodes kept twice their share of memory.

**Cause.** The pause skipped the step that lists the nodes which have yet to lower their budgets, and an empty list meant that all had.

**Fix.** The pause suppresses only the calls. The growth waits before any shard has heard of it, and its progress names the setting.

**Test.** `TestPausedGrowthWaitsForLowerMemoryBudgets` in `internal/ops/controller`.
