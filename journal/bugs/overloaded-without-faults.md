# A simulated shard refused calls as overloaded without a fault

**Found by** the simulator, in 1 of 100,000 runs: `puckett simulate --seed 43056171 --trace`, at ae8d53f and at c881726.

**Symptom.** One node refused several commits and an outcome lookup as `overloaded`, which failed the check of liveness. The run ended there, so its history has no verdict.

**Open.** The cause has not been examined, and no test shows it.
